# The test of kafka-sink's loss check raced with a commit marker

**Found by** its author, a model, in one run on one core.

**Symptom.** The first version of `sinkStopsAtTruncatedRecordsUntilTheirLossIsAccepted` failed once. Repeated on one core, it failed 3 of 10 times: a write after the truncation succeeded.

**Cause.** A commit returns before Kafka has completed the transaction. The test killed the broker at once and emptied the log, and the restarted broker wrote the marker
again, at the saved offset. The log had 78 bytes, one marker, after the restart in exactly the three failed runs, and none in the others. The next record then had a higher offset,
which was all that the connector checked. Removing the last entry of the transaction log did not force the failure in two attempts.

**Fix.** The connector compares [leader epochs](bug-kafka-sink-leader-epoch.md). The test waits for the transaction's completion before it kills the broker, and again loses only one record.

**Test.** `KafkaTopicChangeTest.sinkStopsAtTruncatedRecordsUntilTheirLossIsAccepted`. `sinkDoesNotAttributeAReusedOffsetToCompaction` always puts a marker at the saved offset.
