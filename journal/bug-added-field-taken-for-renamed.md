# A key from a new field passed as the renamed key field

**Found by** an independent model reviewer of the key samples.

**Symptom.** `Charge(id, cents)` became `Charge(region, cents, Header(id))`, keyed by `region`. The upgrade passed, and every key started with empty state.

**Cause.** The conversion of samples took any new field at the index of a missing one for its rename, so `region` got the value of `id`.

**Fix.** That rename is not assumed if the new schema has as many fields of the old name and kind, at any depth, as the old one. Both candidates get placeholders,
so a key from either needs `--allow-regrouping`.

**Cost.** So does renaming a key field while adding a nested field with its old name. The option keeps the state of unchanged keys.

**Still open.** If the old name disappears, the schemas can equal those of a valid rename, which needs no option.

**Tests.** `SampleConversionTest` and `EventTimeUpgradeTest.refusesAKeyFromAFieldAddedAtTheIndexOfAMovedKeyField`.
`refusesAKeyFromAFieldAddedAtTheIndexOfAMovedAndRenamedKeyField` is expected to fail.
