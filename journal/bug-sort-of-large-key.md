# A key's spilled records could not be sorted

**Found by** an independent model tester of event time.

**Symptom.** 400,000 records of 1 KB for one key suspended the task at the mark, with a full heap of 512 MiB.

**Cause.** One invocation sorted the whole list. Its runs were bounded by count, rewrote the sorted list without a checkpoint, or went to a map that does not spill.

**Fix.** An external merge sort over 16 lists (`SortedRuns`), in steps of 1 MiB that yield. Declaring those lists as states would have changed the job's graph and every checkpoint, and so ended rollbacks.
They are `InternalColumns` instead, which a checkpoint names only once they are used. Until `cluster finalize`, the old sort runs.
The first version still filled the heap on fully shuffled input, because each list added a whole slice to a snapshot's section. They now share it (`StateMemoryTest`).

**Test.** `EventTimeStateTest.sortsAKeyThatExceedsTheMemory` and `writesNoInternalStateBeforeTheClusterIsFinalized`.
