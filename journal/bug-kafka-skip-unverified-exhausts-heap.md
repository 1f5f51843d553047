# kafka-source --skip-unverified exhausted its heap

**Found by** a model reviewer of the connectors.

**Symptom.** With 6,000,000 later records that all went to one of two partitions, it ended with `OutOfMemoryError` and sent none.

**Cause.** It kept every record until each partition of the job had enough to omit.

**Fix.** A separate scan keeps only the records to omit.

**Test.** `KafkaRestoreTest.scanKeepsOnlyTheRecordsThatTheJobMayHave`.

[Sequence numbers for each producer](producer-sequences.md) have since replaced this mechanism, and some of these tests.
