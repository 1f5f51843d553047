# Highly compressed Kafka records exhausted the heap of kafka-source

**Found by** an independent model tester of the connectors, by reading.

**Symptom.** With a heap of 96 MiB, 120 compressed values of 1 MB ended it with `OutOfMemoryError`.

**Cause.** Kafka's consumer limits a poll by compressed bytes and by record count.

**Fix.** The deserializer ends a poll at a sixteenth of the heap. A low `max.poll.records` would have cost a transaction for every few small records.

**Test.** `KafkaLivenessTest.sourceBoundsTheMemoryOfCompressedRecords`.
