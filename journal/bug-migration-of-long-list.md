# A migration of one long list exhausted the heap

**Found by** an independent model tester of reconfiguration.

**Symptom.** A spilled list of 250 MB could not be migrated with 512 MiB of heap.

**Cause.** The copy's changes were encoded into one array after each key.

**Fix.** The limit of unwritten changes applies after each entry.

**Test.** `StateMigrationTest.boundsTheUnwrittenChangesOfOneKey`.
