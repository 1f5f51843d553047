# An empty fetch erased the saved leader epoch

- **Found by** an independent model tester of the clients and connectors.
- **Symptom.** After a restart and an unclean leader election, the connector skipped 100 records and exited with 0.
- **Cause.** `ConsumerRecords.nextOffsets()` lists an idle partition without an epoch, and that replaced the saved position.
- **Fix.** A poll that does not advance keeps the epoch. For a position that was saved without one, the connector reads the preceding record again to
  get it. That cannot reveal a truncation that has already happened.
- **Test.** `KafkaTopicChangeTest.emptyFetchKeepsTheLeaderEpoch`.
