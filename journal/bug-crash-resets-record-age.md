# A crash just after a commit resets its records' age

**Found by.** An independent model tester who reviewed recent fixes.

**Symptom.** After a kill just after a commit, and a restart later than the retention, the records of that commit were still readable.

**Cause.** A checkpoint cannot hold the time at which it becomes durable, so the next one stores it. Without that one, the records count as committed
when the task starts again.

**Fix.** None. The new owner cannot tell whether the records were readable before the crash. Using their write time, as the previous release did,
deletes records unread after a stall, and makes `--since` skip them.

**Test.** `SinkDeletionTest.aRecordKeepsItsAgeAfterACrashJustAfterItsCommit`, a known issue.
