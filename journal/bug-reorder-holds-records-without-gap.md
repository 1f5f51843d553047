# `reorder` held records that had no gap

**Found by** an independent model tester of the operator's tools.

**Symptom.** After an upgrade corrected `firstSequence`, or `state set` supplied a missing record, the held records were not emitted.

**Cause.** Only a key's next record made the operator look at its held ones, and a finished key has none.

**Fix.** After a restore or an edit, the stage schedules a resumption for each key whose next record is stored. This also releases the keys that earlier releases left so. It costs one pass over the task's keys at each start.

**Test.** `LibraryOperatorsTest.reorderReleasesRecordsWhoseGapAnUpgradeCloses` and `EventTimeStateTest.reorderReleasesRecordsWhoseGapAnEditCloses`.
