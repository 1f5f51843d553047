# A source dropped the bookmarks of a wide Kafka topic

**Found by** an independent model tester of the connectors.

**Symptom.** With 600 Kafka partitions and 600 job partitions, a new `--name` could not continue in the restored job.

**Cause.** Each bookmark has a position for every job partition, and a source kept only 4 MiB of them.

**Fix.** It keeps up to 64 MiB, which count against the node's memory budget, and writes their snapshot in parts. Beyond that it still drops the
oldest, and the connector stops instead of sending records twice.

**Test.** `BookmarkTableTest.snapshotHasTheBookmarksOfAWideTopic`.
