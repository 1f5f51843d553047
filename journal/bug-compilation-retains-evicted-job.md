# A running compilation kept a stopped job's leak, and the node ended

**Found by** a model developer who repeated `FatalJobCodeTest` on one core.

**Symptom.** With a leak in a static field, 2 of 80 runs ended the node: "stopping job 2 reduced it from 148 to 147 MiB". In one of them, an earlier recovery had also blamed the healthy job. No release had this recovery.

**Cause.** `HeapRecovery` trusted the one collection after a stop. The JIT compiler retains the classes of a method that it is compiling or inlining, and so their static fields. In an instrumented node, 5 of 49 stops left the heap full. Each time, C2 was compiling the job's code or its caller, and a collection 100 ms later freed the leak.

**Fix.** While the heap is full after the first stop, the collection is repeated for up to 2 s. All tasks are blocked meanwhile, so one wait covers every job. Waiting only before the halt would not show which job held the memory. A compilation that takes longer still has the old effect.

**Cost.** If the first job that is stopped holds little, the node's tasks wait 2 s longer, with at most eight more collections.

**Test.** `HeapRecoveryTest.memoryThatIsFreedLateCountsForItsOwnJob`. The unchanged case of `FatalJobCodeTest` then failed in 0 of 124 runs on one core.
