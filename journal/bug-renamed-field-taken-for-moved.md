# A renamed key field was taken for a nested field of its old name

**Found by** a model reviewer of the fix for [moved key fields](bug-moved-key-field-refused.md), which caused it.

**Symptom.** `id` became `customerId`, and `product.id` was added. A selector of `product.id` passed, and one of `customerId` was refused.

**Cause.** A match by name overrode the rename at the field's index.

**Fix.** The matching of moved fields is reverted. If both readings fit, [neither is assumed](bug-added-field-taken-for-renamed.md). Preferring the rename only if both readings fit was a failed attempt.

**Cost.** Moving a key field needs `--allow-regrouping`.

**Test.** `SampleConversionTest`.
