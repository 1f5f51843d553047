# An upgrade that added a producer for a final time exited with 1

**Found by** model testing; it was among the open findings.

**Symptom.** The job continued unchanged, but the exit code was that of a failure, and not 3.

**Cause.** The task threw an ordinary `StageFailure`, which the upgrade does not report as a rejection.

**Fix.** It throws `StageFailure.createRefusal`, like the checks of keys and windows.

**Test.** `EventTimeUpgradeTest.aMigrationKeepsFinalTimes`.
