# A crash just after a commit resets its records' age

**Found by.** An independent model tester who reviewed recent fixes.

**Symptom.** After a kill just after a commit, and a restart later than the retention, the records of that commit were still readable.

**Cause.** A checkpoint cannot hold the time at which it becomes durable, so the next one stores it. Without that one, the records count as committed
when the task starts again.

**Fix.** None. The new owner cannot tell whether the records were readable before the crash. Using their write time, as the previous release did,
deletes records unread after a stall, and makes `--since` skip them.

No rule is right in both of these histories. A quorum syncs the checkpoint at time t, all servers are killed, and they start again at u, later than the retention. In history 1
the owner got the confirmations first, and a reader saw the records. In history 2 the confirmations were still on their way. The disks are the same. In history 2 the records first become readable at u, so they
must be kept, and `--since u` must return them; in history 1 they must not. Hiding records until a further checkpoint has stored their time only moves the question to that checkpoint's confirmations.
Keeping them is the error that loses nothing.

**Test.** `SinkDeletionTest.aRecordKeepsItsAgeAfterACrashJustAfterItsCommit`, a known issue.
