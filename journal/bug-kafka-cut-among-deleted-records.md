# kafka-source could not continue at a backup's cut among deleted records

**Found by** an independent model tester of the connectors.

**Symptom.** After the restore of a backup taken under load, and a compaction around its cut, `--skip-deleted` failed. A new `--name` gave up to 975
duplicates.

**Cause.** The bookmark is up to 2 s older than the cut. The job has only a count and a checksum of the records in between, which cannot be compared
once Kafka lacks one.

**Fix.** Retention deletes only a prefix. The position that the restored job refuses has an offset and each partition's record count, so the job lacks
exactly the last records before that offset by which the counts differ. `--skip-deleted` counts back to the cut, also for existing backups. It costs a
second read of the records before that offset. Where [gaps](bug-kafka-count-back-over-gap.md) could change the count, a third read compares the records after the presumed
cut with that position's checksums. That also finds the cut of a compacted topic that has all records after it.

**Still open.** Counting back fails if Kafka has compacted records on both sides of the cut, for a new `--name`, for a source that was rescaled since the
bookmark, and for a connector that ended before it saved a position after the cut. `--skip-unverified` then omits every record that the job may have.

No fix is possible for an existing backup. Let the job have three records after its bookmark at offset 0, and let Kafka have only `b` and `c`, at offsets 2
and 3. If offsets 0 and 1 were records, the job lacks `c`. If offset 0 was a transaction marker, the job has it. The counts are equal, and so are the
checksums for some value of the lost record at offset 1, since four unknown bytes can give a CRC32C any value.

| Option for future backups | Why it does not remove the cause |
|---|---|
| Save the bookmark with every poll | It names only acknowledged records, and a cut can contain unacknowledged ones |
| Save the intents in the bookmark before sending their records | Each poll waits for a checkpoint of partition 0, so its suspension stops all keys |
| Keep old intents in the state topic | It grows by 8 bytes a record for the age of the oldest backup, and a new `--name` does not have it |
| Send each record's offset with it | Exact, since a checkpoint can fall inside a batch. It changes the batches, the relays and the checkpoint format of all sources, and was not built |

The last option was considered again, and is neither small nor safe. It changes the per-record path and the deduplication state of every producer, needs a second encoding
until `cluster finalize`, and must carry offsets through a repartitioning. A mistake there would lose records silently in ordinary use, whereas this bug stops the connector.

**Test.** `KafkaRestoreTest.rewindFindsTheCutAmongExpiredRecords`, `rewindFindsTheCutAfterCompactedRecords` and `skipUnverifiedSendsNoRecordTwice`;
`skipDeletedSendsEveryRemainingRecordThatTheJobLacks` is marked as a known issue.

[Sequence numbers for each producer](producer-sequences.md) have since replaced this mechanism, and some of these tests.
