# A suspended task counted as drained

**Found by** independent model testers of reconfiguration.

**Symptom.** After a repartitioning under a backlog, a task failed in its factory, or right after its backlog. An upgrade
succeeded, and 2,838 of 30,000 records arrived; without a schema change, the records crossed versions.

**Cause.** The drain counted the backlog in memory. A task without a chain had none, and processed records left it before their
checkpoint. A migration skipped the backlog section without reading it.

**Fix.** A task restores its backlog even if its code cannot start, and processed records count until they are durable. A task
with a commit in flight or a failed restore is never drained. A migration fails before its commit if an old checkpoint has waiting
records.

**Test.** `BacklogReconfigurationTest.upgradeCountsTheBacklogOfATaskWhoseFactoryFailed` and
`upgradeCountsTheUncommittedBacklogOfASuspendedTask`.
