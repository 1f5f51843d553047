# postgresql-sink hung in a write to a lost server

**Found by** an independent model tester of the connectors.

**Symptom.** After a failover, the connector printed and copied nothing for the 300 s observed.

**Cause.** `socketTimeout` limits only reads.

**Fix.** The driver gets sockets that close when a write exceeds that timeout. `Connection.abort` was rejected, because closing a
TLS socket waits for a blocked write. A user's own `socketFactory` takes precedence.

**Test.** `PostgresqlDurabilityTest.appliesTheSocketTimeoutToWrites`.
