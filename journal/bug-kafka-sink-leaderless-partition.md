# A partition without a leader blocked the start of kafka-sink

**Found by** an independent model tester of the [check for lost records](bug-kafka-sink-unclean-election.md), which introduced it. No release had it.

**Symptom.** The connector retried with "Failed to get offsets by times", although no new record was for that partition.

**Cause.** Only a start compared the saved records, so it had to read all of them.

**Fix.** A start omits such a partition. Its next leader has a new [epoch](bug-kafka-sink-leader-epoch.md), so the first transaction that writes to it checks it.

**Test.** `KafkaTopicChangeTest.connectorsCopyOtherPartitionsWhileOneIsOffline`.
