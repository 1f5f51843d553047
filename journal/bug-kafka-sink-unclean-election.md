# kafka-sink did not notice an unclean leader election

**Found by** an independent model tester of the clients.

**Symptom.** With `unclean.leader.election.enable=true`, such an election left 200 of 300 records if it hit the data topic, and 400 if it hit the state topic. The connector printed nothing.

**Cause.** Kafka loses acknowledged writes of one topic, which exactly-once delivery excludes. The saved cursor had no Kafka offset by which the connector could notice that.

**Fix.** Each transaction also saves the offset and timestamp of its last record in each partition, under state keys that earlier releases ignore. A transaction whose
offsets do not exceed the saved ones ends its session. Each session first reads the saved records back, and stops if one is missing or replaced, unless retention or
compaction explains that. Comparing end offsets is not enough, since aborted records refill the log. The heartbeat writes the cursor again.
A tester of this fix found that an abort marker at the saved offset passed for compaction. A reused offset is therefore saved as a loss by the next session of the same process.

**Cost.** A transaction takes one more round trip, since its state follows its records. A session starts only while each partition with a saved record has a leader.
If compaction removed a saved record and was then disabled, the connector reports a loss.

**Still open.** A session that starts after Kafka has lost the cursor repeats records: without a header, its own later records look like another producer's. A running
connector misses a truncation whose offsets other producers have reused; noticing that would take a read in each transaction.
In a compacted topic, a marker at the saved offset still hides a loss that no running process has saved.

**Test.** `KafkaTopicChangeTest.sinkStopsAtTruncatedRecordsUntilTheirLossIsAccepted`, `sinkDoesNotAttributeAReusedOffsetToCompaction` and `heartbeatWritesTheCursorAgain`;
`sinkRepeatsNoRecordAfterKafkaHasLostItsCursor` is marked as a known issue.
