# A task at the state limit stopped what would free its state

**Found by** an independent model tester of the documented limits.

**Symptom.** A burst of 4 KB values with a time to live of 15 s stopped after 111,000 of 200,000 records. Windows that filled the memory while one gateway was silent never closed.

**Cause.** The limit pauses input. Marks are input, and expiry must wait for all earlier input, which may belong to any key.

**Fix.** From 15/16 of the limit on, `CellSpiller` moves values and map buckets of at least 128 bytes to the task's spill file, so input continues. Expiring during the pause would
delete live state, and letting a mark overtake records would close windows early. A spilled entry costs a file read at each access, and every access one more comparison.
Hot standbys are now discarded at 7/8 of the limit, before they make an owner spill.

The first fix also spilled before `cluster finalize`: a reviewer stored 400 MB and rolled back, and two of three servers exhausted their heaps. Spilling now waits for feature
level 3, at which a paused task writes a checkpoint to spill (`KeyedStoreTest.valuesAndMapsSpillOnlyAfterTheUpgradeIsFinalized`).

[A later fix](bug-keys-fill-state-limit.md) spills keys too.

**Test.** `StateLimitTest`; `KeyedStoreTest.valuesAndMapsBeyondTheLimitStayOnDiskAlsoInARestore` and that class's properties.
