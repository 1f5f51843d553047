# One refused HTTP request to a wide job ended all servers

**Found by.** An independent model tester who checked client histories.

**Symptom.** With 600 partitions, a few first requests that were refused or abandoned left no trace, and the next task move ended the servers in
`RouteWatcher.notifyListeners`.

**Cause.** `TaskCall.startAll` attached one callback per task to one future. `handleAsync` with a direct executor, and each repeated completion of
that future, ran the remaining callbacks in a nested call. The stack overflowed inside a set's `remove`, and the future swallowed the error.

**Fix.** `Futures.onCompletion` uses `handle`, whose callbacks run in a loop. `startAll` has one callback that cancels all calls, and completes its
result once. An `Error` from such a callback on the main loop halts the process, like one from any other action.

**Test.** `FuturesTest` and `ReaderProtocolTest.firstFailureOfThousandsOfCallsEndsAllOfThem`.
