# A second restore refused a resume token that the first one had created

**Found by** an independent model tester of backups.

**Symptom.** A producer that had sent from the start to a restored job, and discarded those records, got `position_ahead` when that backup was
restored again.

**Cause.** Its token names the first restored job, which is no origin of the second.

**Fix.** A restored job accepts any token of that source whose partitions existed at the backup, if its count and checksum
equal those of one partition and contradict none. A lineage in the token would need no comparison, but earlier clients could not read it, and stored tokens lack it.

**Test.** `RestoredPositionTest.aTokenThatARestoredJobCreatedAtTheCutContinuesInASecondRestore`.
