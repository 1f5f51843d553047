# Placing tasks by load and capacity

**Problem.** Placement evened the counts of tasks. A server with a third of the others' cores held the job to 38% of the capacity, since the utilization was that of the whole machine.
From 3 to 4 nodes, six equal ranges left the busiest node as busy as before. [Scaling](../docs/guides/scaling.md) has the rules.

## Decisions

| Decision | Alternative | Why |
|---|---|---|
| A task's load is its thread's CPU time, plus waits for state while it has a backlog | The time that its thread works | On a saturated node every task works all the time. The process's CPU time includes the compilers, which make a new node look full |
| One balancer decides on moves, and names the **surplus** that only a split can move | The policy splits ranges above a node's share at the median, and placement evens what results | Halves give powers of two: 12 equal ranges on 3, 3 and 1 cores reach 86% of the capacity. Cut to size, 3 nodes become 4 with six ranges |
| Each piece is cut to one receiver's deficit | Equal pieces | From 3 to 5 nodes, three equal pieces left a node 36% above its share in the model, and a second round needs another warm-up |
| Three urgencies, from 8% for 4 s to 40% for a minute | One threshold | A low one chases a moving hot set at a pause for each move, and a high one wastes a saturated cluster |
| Counts still place light tasks, and may not make the loads less even | One potential function for both | Idle jobs must be spread before their load comes, and their measured load is noise |
| A new epoch keeps its predecessor's estimate for 10 s, and a child that of its hashes | Use the reports at once | Cold code and the catch-up cost several times the steady load |
| The CPU limit is in the node's registration, and changes are in the metadata | Only in the load reports | A deploy or a new leader's first failover precedes those |
| Light ranges merge only after load or nodes have gone, and if a greedy packing stays even | Merge whatever packs evenly | Under a steady load with 30% noise, the model merged pieces that it had just cut |
| With 64 servers or more, only nodes whose measured tasks use half of them are relieved | 10% busy, as before | On 400 servers, cold code caused about 45 moves of 2 to 3 s each after a mass failure, and 14 onto relays |

## Wrong guesses

- **That a node's utilization tells when more threads are useless.** It dips below 85% whenever the load pauses. In the first run below, tasks that worked 99% of the time, mostly waiting for a core,
  were split until each server had 12. A split now needs work apart from that wait, and collector pauses count as utilization.
- **That a blended estimate is safer than a measured one.** A child's share by hashes was twice its load, and the blend caused a second split in the model.
- **That light tasks may delay a decision.** Three idle tasks moved to the new nodes first, and their warm-up postponed the split to 32 s after the servers' start.
- **That smaller tasks change no health rule.** A node that was last to finish a common backlog no longer had a heavy task, so it was emptied as slow. A node that was saturated now gets 10 s.
- A task that failed on two of three nodes passed between them 445 times in 5 s, because the third had twice its share. That was possible before; the order of the failures had hidden it.

## Measurements

One idle 32-core AMD EPYC, with each cluster on its own cores. All output was exact. Each case ran once unless it has several figures.

| Case and command | Result |
|---|---|
| The peak load: `gtflow bench --warmup 45 --duration 15`, without and with `--partitions 3`, side by side on 7 or 8 cores each | 1.57, 2.03 and 2.17 million events per CPU-second, against 1.59, 2.21 and 2.05. `billing` p99 432, 313 and 311 ms, against 402, 314 and 314. The host delayed the first pair |
| `gtflow bench --partitions 3 --fault split --fault-target window --fault-interval 2 --fault-duration 1`, three runs on 10 cores | The first split: its keys 694, 780 and 856 ms, others 435, 577 and 490 ms. The other 27 changes: 330 to 548 ms, others up to 414 ms |
| `bench/elastic grow`, two cores for each server | Three splits 15 s after the servers' start. The old servers had 18% to 19% of the events, and the new ones 13% to 16% and the ledgers. Latency reached 1.4 s at the splits, and 0.5 s during the removal |
| `bench/elastic limit --rate 6500000 --gateways 12`, from three cores to one. The servers ran with `-XX:TieredStopAtLevel=1`, so that the generator could saturate them | 9 s after the limit, the shares were 44%, 46% and 10%. After 30 s the servers used 6.4 of 7 cores. Splits continued to 26 ranges, which is the first wrong guess above. The host delayed this run, so its throughput means little |
| `gtflow bench --rate 4000000 --gateways 6 --swing-factor 4 --hot-trucks 0.0001 --hot-events 0.3 --hot-period-ms 30000`, 80 s on 10 cores | Automatic: p99 of acknowledgments 1,356 ms on 1.95 cores. Three partitions: 884 ms on 1.62. Six: 551 ms on 1.71 |

Further runs, with exact output, on four cores of a busy machine:

| Case | Result |
|---|---|
| 925 splits and merges in 335 s at 200,000 events/s, with a retention of 10 s | The nodes' resident memory grew from 1,376 to at most 1,494 MiB, with about 231 open files throughout. The median latency of a change's keys was 266 ms in the first 100, and 253 ms in the last |
| `job repartition` from 3 to 6 partitions with a tenth of the routine state (30 million remembered events, 300,000 events/s) | The command took 4.1 s with the start of its JVM. Latency reached 1.0 s |
| Servers with two, one and one cores, and interpreted job code, at a third of their capacity | Two splits within 18 s gave 48%, 22% and 30% of the events, and nothing changed in the remaining 22 s |
| The same cores with slow compiled code, saturated for about 3 minutes; the generator shared the first server's | One split after 14 s, and then no change for 5 minutes. Two more followed when two servers were saturated again and the first was not |

**Not measured:** the limited server and the hot set after the fix of the first wrong guess, five minutes without a move on an idle machine, and the doubling at the large target's routine size.
`LoadBalancingTest` has the five minutes, with modeled loads.

## What remains, in order

[scaling-targets.md](scaling-targets.md) has the later measurements, which replace items 1 and 2.

1. The measurements above. The hot set misses its p99 of 1 s. Its worst latency, 2.7 s, came 6 to 10 s after the rate rose, which suggests a split at the peak; that run did not record the changes.
2. The first split of a process runs cold code, and can delay other keys by over 0.5 s.
3. Nodes of one machine each count all of its cores.
4. Only a node's heaviest task is offered for a split. If that belongs to a fixed stage, another one could be cut.
5. A new leader forgets which tasks have just moved, and the waits for merges.
