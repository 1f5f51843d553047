# The testkit refused every upgrade of an event-time job

**Found by** an independent model tester of the operator's tools.

**Symptom.** `upgradeJob` threw for an upgrade that the cluster accepts.

**Cause.** The testkit treated every upgrade as a migration.

**Fix.** The cluster and the testkit share that decision, in `TaskLayouts`. Without a migration, the testkit imports the state unchanged.

**Test.** The upgrades of `EventTimeProgressTest`.
