# `kafka-source` exhausted its heap while the job was stopped

- **Found by** an independent model tester of the connectors.
- **Symptom.** With 256 MiB and 6,000,000 short records it ended with `OutOfMemoryError`.
- **Cause.** The producers' buffers bound the bytes, but not the entry and intent of each unacknowledged record.
- **Fix.** The connector stops polling at one unacknowledged record for each 512 bytes of heap, and reports the wait. A replay is exempt, since only
  more input can end it; it is long only if the job has no bookmark.
- **Test.** `KafkaLivenessTest.sourceBoundsItsMemoryWhileTheJobIsStopped`.
