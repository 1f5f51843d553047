# A growing key table suspended a correct job

**Found by** an independent model reviewer of the rolling upgrade.

**Symptom.** A job with only declared state was suspended near the state limit: "job code has filled 52 MiB of the heap of 362 MiB without returning". That happened in one of three runs, and on 72fef351 in two.

**Cause, from the log and the code.** `KeyTable.grow` allocates the larger table during a call, while `KeyedStore.rows` still refers to the old one. The state's estimate grows by key, so it does not explain that step.
If one collection precedes the allocation and another follows it in the same call, `HeapWatchdog` attributes the whole table to job code. Its limit was 45 MiB there, and that job's table takes about 50 MiB at 430,000 keys.

**Fix.** The largest table that a call has reallocated is subtracted from its allocations. It is recorded before the allocation, because collections are reported asynchronously.

**What remains.** The arrays of timers and object values, which are smaller, still count. The timing is rare: 12 fills of one node did not show it with or without the fix, so only the unit test confirms the cause.

**Test.** `HeapWatchdogTest.aResizedKeyTableDoesNotCountAgainstItsCall`.
