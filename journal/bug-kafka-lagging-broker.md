# A lagging Kafka broker hides a recreated topic (open)

- **Found by** a model that surveyed the stated limits.
- **Symptom.** With one broker's link to its controller paused, the topic id check accepts the id of a topic that has been deleted and created again.
  By reasoning, not by a run: a source whose consumer knows the new topic can then send its records under the old id, and later again under the
  new one. A sink can commit records to the new topic before it stops.
- **Cause.** The check and the data path use separate clients, which may ask different brokers.
- **Options, none built.** The consumer, records and record metadata of kafka-clients 4.4.0 expose no topic id. `describeTopics` cannot be sent to a
  chosen broker, such as the partition's leader. Waiting for every broker's metadata offset would need a permission on the cluster, and stall while one
  broker is down. What remains is to use the consumer's internal metadata.
- **Test.** `KafkaInstanceTest.topicCheckFailsAfterADeletionWhileABrokerLags`, which is marked as a known issue.
