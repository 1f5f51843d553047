# An upgrade that moved a key's field needed `--allow-regrouping`

**Found by** a model reviewer of the [conversion of key samples](bug-selector-check-skipped-with-new-field.md), which caused it.

**Symptom.** Moving `customer` into a nested record of a channel's type was refused, although no key changed. 72fef351 accepted that.

**Cause.** Samples matched fields only within one record, so the moved field got a placeholder.

**Fix.** If a field has moved, samples are converted between the flattened schemas (`FlatSchemas`). Fields match by path, then as the content of a new or removed wrapper, then by name.
The selector is thus still checked. Skipping every sample with a placeholder would accept a key that a new field really changes.

**Still open.** A key from a retyped field, from one that is both moved and renamed, or from a record that becomes text, cannot be told from a changed one. It needs
`--allow-regrouping`, which keeps the state of unchanged keys.

**Test.** `EventTimeUpgradeTest.aMovedKeyFieldNeedsNoRegrouping` and `anUnderivableKeyFieldKeepsItsStateWithAnAllowedRegrouping`.
