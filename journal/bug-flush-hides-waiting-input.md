# Keys expired while their producer waited for acknowledgments

**Found by** an independent model tester of the connectors.

**Symptom.** Beside a suspended or slow partition, 13 of 20 live keys expired while a Java producer waited in `flush`, or `kafka-source` was at its
limit of pending records.

**Cause.** Only a full buffer counted as blocked, so the other partitions saw silence.

**Fix.** A flush that is pending for 0.5 s counts too. At its limit, `kafka-source` starts one without waiting for it, which costs a checkpoint at
each partition.

**Test.** `IdleTimeoutTest.aWindowStaysOpenWhileItsProducerWaitsForAFlush` and `KafkaLivenessTest.keysDoNotExpireWhileTheSourceIsAtItsRecordLimit`.
