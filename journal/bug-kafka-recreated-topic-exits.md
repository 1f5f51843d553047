# A connector exited while its topic was being created again

- **Found by** an independent model tester of untried leads.
- **Symptom.** With 3 s between the deletion and the creation, it exited with "Kafka has no topic".
- **Cause.** A missing topic was a permanent failure, also in a retry.
- **Fix.** It is permanent only at the start.
- **Test.** `KafkaTopicChangeTest.runningSourceReadsARecreatedTopicFromItsStart`.
