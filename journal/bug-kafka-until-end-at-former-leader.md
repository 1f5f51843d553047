# kafka-source --until-end ended at a former leader's offset

**Found by** an independent model tester of the connectors.

**Symptom.** Beside a broker that was cut off from its controller, it exited with 0 after 700 of 800 records. One run reported its saved offset as beyond the end.

**Cause.** Such a broker names itself as the leader, and reports its old high watermark.

**Fix.** With `--until-end`, and before that error, the connector also bootstraps from up to five of the topic's replicas, and takes the highest offsets. It retries
unless [most of them answer](bug-kafka-end-offset-without-majority.md). Each unreachable one delays the start by `request.timeout.ms`.

**Test.** `KafkaInstanceTest.sessionDoesNotTakeItsStateFromAFormerLeader`.
