# Another job was accepted at a location, and `--keep` deleted its backups

**Found by** an independent model tester of the operator's tools.

**Symptom.** After the loss of a cluster, an empty job of the same name was deployed, and the scheduled `job backup --keep 1` deleted all
backups of the lost job. A clone of an older backup did the same.

**Cause.** The check refused a job only if both its name and its lineage differed.

**Fix.** A location accepts the job of its latest intact backup, and a job that was restored from that backup under the same name. Any other
needs a new location.

**Test.** `BackupSuccessionTest`.
