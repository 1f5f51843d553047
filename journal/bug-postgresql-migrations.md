# Migrations stopped postgresql-sink

**Found by** an independent model tester of the connectors.

**Symptom.** After a field was widened, renamed, removed or made optional, the connector exited on the table that it had created.

**Cause.** Nothing altered a table, and former names were ignored.

**Fix.** Created columns get a comment. The connector widens those, or drops their `NOT NULL`, in a table that has its records. A
renamed field keeps its column, so queries keep working. Columns that earlier releases created cannot be told from a user's, so
they need the comment first.

**Test.** `TableMigrationTest`.

**Regression: reused names.** A model reviewer found that renaming `net` to `base` and `gross` to `net` swapped two columns, because the
renames of all migrations were merged. Names are now traced one migration at a time. The connector stops if a renamed field has a former
column and would use one named like another field. `TableMigrationTest` shows it.

**Regression: views.** The same reviewer found that a view on a widened column stopped the connector, because a refused `ALTER TABLE` was
fatal. It is now reported and the column is kept. Each column is altered separately, at the cost of one table rewrite for each widened
column. `TableMigrationTest.keepsAColumnThatAViewReads` shows it.
