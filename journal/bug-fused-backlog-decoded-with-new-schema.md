# A mixed upgrade decoded a fused backlog with the new schema

**Found by** an independent model tester of the operator's tools.

**Symptom.** After a repartitioning had fused a channel with a backlog, `--allow-mixed-versions` exchanged debit and credit in
2,008 of 3,000 records.

**Cause.** Only the schemas of channels between tasks were compared.

**Fix.** A repartitioned job that cannot drain refuses a changed schema of a fused channel.

**Test.** `UpgradeLimitTest.refusesToDecodeAFusedBacklogWithAnotherSchema`.
