# A reverted disk is trusted while its witnesses are down

**Found by** a review of the manual.

**Symptom.** C is down, and A and B acknowledge a record. A stops, B returns to an earlier snapshot, and B and C start. The record was lost without any report.
When A returned, it ended B and joined with its Raft log, marks and shards of the lost history.

**Cause.** Only A knows of B's later writes. Its refusal came after B and C had sealed the logs without them.

**Fix, for the return of the witness.** B and C have forked the history, so [the comparison of histories](bug-former-volume-of-an-absent-server.md) detects it, whether A
was down or cut off. B stays. A moves its stores to `abandoned/N`, which `salvage` reads like a data directory, and is rebuilt. `status` warns until that
directory is deleted. If the old disks are a majority and no disk that A knows is intact, an operator has restored the cluster, and there is no warning. The records cannot be merged back: their offsets
have been used again, and later state was computed without them. The cost is a rebuild and a warning even if none of the lost writes had been acknowledged.

The first version warned only if a reverted minority answered. An independent model tester found it silent if B had been removed, if A had been paused, or if one reverted machine ran most
servers. It now warns unless it sees a restore. A witness that had also lost `journal/positions` at first assumed a restore, and did not warn. It now assumes one only if its server has since run with another copy of that disk.
The cost is a needless warning if such a volume returns after a restore in which its server had no copy.

**Test.** `RevertedDiskTest`.

**Still open: the loss itself.** `VolumeLimitTest` shows it. No protocol can prevent it while it keeps the promise of progress. Let the snapshot be taken at time t.

| | History 1 | History 2 |
|---|---|---|
| Before t | C stops | The same |
| After t | A and B acknowledge record r. A stops, and B is reverted to the snapshot | B loses power at t, and A is destroyed. Nobody sends r |
| Then | B and C start at time u, and a new client reads to the end | The same |

B and C have the same disks, clocks and messages in both, and a snapshot of a whole machine also reverts any file outside the data directory. So they act alike for as long as
A is silent. In history 2 a majority is healthy, so they must answer the read and accept input within 30 s, without r. In history 1 the same answer omits an
acknowledged record. Waiting for A is right in history 1 and never ends in history 2. Requiring C's confirmation of r would stop the cluster whenever one server is down. History 1 has two
faulty servers of three at once; tolerating a reverted disk besides f absent servers needs quorums that share two members, and thus 2f + 2 servers.
