# An upsert violated a second unique index

**Found by** an independent model tester of the connectors.

**Symptom.** Records that were valid in their order failed with a duplicate key, at every start.

**Cause.** A transaction was applied in key order, and without each key's earlier records.

**Fix.** Rows are applied in record order. A conflict among several records is retried with smaller transactions, down to one
record, so a true conflict takes about 20 retries to stop the connector.

**Test.** `UpsertTest.appliesRecordsInOrderForASecondUniqueIndex`.
