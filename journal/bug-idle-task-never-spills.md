# An idle task never spilled

**Found by** an independent model tester of the core.

**Symptom.** A task stopped for good at 7 MiB of state, beside a table of 92 MiB that was loaded once.

**Cause.** A store spilled only when it wrote a checkpoint.

**Fix.** `SpillPolicy` asks the other tasks of the node to spill.

**Test.** `KeyedStoreTest.anIdleStoreSpillsForItsNeighbor`.
