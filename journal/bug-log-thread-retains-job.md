# The log's thread retained a stopped job's static fields

**Found by** an independent model reviewer of the heap recovery.

**Symptom.** A leak in a static field of a job without threads ended a node in 5 of 16 runs on busy cores. Stopping the job "reduced" the heap from 350 to 350 MiB.

**Cause.** A heap dump at that exit showed the job's class loader as the context class loader of `gtflow-log`. That thread ended after 5 s without output, and the next thread that logged started another.
If that was a task, for example to log its suspension, the new thread inherited the job's loader. The recovery's own messages then kept it alive. The load mattered only through the 5 s without output.

The earlier guesses, the leak detector's walk and its exception, were wrong.

**Fix.** The thread starts with the node and never ends. Resetting its context class loader would not suffice: a thread also inherits thread-local values, and the protection domains of its creator's callers.

**Cost.** Two idle threads on each node.

**Test.** `NonBlockingOutputTest.writerThreadInheritsNothingFromAThreadThatLogs`.
The reviewer's case, with 7 s without output before the leak, ended a node in 4 of 6 runs before the fix, and in 1 of 6 after it. `FatalJobCodeTest.leakOverManyTasksSuspendsOnlyItsJob` passed five times, twice on one busy core.

**What remains.** That one exit had another cause, which also occurred before the fix. The first recovery freed 340 MiB, but on the next full heap two tasks got an `OutOfMemoryError` for a buffer of 128 KiB,
and the recovery found its reserve consumed. The guess that a task held the reserve during `SoftReference.get` was not confirmed by 1,029 full heaps in a separate program.
`FatalJobCodeTest.fastLeakOfJdkResultsEndsNoServer`, whose leak passes no inserted check, is expected to fail.
