# Two jobs took one empty backup location

**Found by** an independent model tester of the operator's tools, as a lead; the developer reproduced it with a paused command.

**Symptom.** Both first backups exited with 0, and `--keep 1` then deleted one of them.

**Cause.** A backup checked the location's owner only before it copied the chunks.

**Fix.** After it writes its pending manifest, a backup cancels other jobs' pending ones of the same or a later sequence number, and yields to their manifests. Its next attempt gets the usual refusal.
Yielding to a pending manifest instead would let a killed command block the location forever. A cancelled backup can show its manifest for a moment, so a deletion keeps another job's backup that has the number of the oldest kept one.

**Test.** `InterruptedBackupTest.onlyOneOfTwoJobsGetsAnEmptyLocation` and `aDeletionKeepsTheBackupOfAnotherJobWithTheSameSequenceNumber`.
