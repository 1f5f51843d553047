# A lagging Kafka broker hid a recreated topic

**Found by** a model that surveyed the documented limits.

**Symptom.** With one broker's metadata delayed, the topic id check passed although the consumer or producer already used a new topic of that name. A
source would send its records under the old id, and later again under the new one.

**Cause.** The check and the data path use separate clients, which may ask different brokers.

**Fix.** `TopicIdMonitor` also checks every metadata update of the consumer and the producer themselves. kafka-clients 4.4.0 exposes no topic id
there, so it reads their metadata by reflection, which the test guards against a library upgrade. `describeTopics` cannot be sent to a chosen broker,
and waiting for every broker's metadata offset would need a permission on the cluster and stall while one is down.

**Test.** `KafkaInstanceTest.topicCheckFailsAfterADeletionWhileABrokerLags`. It used to call `describeTopics` itself, and now calls the session's
check after writing and reading the new topic.
