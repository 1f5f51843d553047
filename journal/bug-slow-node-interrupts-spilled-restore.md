# Pauses kept moving a task whose state had spilled

**Found by** an independent model reviewer of the spilling of keys.

**Symptom.** Collections of 250 ms made each owner slow in turn, so the task moved four times in a minute, and never finished a restore.

**Cause.** The cost of a move was estimated from the resident state at 100 MiB/s. A restore that spills took about 90 s with 92 MiB resident.

**Fix.** Load reports carry each task's count of spilled keys (format level 3), and the estimate adds [their restore time](bug-status-ignores-spilled-keys.md). Such a node therefore keeps its tasks for longer when it is really slow.
The first fix multiplied the estimate by 100 for every node near its state limit, which also delayed the evacuation of nodes that had spilled nothing. That factor remains only while the leader has no report of a task, as after an election during its restore.

**Test.** `LoadTest.nodeThatSpillsMustBeSlowForLongerBeforeItsTasksMove`, and `taskSpillsOnAFullNodeForADrainButNotForASlowOwner` for a full node without spilled keys.
