# The cost outside the tasks

## Problem

At the peak load on 3 servers, 160 of 452 ns per event were outside the tasks: main loop 106, JIT compiler 33, journals 18,
collector 3. The aim was 80. The result is about 110; [Performance](../docs/performance.md) has the present figures.

Unless stated, variants ran side by side on five cores of a busy machine, one run each, with the peak's bytes and messages
but a cheaper generator (`--rate 300000 --padding 370`). Figures are CPU time divided by 1.5 million events/s. Differences
below 3 ns are noise, and were read from profiles instead.

The main loops wake about 480 times a second, for 200 µs each. About 31 ns per event grows with bytes: the kernel's copy and
page frees 16, allocating the frame 4, copying into it 7, its checksum 4. The rest has no hot spot. One batch displaces the
whole L2 cache, so every message runs on cold code, and the amount of code that it touches sets its cost.

## Compiler thresholds

Code that runs 4 times a second needs 20 minutes to reach the optimizing compiler, C2.

| Three side by side | Main loop, user time, at 90 s / 240 s | Compilers at 90 s / 240 s | C2 seconds per node in 7 minutes |
|---|---|---|---|
| Default | 64 / 49 | 49 / 20 | 9 |
| Messaging and storage code left to C1, and compiled early | 87 / 77 | 20 / 6 | 6 |
| All thresholds scaled by 0.03 | 45 / 42 | 43 / 14 | 17 |

Expecting C1's compact code to do as well with cold caches was a wrong guess: it takes nearly twice as long.
[An earlier attempt](efficiency.md) at low thresholds failed because it admitted Raft and other code that runs once a second.

| Two side by side, at 90 s | Main loop, user time | Compilers | Decision |
|---|---|---|---|
| **0.03 for Netty and the packages that run for each batch or checkpoint** | 35 | 14 | Kept. Job code keeps full profiles |
| 0.03 for everything except control, witness and file code | 35 | 14 | No: 75% more C2 compilations |
| The first, and `dontinline` for futures, executors and lambdas (a later pair; the first had 35 and 12) | 37 | 11 | No: 20% less C2 time for 21 more options |

This moves compilation, it does not remove it: a node reaches its final speed in one minute, and spends about 6 more
CPU-seconds in that minute. The compilers take 4 ns at 180 s. Nine nodes and the generator on five cores needed 55 s
instead of 35 to reach the peak rate, and on saturated one-core machines C2 took 15-24% instead of 8-10%. With three nodes
and the generator on six cores, the first failover in a node's life stalled about 0.25 s longer. The options
therefore apply only with two cores beyond one for each node. `Tier3DelayOn=100000` lets hot job code be profiled while
C2's queue is long; with one core for each node, the largest backlog after a cold start fell from 6.5 to 4.6 s.

## Messages, wake-ups and copies

| Change | Gain, ns | Decision |
|---|---|---|
| **Source queue of 32 MiB, and waking a task at 4 MiB** | 5 in the main loop, 5 in tasks | Kept; 70 MiB more resident. Producers needed two progress reports between checkpoints |
| **A delay before each journal sync** of 0.6 ms for each other log, at most 5 ms | 3 servers: 2; 9 servers at the real peak: 29 | Kept; 4 ms of latency with 9 servers |
| **One read buffer for all sockets** | 2.5, the pool's share of a profile | Kept, after a first removal as noise |
| Reads and writes of 1 MiB instead of 256 KiB | -3 | No |
| `SO_RCVLOWAT` set to a frame's missing bytes | 0 | No (a4b41f6, removed by f986ecd) |
| Polling sockets at most every 2 ms | -5 | No: it adds timer wake-ups |
| One inlinable class for scalar fields in `WireFormat` | 1 | No (removed by 0a9debb) |
| Producer linger of 125 ms instead of 50 | 7 | No: p99 rose from 328 to 416 ms |
| Three sends for each checkpoint instead of five, keeping the last two | 1 | No (89dbfd2, removed by 14d1138). p99 was equal, but so were wake-ups: about one for each 256 KiB |
| **One write buffer for all sockets** (d933719) | Not measured here | Kept. With heavy channels the pool freed and zeroed whole chunks, 3.7% of a profile |

Zeroing each frame's array looked like waste. In a microbenchmark of allocating, filling and checksumming 590 kB, a new array
took 9.2 ns per 94 bytes, `allocateUninitializedArray` 8.4, and a ring of 16 recycled arrays 12.3. Zeroing acts as a prefetch, so
recycling, with its risk of overwriting records that are in use, was not built.

A trace of system calls showed that producers' last batches left 3 ms before the tick, not 20 as intended. Those that missed
it set the p99. Moving the tick 12 ms later took `billing` p99 from 350 to 325 ms.

Nine servers had an interval of 254 ms, off the producers' 50 ms grid. It is now 300 ms. The expectation was equal latency for
a sixth fewer checkpoints. Consecutive single runs on five shared cores gave 1.59 and 1.68 million events per CPU-second, but
a p99 of 393 and 436 ms.

The sync delay changed the storage simulation's schedules, and 20,000 seeds no longer caught the deliberate bug
`new_incarnation_accepts_appends`. The scenario now keeps its partition longer, and `LogTest` has the case too.

## Nine servers

The 1.68 million above missed the target of 1.73, but did not repeat. Two versions in turn, on five cores, from 120 to 150 s:

| Three runs each | Million events per CPU-second | Main loops, ns | Journals | Compilers | Truck tasks |
|---|---|---|---|---|---|
| c47d348, whose manual has the 1.68 | 2.23-2.42 | 134-155 | 32-38 | 26-35 | 191-205 |
| 19ea79b | 1.86-2.19 | 145-177 | 36-55 | 40-52 | 211-228 |

So no change closed that gap. The machine's other load moves these figures by a third: three consecutive runs of five servers gave 3.35,
2.78 and 2.49 million while steal rose from 0.004 to 0.08 cores, and the load generator's own CPU time rose by 28%. The later commit is
slower in the compilers and the truck tasks; which of its changes causes that was not isolated.

A main loop's profile with nine servers is flat: waiting and waking 18%, sending 16%, receiving 13%, decoding 9%, copying and
checksums 7%, Reed-Solomon coding 4%. Replacing the positions file each second costs 7 to 9 ns, or 3 with three servers. Overwriting it in place
was not built, because that would change a format on which rollback detection depends for under 1% of the headline figure.

## Saturation

Three servers seemed to stop at 13.5 million events/s on 4.6 of 32 cores. The limit was the benchmark's own process.
Generating and modelling a line takes 1 µs, and its collector, with a 512 MiB young generation full of unacknowledged
batches, kept four threads busy for a fifth to a quarter of the time, with all others stopped. Sixteen generator threads
thus had 11.4 cores. With a 12 GiB young generation and 20 threads, the cluster took 20 million events/s while it caught up,
and then held 16 million at a p99 of 383 ms.
