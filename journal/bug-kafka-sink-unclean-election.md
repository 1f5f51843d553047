# kafka-sink did not notice an unclean leader election

**Found by** an independent model tester of the clients.

**Symptom.** With `unclean.leader.election.enable=true`, such an election left 200 of 300 records if it hit the data topic, and 400 if it hit the state topic. The connector printed nothing.

**Cause.** Kafka loses acknowledged writes of one topic, which exactly-once delivery excludes. The saved cursor had no Kafka offset by which the connector could notice that.

**Fix.** Each transaction also saves the offset and timestamp of its last record in each partition, under state keys that earlier releases ignore. A transaction whose
offsets do not exceed the saved ones ends its session. Each session first reads the saved records back, and stops if one is missing or replaced, unless retention or
compaction explains that. Comparing end offsets is not enough, since aborted records refill the log. The heartbeat writes the cursor again.
That first fix left gaps, which have their own files: [reused offsets and compaction](bug-kafka-sink-leader-epoch.md), and
[a lost cursor](bug-kafka-sink-lost-cursor.md).

**Cost.** A transaction takes one more round trip, since its state follows its records.

**Test.** `KafkaTopicChangeTest.sinkStopsAtTruncatedRecordsUntilTheirLossIsAccepted` and `heartbeatWritesTheCursorAgain`. The latter first passed the cursor's key
itself, and so could not fail; it now runs the connector.
