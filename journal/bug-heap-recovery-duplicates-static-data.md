# Each heap recovery loaded another copy of a healthy job's static table

**Found by** an independent model reviewer of the heap recovery.

**Symptom.** While another job leaked, a job with a table of 70 MiB and a `java.util.Timer` added 70 MiB at each recovery, until the nodes exited.

**Cause.** The timer's thread kept the unloaded classes in memory, and the restart loaded the jar again.

**Fix.** `JobCodeCache` keeps a weak reference to unloaded code, and reuses the code if it has survived the recovery. Loads wait for that end. In the first version they did not, and a node with a static leak once exited, probably because a load had revived the code.

**What remains.** A static leak in a job that has such a thread cannot be freed, and still ends its nodes. Interrupting the job's threads and clearing their context class loaders was tried, and freed 1 MiB of 149:
a timer's thread ignores interrupts, and its task refers to the classes.

**Test.** `JobEvictionTest.restartReusesCodeThatIsStillInMemory`.
