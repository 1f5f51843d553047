# postgresql-sink duplicated rows in a foreign table

**Found by** an independent model tester of the connectors.

**Symptom.** A crash during a commit gave 200 rows for 100 records.

**Cause.** `postgres_fdw` commits remotely before the local commit, which has the cursor.

**Fix.** Foreign tables are refused like unlogged ones, also as partitions and behind views. The two commits cannot be made atomic
from the client.

**Test.** `PostgresqlDurabilityTest.refusesAForeignPartition`.
