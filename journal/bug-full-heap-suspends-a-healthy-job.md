# A full heap can suspend a healthy job (partly open)

**Found by** an independent model reviewer of the heap recovery.

**Symptom.** A job whose cache of soft references filled the heap was suspended, and in a later run ended its node. A job with a constant table of half of the heap was suspended while another job leaked. No record was lost.

**Cause.** A requested collection keeps recently used soft references, and the recovery blames a job for its size, not its growth.

**Fix.** The recovery first requests an array as large as the heap. The JVM clears all soft references before it refuses that. This is omitted if an option such as
`-XX:+ExitOnOutOfMemoryError` or `-XX:+HeapDumpOnOutOfMemoryError` would act on the error.

**Cost.** A recovery takes about one more full collection, and empties the soft caches of all jobs.

**What remains.** The large table. At each recovery, both jobs hold what they held at the previous one, so two measurements show no growth. Blaming the first job in the order of allocation that frees an eighth of the heap
was tried: it still blamed a busy job's large table, and also its small one.

**Test.** `HeapRecoveryTest.softReferencesDoNotCountAsLiveMemory`. `largeTableIsNotBlamedForALeak` is expected to fail.
