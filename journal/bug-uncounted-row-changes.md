# Row fields were outside the bound on uncommitted state

**Found by** a model survey of the limits that the journal stated.

**Symptom.** A task could change all its rows between two checkpoints. By calculation, their copies and the section then take several times the rows' memory. No exit was reproduced.

**Cause.** Rows have no change tracking on the path of a record.

**Fix.** On a node above a quarter of its state limit, the used rows are counted after each round of work. Such a node may checkpoint more often. The same finding said that a sink's history runs are never dropped; since 397b5c60 they are dropped with their records.

**Test.** `KeyedStoreTest.rowsCountAsUncommittedChangesOnANodeWithMuchState`.
