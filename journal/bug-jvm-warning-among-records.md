# read wrote JVM warnings among its records

**Found by** an independent model tester of the clients.

**Symptom.** With `GTFLOW_JAVA_OPTIONS=-Xms64m`, `read >> FILE` exited with 0, and the file had a warning about `NewSize` before each run's records.

**Cause.** The JVM writes its log and its thread dumps to stdout by default.

**Fix.** The launcher directs both to stderr, for every command but `node`.

**Test.** `DistributionTest.jvmWritesNothingToStandardOutput`.
