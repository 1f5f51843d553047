# A node of the previous release zeroed a renamed row field

**Found by** a model reviewer of the fix for row renames, which caused it.

**Symptom.** During a rolling upgrade, a rename under the new class name kept 19 of 30 balances.

**Cause.** The importing task applies the rules, and the previous release does not know that form.

**Fix.** A migration is refused while a node runs an earlier release.

**Test.** `UnfinalizedJobTest.refusesAMigrationUntilEveryNodeIsUpgraded`.
