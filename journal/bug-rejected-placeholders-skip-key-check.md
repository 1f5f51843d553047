# A constructor that rejects placeholders disables the check of key selectors (open)

**Found by** a model reviewer of that check.

**Symptom.** An upgrade changed a key selector and added a field that the record's constructor validates. It succeeded without `--allow-regrouping`.

**Cause.** The samples get a placeholder in the added field. The constructor rejects it, so every sample is skipped.

**Fix.** None. No stored record has a valid value for the field, and a refusal would also stop every such upgrade that keeps its keys.

**Test.** `EventTimeUpgradeTest.refusesAKeySelectorOfARecordThatRejectsPlaceholders`, expected to fail.
