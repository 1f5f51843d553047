# An upgrade that moves a key's field needs `--allow-regrouping`

**Found by** a model reviewer of the [conversion of key samples](bug-selector-check-skipped-with-new-field.md), which caused it.

**Symptom.** Moving `customer` into a nested record of a channel's type was refused, although no key changed. 72fef351 accepted that.

**Cause.** Samples matched fields only within one record, so the moved field got a placeholder.

**Failed attempts.** Both are reverted, because each accepted a changed key, whose state then started empty.

1. Samples were converted between flattened schemas, with fields matched by path, wrapper and name. That [took a renamed field for a moved one](bug-renamed-field-taken-for-moved.md).
2. A rename at the same index took precedence over a move. A model reviewer then changed `Charge(id, cents)` to `Charge(region, cents, Header(id))`, and a selector of `region` passed.

**Still open.** A moved key field needs `--allow-regrouping`, which keeps the state of unchanged keys.
The selector of `region` is [now refused](bug-added-field-taken-for-renamed.md).

**Tests.** In `EventTimeUpgradeTest`: `refusesAChangedKeyFromAMovedField`, `anUnderivableKeyFieldKeepsItsStateWithAnAllowedRegrouping`, and the known issue
`aMovedKeyFieldNeedsNoRegrouping`.
