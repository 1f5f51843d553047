# The leak detector ran out of memory itself

**Found by** an independent model reviewer, in one run with 12 tasks on a nearly full heap.

**Symptom.** A node stopped with an `OutOfMemoryError` in the detector's `BitSet`.

**Cause.** All tasks measured at once, after the same collection. By reading, the limit also fell with the free heap, so another job's leak could suspend a stage with a small table.

**Fix.** One task measures at a time, [the reserve](bug-leak-over-many-tasks.md) covers its memory, and a stage may always hold a quarter of the heap.

**Test.** `LeakDetectorTest.acceptsASmallTableInAHeapThatAnotherJobHasFilled`. `FatalJobCodeTest` fills a heap with 12 measuring tasks; the error itself was not reproduced.
