# A kafka-sink with a kafka-source's name ended that source

**Found by** an independent model tester of the connectors.

**Symptom.** The source exited as if a newer instance had taken over.

**Cause.** Both share a state topic, and each checked only its own keys.

**Fix.** A name that has only the other kind's position is refused before anything is fenced.

**Test.** `KafkaRestoreTest.nameOfTheOtherKindOfConnectorIsRefused`.
