# Spilling many keys counted as a disk fault

**Found by** an independent model reviewer of the spilling of keys, as a task that moved twice without a fault.

**Symptom.** With 1.2 million keys in 12 tasks on heaps of 192 MiB, a healthy node lost its tasks because they "cannot commit". The restores took up to 31 s.

**Cause.** `TaskMonitor` reported a blocked disk whenever a call had lasted 500 ms and was in any file operation. A call that spills thousands of keys meets both conditions on a fast disk.

**Fix.** The operations of the last 500 ms or more must also have taken over 2 ms on average. In one repeat of that run, no task moved.

**Cost.** A disk that hangs after fast operations is reported up to 1 s later. Each operation on a spill file increments a counter.

**What remains.** The same review saw one `send` to an event-time job with 300,000 spilled keys last over 280 s. Such moves could explain that, but it did not recur: each `send` of 700,000 or 1.2 million keys took 9 to 71 s.

**Test.** `TaskMonitorTest.blamesTheDiskDuringALongCallOnlyOnceItsAccessesAreSlow`.
