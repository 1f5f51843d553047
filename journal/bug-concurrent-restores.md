# Concurrent restores exhausted the heap

**Found by** an independent model tester of request histories.

**Symptom.** After a restart of all servers, each with 41 tasks and a heap of 512 MiB, servers ran out of memory in 3 of 12 restarts.

**Cause.** Every task read two pages of 4 MiB at once. The reads queued, were hedged and overflowed the send queues, which closed the connections and repeated the reads.
Each task also kept a checkpoint buffer of up to 4 MiB.

**Fix.** `ReplayLimiter` admits one replay for each 96 MiB of heap, between 2 and 12. A replay whose log waits for servers does not count, so it cannot block
other tasks. Limiting only the reads in flight would not bound the pages that wait to be applied. The cost is that at most 12 cores of a node restore state.
A node with over a quarter of its state limit in use also drops checkpoint buffers that exceed a quarter of their task's state.

**Test.** `NodeMemoryTest.tasksReplayTheirLogsAFewAtATime`, `ReplayLimiterTest`.
