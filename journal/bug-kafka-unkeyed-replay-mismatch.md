# A restart made a later replay into an unkeyed source fail

- **Found by** an independent model tester of the connectors.
- **Symptom.** After a restart, a backup and a restore, every start failed, and the job stayed at 3,320 of 4,000 records.
- **Cause.** Unkeyed records are routed by their index in the producer's sequence. Skipping stored records that were no prefix gave the others new
  indexes.
- **Fix.** The connector now repeats those records in offset order, and compares each with its intent. It skips them only if Kafka has lost one, in
  which case no replay across them can match anyway. Putting the stored entries into the bookmark was rejected: they can exceed its size limit. A
  sequence that an earlier release has reordered is not repaired, so take a new backup.
- **Test.** `KafkaRestoreTest.restartKeepsUnkeyedRecordsInTheOrderOfAReplay`.

[Sequence numbers for each producer](producer-sequences.md) have since replaced this mechanism, and some of these tests.
