# A closed S3 connection counted as damage, and a stalled one hung the backup

**Found by** an independent model tester of backups.

**Symptom.** After one closed download, `--verify` and `job restore` called an intact file damaged, which the manual says to delete. One
stalled upload never ended, and its pins let the logs grow from 114 to 1,847 MiB in 200 s.

**Cause.** `HttpURLConnection` returns a short body without an exception, and has no timeout for writes.

**Fix.** `S3Transport` uses `java.net.http`, reads the whole body inside the library's retry loop, and fails after 60 s without progress.
Any call to a location, also a directory, ends the command after 10 minutes.

**Test.** `S3TransportTest`, and `InterruptedBackupTest.aBackupFailsIfItsLocationHangs`.
