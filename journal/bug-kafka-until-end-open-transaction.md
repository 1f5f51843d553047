# `--until-end` exited before committed records

- **Found by** an independent model tester of the connectors.
- **Symptom.** With another producer's transaction open, it exited with 0 after 0 of 100 committed records.
- **Cause.** A `read_committed` consumer reports the last stable offset as the end.
- **Fix.** The end is the high watermark. `StallReporter` names the offset at which the connector waits.
- **Test.** `KafkaLivenessTest.boundedSourceWaitsForAnOpenTransaction`.
