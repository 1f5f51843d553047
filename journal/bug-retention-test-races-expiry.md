# RetentionTest read records that had rightly expired

**Found by** two runs of the slow tests on a busy machine. `deletesOnlyAPrefixOfEachPartitionThroughKills` failed with `cursor_trimmed` for its last round.

**Cause.** The test was wrong. It sent that round just after a full restart, under a retention of 1 s, and read it after a flush.
In the second run the first partition was restored 2.8 s before the last task, for which the flush waited, so its records had expired.

**Fix.** The test lengthens the retention before the restart. Its assertions are unchanged. A first version did so after the restart; an independent
model checker noted that this upgrade could hide a stall. The test then no longer noticed an early expiry after a restart.

**Test.** `TimeCursorTest.recordsAfterARestartExpireOnTime` and `recordsFromBeforeARestartExpireOnTime` check that in simulated time. Both fail if the cutoff is moved by 1 s after an outage.
