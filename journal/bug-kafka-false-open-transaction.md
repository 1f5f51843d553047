# kafka-source reported an open transaction that did not exist

**Found by** an independent model tester of the connectors.

**Symptom.** On a wide topic it printed that message for partitions that it had not read yet.

**Cause.** Every partition without progress before its end counted as blocked.

**Fix.** It is reported only at its last stable offset.

**Test.** `KafkaLivenessTest.unreadPartitionIsNotReportedAsAnOpenTransaction`.
