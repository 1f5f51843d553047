# kafka-source lost its inherited producer ids beside a second name

**Found by** a model reviewer of the connectors.

**Symptom.** A connector that had used `--continue-from` sent its topic again after it lost its state topic, if another name fed that topic to the
same source.

**Cause.** The job kept one bookmark for each topic, which the other name overwrote.

**Fix.** Each name also has a bookmark of its own. A connector with inherited ids waits until that is durable before it sends.

**Test.** `KafkaRestoreTest.inheritedProducerIdsOutlastTheStateTopicBesideAnotherName`.
