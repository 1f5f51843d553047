# Pauses kept moving a task whose state had spilled

**Found by** an independent model reviewer of the spilling of keys.

**Symptom.** Collections of 250 ms made each owner slow in turn, so the task moved four times in a minute, and never finished a restore.

**Cause.** The cost of a move was estimated from the resident state at 100 MiB/s. A restore that spills took about 90 s with 92 MiB resident.

**Fix.** For a node at its state limit, the estimate is 100 times as high. Such a node therefore keeps its tasks for longer when it is really slow.

**Test.** `LoadTest.nodeThatSpillsMustBeSlowForLongerBeforeItsTasksMove`.
