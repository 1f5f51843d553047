# postgresql-sink changed rare values

**Found by** an independent model tester of the connectors.

**Symptom.** With `array_nulls=off` an empty `Optional` became the text null. -1 became 4294967295 in `oid`, 10000001000 became
10000001024 in `real`, and `0.0004 ms` became 0.

**Cause.** Array literals depend on the setting; unsigned types had no rule; the float rule compared the shortest text; the
interval rule ignored units.

**Fix.** An optional field's array is parsed after the statement has set `array_nulls`. Unsigned and geometric types have rules,
integers must be exact in a float column, and interval quantities are checked by unit.

**Test.** `ValueCheckTest`.
