# kafka-sink confused truncation with compaction, and missed reused offsets

**Found by** an independent model tester of the [check for lost records](bug-kafka-sink-unclean-election.md), and by its author. No release had that check.

**Symptom.** After compaction had removed the connector's last record and `cleanup.policy` had become `delete`, a start reported a loss. In a compacted topic, a
marker at the saved offset hid a real one. A running connector missed a truncation whose offsets other producers had reused.

**Cause.** A missing record does not show why it is missing, and the present policy does not show the past one. Rising offsets do not show that the log was kept.

**Fix.** Each transaction asks for the leader epochs of the partitions that it wrote, and saves them. Kafka reports where an epoch ended, regardless of compaction and later
writes, so a saved offset beyond that end is a loss. A transaction that sees another epoch than the saved one runs that check before it replaces the entry, and reads its
own last record back, since the election may have followed the write. The policy is no longer read, and no loss is passed between sessions.

**Cost.** Two more round trips in each transaction with records, and a short-lived consumer at the first write to a partition and after each change of its leader.

**Test.** `KafkaTopicChangeTest.sinkReportsNoLossAfterCompactionWasDisabled`, `sinkDoesNotAttributeAReusedOffsetToCompaction` and
`sinkStopsAtTruncatedRecordsUntilTheirLossIsAccepted`.
