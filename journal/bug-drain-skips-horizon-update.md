# A shorter horizon dropped records of a stopped job from 72fef351

**Found by** an independent model tester of the operator's tools.

**Symptom.** A backup with 400,000 keys was restored as stopped, and its `deduplicate` horizon shortened from 168 h to 1 h. 445,568 of 800,000 records arrived.

**Cause.** A background pass [stores the horizon](bug-deduplicate-horizon-change.md) of an earlier release's ids. The drain did not wait for it, so the new code stored its own horizon for the remaining keys.

**Fix.** The drain waits for that pass. Its remaining keys count as waiting records, so a pass of over 20 s does not abandon the change.

**Cost.** A change soon after a restore, or of a stopped job, waits for one pass over the keys of such a stage.

**Test.** `HorizonUpgradeTest`.
