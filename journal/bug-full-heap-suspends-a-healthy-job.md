# A full heap can suspend a healthy job (open)

**Found by** an independent model reviewer of the heap recovery.

**Symptom.** A job whose cache of soft references filled the heap was suspended. So was a job with a constant table of half of the heap, while another job leaked. No record was lost.

**Cause.** A requested collection keeps recently used soft references, and the recovery blames a job for its size, not its growth.

**Fix.** None has been tried. Provoking an `OutOfMemoryError` would clear soft references, but would end a JVM that runs with `-XX:+ExitOnOutOfMemoryError`.

**Test.** `HeapRecoveryTest.softReferencesDoNotCountAsLiveMemory` is expected to fail. The large table has no test.
