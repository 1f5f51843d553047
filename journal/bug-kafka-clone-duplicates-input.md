# A clone got its Kafka input twice

- **Found by** an independent model tester of backups.
- **Symptom.** The recipe gives a clone's connector a new name. The clone then had 2,500 records instead of 1,500.
- **Cause.** Producer ids contain the connector's name, so the new name found neither the bookmark nor the stored records.
- **Fix.** A bookmark for the whole topic names the connector that fed the job. The first connector of a restored job takes over its producer ids and
  their bookmarks, but keeps its own state topic. For older backups it lists the producers; that alone was rejected because it needs a read token.
  Where neither decides, it asks for `--continue-from`. An option alone was rejected because the default would stay wrong.
- **Regression.** A model reviewer found that a connector that had used `--continue-from` sent everything again after the loss of its state topic,
  because the topic's bookmark was read only in restored jobs. A bookmark with the connector's own name now applies in every job.
- **Test.** `KafkaRestoreTest.newNameFeedsACloneFromItsCut`.
