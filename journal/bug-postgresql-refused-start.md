# A refused postgresql-sink ended the running one

**Found by** an independent model tester of the connectors.

**Symptom.** A start with a used `--name` and another job or table exited, and so did that name's connector.

**Cause.** The row was claimed before its position was checked.

**Fix.** A new instance checks the position against the table and the sink before it claims the row.

**Test.** `StartPositionTest.refusedStartDoesNotClaimTheRow`.
