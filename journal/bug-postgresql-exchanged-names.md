# postgresql-sink mixed two fields that had exchanged their names

**Found by** a model reviewer of the connectors.

**Symptom.** After `--rename Row.net=gross --rename Row.gross=net`, old and new rows had opposite meanings, without an error.

**Cause.** Columns are matched by name, and such fields match whether or not the user has renamed the columns too. A running connector also missed a
migration that left the schema equal.

**Fix.** The saved target names the last exchange that the table reflects. After a later one, the connector stops before it writes, until
`--continue-from` confirms that the columns were renamed. Following the fields without that would be wrong for a user who has renamed them. Only
positions of such sinks have the suffix `@N`, which an earlier connector refuses. An exchange that an earlier release has passed stops the connector
once.

A new field that takes a renamed one's name is treated alike.

**Test.** `TableMigrationTest.stopsAfterEachExchangeOfNamesUntilItIsConfirmed`.
