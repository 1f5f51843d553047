# Tasks kept returning to servers that clients could not reach

**Found by** an independent model tester of the core.

**Symptom.** With two of five servers unreachable from the clients, rebalancing moved tasks back 10 times in 70 s.

**Cause.** Two quarantines counted as a common cause and were ignored, although a quarantine is the only record of this fault once the tasks have left.

**Fix.** A quarantine for a client is ignored only if a majority of the nodes has one.

**Test.** `PartitionTest.minorityThatAClientCannotReachStaysEmpty`, in `control`.
