# A second restore refused a resume token that the first one had created

**Found by** an independent model tester of backups.

**Symptom.** A producer that had sent from the start to a restored job, and discarded those records, got `position_ahead` when that backup was
restored again.

**Cause.** Its token names the first restored job, which is no origin of the second.

**Fix.** A restored job accepts any token of that source whose partitions existed at the backup, and verifies it like a repeat, by each partition's
count and checksum. An unrelated job's token therefore fails there with `input_mismatch` instead of `position_ahead` if the job has at least as many
records of that id. A lineage in the token would avoid that, but earlier clients could not read it, and stored tokens lack it.

**Test.** `RestoredPositionTest.aTokenThatARestoredJobCreatedAtTheCutContinuesInASecondRestore`.
