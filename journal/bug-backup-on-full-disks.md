# With full disks, `job backup` failed after three minutes

**Found by** an independent model tester of the operator's tools.

**Symptom.** The command said that a server did not answer `ReleaseLogs`, although a backup is the way to save records before a trim.

**Cause.** The cut included appends that could not become durable, and waited for them.

**Fix.** The cut ends at each log's completed appends. The others have released nothing, and are held like later ones.

**Test.** `SinkDeletionTest.aBackupOnFullDisksHasTheAcknowledgedRecords`.
