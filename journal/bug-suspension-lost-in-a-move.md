# A suspended task ran its failing code again when it moved

**Found by** `UserCodeFailureTest`, which failed twice on a busy machine.

**Symptom.** Rebalancing moved a suspended task. `status` lost the cause, and the record filled the next node's heap too.

**Cause.** Only the owner knew of a suspension.

**Fix.** From format level 3 on, the owner records a suspension by job code in the metadata, and each later owner starts suspended with that cause. `job resume`, `job stop` and
an upgrade clear it; a restart of the node no longer does. An `OutOfMemoryError` in a nearly full heap is not recorded, because another job may have caused it. At any level,
rebalancing also leaves a task that its owner's load reports no longer list, which covers blocked code too.

**Test.** `NodeFaultTest.suspendedTaskKeepsItsCauseAndRunsNoJobCodeOnItsNextOwners`, `LoadTest.rebalancingLeavesTasksThatHaveStoppedRunning`.
