# `status` counted a slow failover of spilled keys as tolerated

**Found by** an independent model reviewer of the spilling of keys.

**Symptom.** `status` said that one machine may fail, but the restore of a task with 900,000 keys on heaps of 384 MiB took 34 s, above the promised 30 s.

**Cause.** The restore time was estimated from resident state alone, at 100 MiB/s. A restore reads and rewrites a page for each key that it spills.

**Fix.** Nodes report their count of spilled keys (format level 3), and the estimate adds a second for each 10,000. It considers the machines with the most spilled keys as well as the fullest ones.

**What remains.** The restore is no faster. The rate is an assumption, and a node's keys are divided among its tasks by their resident state.

**Test.** `SpilledStateTest.statusCountsTheRestoreTimeOfSpilledKeys`. `inputContinuesAfterAFailoverOfManySpilledKeys`, in which each read of a page takes 0.2 ms, is expected to fail.
