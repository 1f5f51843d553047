# A cancelled and killed backup took another job's location

**Found by** a model reviewer of the fix for two jobs at one location.

**Symptom.** Two jobs raced for an empty location. The cancelled command wrote its manifest, and was killed before it withdrew it. A restore then chose that manifest, the owner was refused, and the other job's `--keep` deleted the acknowledged backup.

**Cause.** Only the cancelled command knew that its manifest was invalid.

**Fix.** A backup writes `confirmed/ID` before it succeeds. Listings ignore another job's unconfirmed manifest of the same sequence number, and `--keep` deletes it. Marking the cancelled backup instead would fail if the cancelling command were killed first.

**Cost.** One small object for each backup. Commands of 0.1.0 ignore it.

**Two more cases**, from the author of that fix and a further model review:

- **The successful command is paused before it confirms.** A further backup of the other job continued the cancelled manifest, both succeeded, and `--keep` deleted one. A backup now cancels other jobs' pending ones of any sequence number,
  and then yields if another job's manifest competes with the one that it continues. So either the paused command has its manifest and is seen, or it loses its pending copy and fails. If both commands are killed between manifest and confirmation,
  both jobs are refused there. An exclusive create was rejected, because it would need conditional writes of every S3-compatible store.
- **The confirmed manifest is damaged.** Its job was then unknown, and the cancelled manifest was listed. The confirmation now names the job. Deleting the damaged file still leaves the other job's manifest as the only one of its number.

**Test.** `InterruptedBackupTest.theManifestOfACancelledAndKilledBackupDoesNotTakeTheLocation` and the three tests after it.
