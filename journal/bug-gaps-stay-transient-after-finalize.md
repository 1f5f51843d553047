# Gaps from before `cluster finalize` were never checkpointed

**Found by** an independent model tester of the upgrade fixes.

**Symptom.** An ill-typed job of an earlier release got identifiers 1 and 3 before `cluster finalize`. After a later restart, upgrade or repartitioning,
`deduplicate` dropped identifier 2: 200 of 250 records arrived.

**Cause.** Until the finalization, gaps, senders and origins of keys stay in memory. Such a value reached its column only when it was written again.

**Fix.** The finalization wakes each task, which moves those values to their columns, 1,024 of each kind at a time. A drain waits for that.

**Test.** `EarlierReleaseJobTest.gapsFromBeforeTheFinalizationSurviveARestartOfAnIdleJob`. Senders and origins use the same code, and have no test of their own.
