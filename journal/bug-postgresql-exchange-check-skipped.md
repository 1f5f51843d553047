# postgresql-sink skipped its check of exchanged field names

**Found by** a model reviewer of the connectors.

**Symptom.** Rows with opposite meanings and exit code 0, after a restore from `pg_dump`, or when an old `--continue-from` stayed in the command.

**Cause.** The check applied only to the same table. A later plain rename also reset the saved number of the last exchange, so an old confirmation matched again.

**Fix.** The check applies to any table, and its confirmation also allows the change of table. A rename no longer lowers the saved number.

**Test.** `TableMigrationTest.stopsAfterAnExchangeOfNamesInARestoredTable` and `confirmationOfAnExchangeStaysInvalidAfterAPlainRename`.
