# An open transaction blocked kafka-source --skip-unverified

**Found by** a model reviewer of the connectors, by reading.

**Symptom.** The connector retried every 15 s with "the broker returns no records", and copied no partition.

**Cause.** It scanned committed records up to the high watermark, which such a consumer cannot reach while a transaction is open.

**Fix.** The scan ends at the last stable offset. The job got only committed records, so it has none after that. The offset is confirmed by the topic's
replicas, since a former leader's would end the scan before records that the job has.

**Test.** `KafkaRestoreTest.skipUnverifiedDoesNotWaitForAnOpenTransaction`.

[Sequence numbers for each producer](producer-sequences.md) have since replaced this mechanism, and some of these tests.
