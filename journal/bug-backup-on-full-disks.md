# With full disks, `job backup` failed after three minutes

**Found by** an independent model tester of the operator's tools.

**Symptom.** The command said that a server did not answer `ReleaseLogs`, although a backup is the way to save records before a trim.

**Cause.** The cut included appends that could not become durable, and waited for them.

**Fix.** The cut ends at each log's completed appends. The others have released nothing, and are held like later ones.

**Test.** `SinkDeletionTest.aBackupOnFullDisksHasTheAcknowledgedRecords`.

If not even the reserve is free, the Raft stores cannot be written, so there is no controller and no cut. The error then only asked whether a majority was up. It now names the server's unwritable store, as do those of the other
administration commands (`aBackupOnUnwritableDisksNamesThem`). The command still retries for its three minutes first.
