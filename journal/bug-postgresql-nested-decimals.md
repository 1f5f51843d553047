# postgresql-sink rounded nested decimals

**Found by** an independent model tester of the connectors.

**Symptom.** 99999999999999.99 in a list, map or nested record was stored as 99999999999999.98, with exit code 0.

**Cause.** Jackson's `copyCurrentStructure` reads every fraction as a double, and the precision check saw that copy.

**Fix.** `ColumnArray` copies each number's text. Stored rows are not repaired; a new `--name` copies the retained records to a
new table.

**Test.** `ValueCheckTest.keepsNestedDecimals`.
