# kafka-source --until-end mishandled an unreachable replica

**Found by** a model reviewer of the connectors, by reading.

**Symptom.** One follower's unresolvable host name ended the connector. With two replicas, the end offset of one was accepted although the other, which
may be the new leader, had timed out.

**Cause.** Kafka's client reports an unresolvable bootstrap address as a configuration error. The check allowed exactly half of the replicas to fail.

**Fix.** Such a replica counts as unreachable, and more than half must answer.

**Cost.** After one of two replicas dies, `--until-end` waits until Kafka has removed it from the metadata. If it runs but the connector cannot reach it, the
connector retries and names its address.

**Test.** `KafkaInstanceTest.endOffsetNeedsOnlyAMajorityOfReplicas` and `endOffsetOfOneOfTwoReplicasIsNotTrusted`.
