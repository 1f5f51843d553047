# A rewind omitted the records of an earlier topic

- **Found by** an independent model tester of the clients and connectors.
- **Symptom.** The topic was replaced after the backup. The restored job got 200 of 300 records, with exit code 0.
- **Cause.** Only the positions of the present topic id were tested.
- **Fix.** At its first start on a job, the connector tests the positions of the topics that it read before the present one. The state topic's order
  tells which those are. Testing all other topics was rejected, since each would then refuse until the other had been copied.
- **Test.** `KafkaRestoreTest.rewindRequiresTheRecordsOfTheEarlierTopic`.
