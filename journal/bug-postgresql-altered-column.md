# postgresql-sink rounded values after ALTER TABLE

**Found by** an independent model tester of the connectors.

**Symptom.** After a change to `numeric(12, 2)`, a running connector stored 0.004 as 0.00.

**Cause.** The columns' checks were loaded once for each connection.

**Fix.** Each commit compares a digest of the columns and their nested attributes, and a difference maps the table again. It costs
a catalog query in each commit. A digest of names and types alone failed under repeatable read, where a
commit that waits for the `ALTER` sees the old catalog rows, so it includes their `xmax`.

**Test.** `ValueCheckTest.insertsNothingAfterAColumnHasChanged`.
