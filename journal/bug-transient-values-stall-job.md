# Checks filled the state memory before `cluster finalize`

**Found by** a model reviewer of the fix for keys that change one to one, which caused it.

**Symptom.** After an upgrade of gtflow, an unfused job stalled at 3.15 million keys. 72fef351 passed 4 million.

**Cause.** Until `cluster finalize`, senders, origins and gaps are in maps that cannot spill, at about 130 bytes for each key.

**Fix.** `TransientValues` evicts the least recently written ones while the node uses over a quarter of its state limit. A restart already forgot them all.

**Cost.** An evicted key is unchecked, as it was on the previous release.

**Test.** `InternalColumnsTest.transientValuesLeaveMostMemoryToDeclaredState`.
