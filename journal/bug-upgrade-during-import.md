# An upgrade of the runtime during a job's import suspended that job for good

**Found by** a [simulated upgrade from the previous release](simulated-state.md#upgrades-from-the-previous-release), in 7 of the 20 runs that stopped shortly after the start of a change. No release had the bug.

**Cause.** A new task of a repartitioning or migration imports again in each epoch, and appends a snapshot that supersedes its log. Its trim becomes durable only with the next append, and an importing task made none.
So after the switch, the task's restore read the earlier release's snapshot and then one with runs, which cannot be combined, and refused with "repeat the change". By then the change was committed.

**Fix.** If its log had entries, a task appends one more checkpoint before it reports the import.

Trimming before the import was rejected. The controller may commit the change on an earlier epoch's report, and a crash would then leave neither snapshot.

**Test.** `CheckpointerTest`. The 7 runs pass.
