# Merging enum constants dropped records of a set

**Found by** a model reviewer of the fix for maps.

**Symptom.** Two purchases of 500 litres in a `Set` became one.

**Cause.** Equal elements were merged without a check.

**Fix.** Sets follow the rule for maps, unless their elements are the constants themselves.

**Test.** `SchemaChangeTest.refusesToMergeRecordsOfASet`.
