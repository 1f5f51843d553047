# The only way past an oversized value deleted records from Kafka

- **Found by** a model that surveyed the stated limits.
- **Symptom.** The remedy was to delete the partition's records up to that offset, for all of its consumers.
- **Cause.** The connector could not omit one record.
- **Fix.** `--skip-oversized` omits and reports such values. The default still stops, since the loss is the user's decision.
- **Test.** `KafkaTopicChangeTest.sourceStoresTheRecordsBeforeAnOversizedOne`.
