# Many sink partitions exhausted the heap

**Found by** an independent model tester of request histories.

**Symptom.** A backlog into 128 sink partitions a node ended two of three servers with heaps of 1 GiB.

**Cause.** Each partition could buffer 8 MiB and keep a block buffer and a cache, whatever the heap and the number of partitions.

**Fix.** `SinkMemory` divides a 32nd of the heap among the node's jobs and their writable partitions, with at least 32 KiB for each. Blocks and caches shrink with
the buffer. The fraction is small because a stall holds about five copies of each byte. A share that grows on demand, as channels have, was not used:
idle partitions keep their caches, and would starve the busy ones. The cost is smaller buffers once a node has more partitions than its heap has multiples of 256 MiB.

**Test.** `NodeMemoryTest.stalledSinkPartitionsPauseTheirInputWithinTheBudget`.
