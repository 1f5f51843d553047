# A restored job accepted another job's connector

- **Found by** an independent model tester of the connectors.
- **Symptom.** Started with the wrong job, the connector rewound to offset 0 and sent its whole topic.
- **Cause.** `position_ahead` also means another job, and any restored job was taken for a backup from before the first run.
- **Fix.** `SourceHistory` requires that the position is of this job or an origin, that both jobs share an origin, or that the job has the producer's
  bookmark.
- **Test.** `KafkaRestoreTest.restoredJobRefusesTheConnectorOfAnotherJob`.
