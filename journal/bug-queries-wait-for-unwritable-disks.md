# `producers` and reads waited while no disk could write

**Found by** an independent model tester of recent fixes.

**Symptom.** While every write failed with `ENOSPC` on all servers, `producers` printed nothing.

**Cause.** The [confirmation of ownership](bug-superseded-owner-lists-producers.md) also stores the log's marks, so members answered only after a write if those had changed.

**Fix.** When that has stalled for 1 s, clients' queries use a second poll with only the epoch, which members have stored already and check in the same way.

Using only that poll would be simpler, but `salvage` and the detection of old disks benefit from the marks that a read leaves. Idle timers, `flush` and backups still wait for the write.

**Still open.** The tester's case still fails on real servers: `producers` printed nothing for 15 s, while reads worked. The probable cause is that no poll starts
while a new segment waits for its publication, which needs a controller (`StripedLog.findFencingSegment`). A successor may have sealed either segment, so both would have to be polled.

**Cost.** The first query after the disks fail waits about 1 s.

**Tests.** `LogTest.confirmsOwnershipForQueriesWhileEveryWriteFails` and `fencesTheQueryOfASupersededOwnerWhileEveryWriteFails`.
