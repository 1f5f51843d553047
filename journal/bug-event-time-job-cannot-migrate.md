# A sink that was added to an event-time job could not be removed

**Found by** an independent model tester of the operator's tools.

**Symptom.** The documented undo of an upgrade, with `--allow-data-loss`, exited with 3. So did every other migration of an event-time job.

**Cause.** A migration converted only declared keyed state. It would have lost final times, broadcast tables and the runs of a large sort, so it was refused.

**Fix.** `SharedEntryMigration` converts final times, known producers and table rows, and `StateMigration` the internal columns. The marks of channels are dropped, as in a repartitioning, since each sender states
its mark again. Provisional timer deadlines now survive a migration too.

**Test.** `EventTimeUpgradeTest.removesAnAddedSink` and its three `aMigration` tests.
