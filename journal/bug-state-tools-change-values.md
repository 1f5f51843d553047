# The state tools changed numbers and missed keys

**Found by** independent model testers of reconfiguration and of input formats.

**Symptom.** `state get` followed by `state set` turned `2E+1` into `20` and -0.0 into 0.0, which split a map's entry. A `Set` key
in another order, and any key of a custom text codec, selected an empty state.

**Cause.** Decimals were printed without an exponent, and fractions were parsed as `BigDecimal`. Keys were encoded from the schema
alone, unsorted and always without a length.

**Fix.** A negative scale is printed with an exponent, and numbers keep their text. Sets are sorted as their codec does. The
serving node loads the job's code, which tells whether a key has its length.

**Test.** `StateToolsTest`.
