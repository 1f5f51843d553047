# `job backups --verify` named only one damaged file

**Found by** an independent model tester of backups.

**Symptom.** After the named file was deleted, the next backup reused the second damaged file, and could not be restored.

**Cause.** The check of a backup ended at its first exception.

**Fix.** Every chunk is read once, and each missing, unreadable or damaged one is named.

**Test.** `BackupsCommandTest`.
