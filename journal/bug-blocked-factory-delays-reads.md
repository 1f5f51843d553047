# A blocked operator factory kept committed output unreadable

**Found by** an independent model tester of the core.

**Symptom.** If a factory or `define` blocked after a failover, the task's sink was unreadable for 2 minutes or more.

**Cause.** Only a running task was replaced by a suspended epoch, and that epoch would have run the same factory.

**Fix.** A restoring task is replaced too, after 20 s in job code, and an epoch that starts suspended loads no job code. It restarts when the code returns. A factory that is only slow runs twice if a request waits for it.
Tasks of an unfinished reconfiguration are exempt, since a suspension would abandon it.

**Test.** `BlockedTasksTest.replacesAnEpochWhoseFactoryBlocksItsRestore`; with `-Pfaults`, `BlockedTimerTest.sinkStaysReadableWhileCodeBlocksARestore`.
