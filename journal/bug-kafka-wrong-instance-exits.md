# The wrong instance of a Kafka connector exited

- **Found by** an independent model tester of the connectors, and one of the clients.
- **Symptom.** A superseded source fenced its successor by opening a producer for a new partition. A start that was refused ended the running
  instance. A superseded instance without input never exited.
- **Cause.** Producer epochs are unrelated to ownership in Kafka; the name was claimed before the position was checked; and only a commit reveals
  fencing.
- **Fix.** A fenced producer restarts the session, which checks the ownership in Kafka. The owner record's offset was rejected as the epoch, because
  it starts again when the state topic is lost. The position is checked before the claim, and an idle instance commits a heartbeat about every 5 s.
- **Test.** `KafkaLivenessTest.onlyAValidSuccessorEndsASource` and `onlyAValidSuccessorEndsASink`.
