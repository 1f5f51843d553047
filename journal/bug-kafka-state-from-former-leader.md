# kafka-sink read an old cursor from a former leader

**Found by** an independent model tester of the connectors.

**Symptom.** While the leader of the state topic was cut off from Kafka's controller, restarts wrote 500 records for 200.

**Cause.** The state was read up to the end offset that any broker reported, and a former leader reports its old one.

**Fix.** Each session first commits a record to the state topic, and reads up to the offset in its acknowledgment. A read without progress for
`request.timeout.ms` is retried with new clients. It costs one transaction for each connection.

**Test.** `KafkaInstanceTest.sessionDoesNotTakeItsStateFromAFormerLeader`.
