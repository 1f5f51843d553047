# A job with its own thread cannot load its native library after a heap recovery (open)

**Found by** an independent model reviewer of the heap recovery, by reading.

**Symptom.** In one run on a real node, a job had a `java.util.Timer`, called `System.load`, and leaked into a variable of `define`. After the recovery, its tasks were suspended with
`UnsatisfiedLinkError: Native Library ... already loaded in another classloader`. The node kept running.

**Cause.** [Releasing the job's functions](bug-captured-leak-survives-eviction.md) makes the restart use a new class loader, while the timer's thread retains the earlier one. The JVM binds a library to one loader.

**No fix was tried.** It would run `define` again in the earlier loader. Only a job whose functions a recovery has released is affected, and a restart of the node unloads the library.

**Test.** None.
