# A recreated topic made kafka-source skip deleted records without an error

**Found by** an independent model tester of the connectors.

**Symptom.** The job had 150 of 200 records after Kafka deleted the start of the new topic. A clone under a new `--name` had 200 of 300 if the topic
was recreated after its backup.

**Cause.** Nothing related a new topic id to the earlier one, so both looked like a first run.

**Fix.** The state topic keeps each id's topic name, and a recreated topic starts at offset 0. The job keeps each name's id in a bookmark, which a new
name in a restored job compares. Both need one run of this release on the earlier topic.

**Test.** `KafkaRestoreTest.recreatedTopicHidesNoDeletedRecord`.
