# A second gtflow_cursors made postgresql-sink copy every row again

**Found by** an independent model tester of the connectors.

**Symptom.** After a cursor table was created earlier in `search_path`, the table had 200 rows for 100 records.

**Cause.** A missing row was taken for a new connector.

**Fix.** Each connection reads the other schemas' cursor tables, and stops if one may have a later position of this name in this
table. Tables that its user cannot read are not checked.

**Test.** `StartPositionTest.refusesACursorTableThatShadowsItsPosition`.
