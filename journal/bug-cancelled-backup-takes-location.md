# A cancelled and killed backup took another job's location

**Found by** a model reviewer of the fix for two jobs at one location.

**Symptom.** Two jobs raced for an empty location. The cancelled command wrote its manifest, and was killed before it withdrew it. A restore then chose that manifest, the owner was refused, and the other job's `--keep` deleted the acknowledged backup.

**Cause.** Only the cancelled command knew that its manifest was invalid.

**Fix.** A backup writes `confirmed/ID` before it succeeds. Listings ignore another job's unconfirmed manifest of the same sequence number, and `--keep` deletes it. Marking the cancelled backup instead would fail if the cancelling command were killed first.

**Cost.** One small object for each backup. Commands of 0.1.0 ignore it. If the successful command is also paused just before that write, a further backup of the other job that starts meanwhile still takes the location.

**Test.** `InterruptedBackupTest.theManifestOfACancelledAndKilledBackupDoesNotTakeTheLocation`.
