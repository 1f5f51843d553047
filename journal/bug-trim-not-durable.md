# `trim` succeeded before it was durable

**Found by** independent model testers of the clients and of the manual's stated limits.

**Symptom.** All 1,000 trimmed records returned after a failover of an isolated owner, the upgrade of a suspended task, or the resumption of
a stopped job. A restart right after a trim kept all blocks on disk.

**Cause.** The owner answered after 1 s with or without a checkpoint, and a stopped or suspended task wrote none. A new owner never deleted
the blocks of hidden records.

**Fix.** A trim appends a checkpoint with only the sink's history, which is valid in any state of the task, and waits for it. On full disks
that may use the reserve, with at most 64 KiB of earlier entries. Behind more, it waits for the space that the deleted blocks free, and
fails with `trim_not_durable` after 30 s. Each new owner deletes the blocks of hidden records.

**Test.** `SinkDeletionTest`: `aConfirmedTrimLasts`, `aTrimBehindALargeCheckpointOnFullDisksFails` and
`aRestartAfterATrimStillFreesItsBlocks`.
