# Wide records could stall a job after an upgrade of gtflow

**Found by** a model survey of the limits that the changelog stated.

**Symptom.** A job near its state limit could pause for good, because a record of over six fields takes more memory as a row than it did encoded.

**Cause.** Rows could not spill.

**Fix.** They [spill](bug-keys-fill-state-limit.md) from `cluster finalize` on, also those of a task that has paused. Until then the job can still pause, since an earlier release could not restore more state. The upgrade itself was not run with such a job.

**Test.** `KeyedStoreTest.rowsAboveTheLimitSpillWhenTheUpgradeIsFinalized`.
