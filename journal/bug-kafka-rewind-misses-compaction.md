# A rewind did not notice compaction

- **Found by** an independent model tester of the connectors.
- **Symptom.** After a restore the connector exited with 0, and the job had 108 of 201 acknowledged records.
- **Cause.** The refused position was dropped, and Kafka reports no error for compacted offsets.
- **Fix.** `ReplayTarget` saves that position's offset and record count. Before sending each poll, the connector checks that the unread offsets can
  still supply the count. In a topic without transactions and tombstones it thus stops at the first gap, and otherwise at the latest at that offset. A
  scan before the replay was rejected: it reads everything twice, and races with the cleaner.
- **Test.** `KafkaRestoreTest.rewindStopsAtCompactedRecords`.
