# Migrations stopped postgresql-sink

**Found by** an independent model tester of the connectors.

**Symptom.** After a field was widened, renamed, removed or made optional, the connector exited on the table that it had created.

**Cause.** Nothing altered a table, and former names were ignored.

**Fix.** Created columns get a comment. The connector widens those, or drops their `NOT NULL`, in a table that has its records. A
renamed field keeps its column, so queries keep working. Columns that earlier releases created cannot be told from a user's, so
they need the comment first.

**Test.** `TableMigrationTest`.
