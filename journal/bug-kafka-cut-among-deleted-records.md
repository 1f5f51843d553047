# kafka-source could not continue at a backup's cut among deleted records

**Found by** an independent model tester of the connectors.

**Symptom.** After the restore of a backup taken under load, and a compaction around its cut, `--skip-deleted` failed. A new `--name` gave up to 975
duplicates.

**Cause.** The bookmark is up to 2 s older than the cut. The job has only a count and a checksum of the records in between, which cannot be compared
once Kafka lacks one.

**Fix.** `--skip-unverified` omits every remaining record that those counts allow the job to have, and prints how many. Nothing is sent twice, but as
many can be lost as Kafka has deleted in that interval, so it is an option of its own. An exact result remains open. It needs each record's offset in
the job before the record is sent, which would add a checkpoint to every poll and make all partitions depend on the one that keeps bookmarks. That was
not built, and would not help existing backups.

**Test.** `KafkaRestoreTest.skipUnverifiedSendsNoRecordTwice`; `skipDeletedSendsEveryRemainingRecordThatTheJobLacks` is marked as a known issue.
