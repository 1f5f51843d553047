# Sparse identifiers slowed and suspended an exact job of 0.1.0

**Found by** a model reviewer of the fix for the wiring mistakes of earlier releases, which caused it.

**Symptom.** With timestamps as identifiers, `deduplicate` behind an order of arrival was about 8 times slower, and a true repeat suspended the job.

**Cause.** Every record opened a gap. So each encoded 256 ranges, and all but the last 256 identifiers lay among forgotten gaps.

**Fix.** New gaps collect in a small value, and join the history 16 at a time. The history is one array, because decoding a list made repeats four times slower than new records. An identifier among forgotten gaps is an exception only if a record of its key has ever filled a gap, which never happens in a job that was exact.

**Since then.** That guess [dropped a key's first late record](bug-first-late-identifier-dropped.md), and is removed.

**Test.** `EarlierReleaseJobTest.repeatsOfAscendingSparseIdentifiersAreDropped`.
