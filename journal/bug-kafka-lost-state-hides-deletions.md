# A recreated topic hid deleted records if the state topic was lost too

**Found by** a model reviewer of the connectors.

**Symptom.** `kafka-source` exited with 0, and the job had 150 of 200 records.

**Cause.** Only the state topic related the new topic to the earlier one.

**Fix.** The job's bookmarks also tell that this connector has read an earlier topic of that name.

**Test.** `KafkaRestoreTest.recreatedTopicHidesNoDeletedRecordWithoutTheStateTopic`.
