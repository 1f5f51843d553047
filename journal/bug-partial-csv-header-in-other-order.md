# A reordered CSV header was missed if it omitted a field

**Found by** an independent model tester of the connectors.

**Symptom.** `kafka-source` made a dead letter of the first row `key,credit,debit,comment`, and then exchanged each row's debit and credit.

**Cause.** The check of the first row required the names of all fields, although a header may omit optional ones.

**Fix.** The row is also refused if it has a field's name in another column and meets two of three conditions: it names all required fields, names several fields, or is invalid as data. One field name as a value of a valid row is still data.

**Test.** `UnusualLinesTest.refusesAFirstRowThatNamesSomeFieldsInAnotherOrder` and `acceptsAFirstRowThatShowsNoOtherOrder`.
