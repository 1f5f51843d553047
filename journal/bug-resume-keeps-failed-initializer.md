# `job resume` did not repeat a failed class initializer

**Found by** an independent model reviewer of the heap recovery, by reading. It needs no recovery.

**Symptom.** A static initializer threw for an external cause. After its removal, `job resume` still failed with `Could not initialize class`.

**Cause.** The JVM runs an initializer once, and `JobCodeCache` gave the restarted task the same classes.

**Fix.** When a task stops after such a failure, the node's next load uses a new class loader. A reload at the failure itself could add a copy of the job's tables for each suspended task.

**Test.** `NodeFaultTest.resumeRepeatsAFailedClassInitializer`.
