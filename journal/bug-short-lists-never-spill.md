# Short lists of many keys never spilled

**Found by** an independent model tester of the core.

**Symptom.** A sort with 60,000 keys stopped for good at 7 waiting records a key, and its month never closed.

**Cause.** Only a chunk that became full under memory pressure was spilled.

**Fix.** A short list [spills with its key](bug-keys-fill-state-limit.md). Near the limit, longer ones spill their last and their early chunks too.

**Test.** `KeyedStoreTest.shortListsOfManyKeysSpill`.
