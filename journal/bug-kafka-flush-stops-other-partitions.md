# A suspended partition stopped all of kafka-source after a replay or a skip

**Found by** an independent model tester of the connectors, by reading.

**Symptom.** The connector sent nothing more until the job had acknowledged its pending records.

**Cause.** The check of a replay and the move to another offset both flushed the producer.

**Fix.** The check waits only for the comparison, and a skip of deleted records keeps the pending intents. After a truncation their offsets belong to other records, so
that one Kafka partition is paused until they are acknowledged. A truncation during a replay still flushed, as a model reviewer found by reading; it now ends the comparison, and
then pauses the partition too.

**Test.** `KafkaLivenessTest.checkOfAReplayWaitsForNoAcknowledgment`, `skipOfDeletedRecordsWaitsForNoAcknowledgment` and
`truncationDuringAReplayWaitsForNoAcknowledgment`.

[Sequence numbers for each producer](producer-sequences.md) have since replaced this mechanism, and some of these tests.
