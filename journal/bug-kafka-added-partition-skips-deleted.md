# `kafka-source` skipped deleted records of an added partition

- **Found by** an independent model tester of the connectors.
- **Symptom.** A partition was added while the connector was down, and retention deleted 60 of its records. The next run exited with 0 and 140 of 200
  records.
- **Cause.** Every partition without a saved position started at its oldest record.
- **Fix.** The topic's saved state has the partition count of the first run, and later partitions start at offset 0. For positions of earlier releases
  the count is the highest saved partition plus one, so a last partition that was offline in every earlier run may need `--skip-deleted` once.
- **Test.** `KafkaTopicChangeTest.sourceNoticesDeletedRecordsOfAnAddedPartition`.
