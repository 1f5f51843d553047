# Spilled state could not be migrated or repartitioned

**Found by** the author of the first fix for spilling, as its remainder, and an independent model tester of the operator's tools.

**Symptom.** The change was rolled back with "the new task does not fit".

**Cause.** An import did not spill.

**Fix.** It spills after each section, like a restore.

**Test.** `SpilledStateTest.survivesARepartitioningAMigrationAndAFailover`.
