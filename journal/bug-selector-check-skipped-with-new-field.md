# A changed key selector passed together with an added field

**Found by** a model reviewer of the check of key selectors.

**Symptom.** An upgrade lowercased the key and added a field to the channel's record. It exited with 0, and all totals started again.

**Cause.** A channel's type may change without a migration rule. Samples of another schema were dropped, and no sample counted as a pass.

**Fix.** Every import converts the samples (`SchemaResolver.resolveSamples`). Fields match by name, or else by index, and an added or retyped one gets a placeholder. Real records then replace the converted ones.
Refusing every change of such a type would have refused most upgrades that add a field.

**Cost.** A selector that reads a placeholder gives another key, so the upgrade needs `--allow-regrouping` even if real records keep theirs. A sample that the new code rejects still passes.

**Test.** `EventTimeUpgradeTest.checksTheKeySelectorOfARecordWithOtherFields`.
