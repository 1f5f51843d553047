# `deduplicate` dropped new records after its horizon was shortened

**Found by** an independent model tester of event time.

**Symptom.** After a change from 7 days to 1 hour, one of three records that were a day apart arrived.

**Cause.** Expiry times were a queue that assumed a constant horizon, so an old entry delayed all later ones.

**Fix.** Each key stores the horizon that its expiry times include, and the present horizon applies to all its ids. That value is internal state, which needs `cluster finalize`. An earlier release's expiries are limited to the present horizon at the key's next record.

A reviewing model tester found that this limit made an earlier release's ids count as just emitted. A task now stores the horizon of all such keys, in steps, once the cluster is finalized.

**Test.** `EventTimeTest.deduplicateAppliesAChangedHorizonToStoredIds` and `EventTimeStateTest.aShorterHorizonAppliesToIdsFromBeforeTheFinalization`.
