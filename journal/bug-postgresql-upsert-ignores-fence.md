# A superseded postgresql-sink upserted rows

**Found by** an independent model tester of the connectors.

**Symptom.** A paused and replaced instance with `--upsert-key` inserted 110,377 rows.

**Cause.** The claim's condition was appended after `ON CONFLICT DO UPDATE`, so it guarded only updates.

**Fix.** The condition is in the query that produces the rows.

**Test.** `UpsertTest.supersededInstanceUpsertsNothing`.
