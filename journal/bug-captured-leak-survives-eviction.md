# A leak that a lambda captured survived the heap recovery

**Found by** an independent model reviewer of [an earlier fix](bug-heap-recovery-duplicates-static-data.md), by reading.

**Symptom.** A job had a `java.util.Timer`, and leaked into a local variable of `define`. Stopping the job freed nothing, and the node exited.

**Cause.** The timer's thread retains the class loader, which since 514639b4 retains the job's functions.

**Fix.** If the heap is still full when all jobs are stopped, the recovery releases the functions of one job after another. Releasing them earlier would duplicate a healthy job's tables again.

**What remains.** While stopping the jobs frees enough keyed state, that second pass does not run, and another job may be blamed. That is by reading.

**Test.** `HeapRecoveryTest.leakInTheFunctionsOfAJobWithItsOwnThreadIsFreed`, `JobClassLoaderTest.classesRetainTheirJobUntilItIsReleased`.
