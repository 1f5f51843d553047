# kafka-source could not continue at a backup's cut among deleted records

**Found by** an independent model tester of the connectors.

**Symptom.** After the restore of a backup taken under load, and a compaction around its cut, `--skip-deleted` failed. A new `--name` gave up to 975
duplicates.

**Cause.** The bookmark is up to 2 s older than the cut. The job has only a count and a checksum of the records in between, which cannot be compared
once Kafka lacks one.

**Fix.** Retention deletes only a prefix. The position that the restored job refuses has an offset and each partition's record count, so the job lacks
exactly the last records before that offset by which the counts differ. `--skip-deleted` counts back to the cut, also for existing backups. It costs a
second read of the records before that offset. The count is wrong if the deletion ends before the cut and Kafka has also removed later records, by an
accepted truncation or under an earlier `cleanup.policy`.

**Still open.** Counting back fails for a compacted topic, a new `--name`, a source that was rescaled since the bookmark, and a connector that ended
before it saved a position after the cut. The keys of compacted records are unknown, so several cuts fit the same counts. `--skip-unverified` then omits
every record that the job may have. An exact result needs each record's offset in the job before the record is sent, which would add a checkpoint to
every poll and make all partitions depend on the one that keeps bookmarks. That was not built, and would not help existing backups.

**Test.** `KafkaRestoreTest.rewindFindsTheCutAmongExpiredRecords` and `skipUnverifiedSendsNoRecordTwice`;
`skipDeletedSendsEveryRemainingRecordThatTheJobLacks` is marked as a known issue.
