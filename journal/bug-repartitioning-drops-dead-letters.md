# A repartitioning dropped records on their way to a dead letter

**Found by** independent model testers of reconfiguration.

**Symptom.** A keyed stage with dead letters was repartitioned under a backlog, and 1,172 of 3,000 dead letters arrived. Every
command succeeded.

**Cause.** A sender routes a record without a valid key, or with a key that differs from its source's, to a partition that its
hash does not select. The import gave each waiting record to its hash's new partition, which reads only the old partitions that
overlap it.

**Fix.** The old task processes such a record at once instead of storing it in the backlog; it changes no state, so it need not
wait. That costs one more key selection for each carried record of a stage with dead letters. For a backlog that an earlier
release stored, the import gives the record to a partition that reads it and does not own its key. That alone was not enough: with
fewer partitions, the only reader may own the key, and would bill the record.

**Test.** `BacklogReconfigurationTest.repartitioningKeepsDeadLetters`.
