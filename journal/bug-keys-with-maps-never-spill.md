# Keys with maps of over 32 entries never spilled

**Found by** an independent model reviewer of [the spilling of keys](bug-keys-fill-state-limit.md).

**Symptom.** A task paused for good at 134,095 keys with maps of 40 entries, and a failover of such state never ended.

**Cause.** A key spilled only if each of its lists and maps was one array.

**Fix.** Lists and maps of up to 64 KiB spill with their key, unless a snapshot is in the middle of them.

**Test.** `KeySpillerTest.keysWithMapsAndListsOfSeveralBlocksSpill`, and the property of that class.
