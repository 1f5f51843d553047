# `job resume` does not repeat a failed class initializer (open)

**Found by** an independent model reviewer of the heap recovery, by reading. It needs no recovery.

**Symptom.** A static initializer threw for an external cause. After its removal, `job resume` still failed with `Could not initialize class`.

**Cause.** The JVM runs an initializer once, and `JobCodeCache` gave the restarted task the same classes.

**Failed fix.** In f203f202, the node's next load used a new class loader once such a task had stopped. An independent model reviewer showed that this copies the job's static tables, because other tasks
and the job's own threads retain the earlier loaders. With a table of 70 MB, a `java.util.Timer` and heaps of 384 MiB, two of three nodes exited after three or four resumes.
That is worse than one suspended job, so it was reverted. The same case then kept one copy on each node through ten resumes.

A fix must stop all of the job's local tasks, and load the classes only after the earlier loader has been collected.
Until then, `job upgrade` with the same jar loads them again, which passed on three real nodes.

**Test.** `NodeFaultTest.resumeRepeatsAFailedClassInitializer` is expected to fail. `resumeLoadsNoFurtherCopyOfTheJob` shows the regression.
