# A task whose state fitted on no remaining node waited

**Found by** a model survey of the limits that the manual stated.

**Symptom.** With three nodes at 70% of their state limit and one killed, 466 of 704 keys progressed. An independent model tester also saw `cluster drain` and `job backup` wait for such a task.

**Cause.** Placement required room in the heap for all of a task's state.

**Fix.** From feature level 3 on, a task of a failed, faulty or draining node, but not of a slow one, goes to a full node if no other can hold it, and [spills](bug-keys-fill-state-limit.md) during its restore. `status` still counts only the heap, because a large restore to disk can take over 30 s.

**Test.** `ProgressLimitTest.progressResumesWhenTheStateExceedsTheRemainingNodes`, `LoadTest.taskSpillsOnAFullNodeForADrainButNotForASlowOwner`.
