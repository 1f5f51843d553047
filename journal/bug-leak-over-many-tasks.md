# A leak that no single measurement showed ended nodes

**Found by** an independent model tester of the documented limits. An independent model reviewer then refuted [the first fix](bug-job-code-ends-nodes-in-turn.md).

**Symptom.** An unbounded cache in each of 24 tasks ended all three servers. So could a leak in a `ThreadLocal`, or inside a JDK object.

**Cause.** A node halted on a full heap, and its tasks then filled the next one. Any earlier limit must guess whether a cache will stop growing, and a walk of fields cannot see everything.

**Fix.** Nothing is decided before the heap is full. `HeapReserve` is softly referenced, so the JVM releases it before any thread gets an `OutOfMemoryError`, and tasks wait while it is gone.
`HeapRecovery` stops one job after another, and collects after each: what a stop frees is what the job held, wherever it was. Then all restart from their checkpoints.
If the same job is found again within 10 minutes, half of its running tasks on that node are suspended, until the node has fewer tasks.

The first version suspended all of them. With caches of 30,000 KiB, which fit on three nodes of 384 MiB but not on two, the job then stayed suspended after the killed node had
returned, since rebalancing moves only running tasks. With half, it resumed by itself. Caches of 22,000 KiB, which leave 16% of the survivors' heaps, ran through a kill in one run. In another, while a build shared
the three cores, their tasks were suspended until the node returned.

A node halts if even the reserve is consumed. That check first trusted one collection, and ended nodes in three of seven runs of the tester's case, of which three more were cut short. The probable cause is that the serial
collector leaves dead objects, such as the reserve, in three of four full collections, so the check now collects up to four times. Three full runs of both cases then had no exit. `HeapRecoveryTest` shows that behaviour of the collector.

**Cost.** A reserve of a 32nd of a small heap, or 16 MiB to a 256th of a large one. A recovery pauses the node's tasks for one full collection, and one more for each job that it stops.
Each step of 64 records, and each array of 4 KiB or more in job code, reads the soft reference.

**Test.** `FatalJobCodeTest.leakOverManyTasksSuspendsOnlyItsJob`, which replaces a test that allowed two exits.
