# An interrupted restore hung `cluster drain`, and could not be repeated after the next backup

**Found by** an independent model tester of backups.

**Symptom.** The drain never returned. The repeated command said that the job already exists.

**Cause.** The drain waited for tasks that start only when the restore ends. The repeat took the latest backup again.

**Fix.** A drain does not wait for jobs that are being deployed. The refusal names the backup of the unfinished restore, and a command
without `--backup` continues with that one.

**Test.** `InterruptedBackupTest.anUnfinishedRestoreBlocksNoDrainAndContinuesAfterTheNextBackup`.
