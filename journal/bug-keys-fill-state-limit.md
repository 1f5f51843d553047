# Keys that filled the state limit stopped their task

**Found by** an independent model tester of the documented limits, as the remainder of [another bug](bug-state-limit-deadlock.md).

**Symptom.** After a burst of keys with small values, a task paused for good. Neither expiry nor marks could free them.

**Cause.** Keys, rows and timers were always in the heap.

**Fix.** From feature level 3 on, `KeySpiller` moves whole keys to pages of the spill file, each of which holds a range of hashes. Memory keeps a page's earliest deadlines, so timers
still fire in order. No stored format changes: a snapshot copies a spilled key as an ordinary update. Restores and imports spill too, and `KeyScan` visits spilled keys.

A store spills only its own growth, because the slots that it frees stay allocated. In the first version, that rule stopped a restored task whose neighbor held all memory, so a task
that stays paused now makes the others spill keys too. That version also spilled one task's keys while an idle one held 92 MiB of large values: 12,000 new keys/s, on shared cores with only the C1 compiler.
Large values of all tasks now go first.

**Cost.** Below the limit, a comparison for each new key and each look at a timer. Above it, each new key reads a page, and each spilled or loaded one rewrites a page.
A restore of such state is correspondingly slow.

**What remains.** Handles stay in memory: about 200 bytes for each page of up to 4 KiB, and those of the chunks and buckets of a list or map above 64 KiB. So do broadcast tables.

**Test.** `StateLimitTest.manySmallKeysExpireAndTheTaskContinues`, `KeySpillerTest`, `SpilledStateTest`. With a temporary change that spilled every key after every checkpoint,
the simulation seeds of `mvn verify` and the tests of generated jobs, event time, idle timers, migrations and backups passed too.
