# The limit of three servers, and the cost of robustness

The aim was 232 ns an event, 12 times the efficiency of Kafka with Flink on the machine where version 0.1.0 took 343 ns. It was missed, and the default
job became slower. [Performance](../docs/performance.md) has the result, and [plain-jobs.md](plain-jobs.md) each change to the chain.

## Against version 0.1.0

In ns per event, on AMD EPYC virtual machines with JDK 17. All runs were exact.

| Run | `1b45a35` | Later commit |
|---|---|---|
| Side by side on 8 cores, `551301d6` | 427, 452, 392 | 471, 486, 448 |
| The same after 300 s of warm-up, `90bbd99f` | 416, 377, 385 | 457, 428, 426 |
| Among six clusters on 32 cores, `833a0063` | 389, 386, 403 | 420, 440, 438 |
| Their `billing` p99, ms | 322, 323, 326 | 330, 331, 329 |
| Shuffled twice, in turn on 8 cores, `90bbd99f` | 1,111, 987, 1,116 | 1,317, 1,174, 1,209 |
| With the archive, likewise | 609 | 692 |

So the loss of 8 to 14% was not won back. On 32 cores it was about 16 ns in the truck tasks, 18 in the JIT compiler, 6 in the main loop, 3 in the ledger
tasks and 2 in the heap watchdog and the disk check. After five minutes the compiler's part is 7 ns.

The chain benchmark shows no difference between the versions (0.96 to 1.04). In profiles of the nodes, prefetching rows rose from 53 to 70 ns and
writing state from 28 to 33. The likely cause is that the example's rarely used tariff now lies in its row, which grew from 22 to 26 words. A second array
for such values was not built.

## A budget for each line

The present figures are from the runs against Flink; a profile divides the truck tasks. The limits are from [keyed-state.md](keyed-state.md#the-limit),
[main-loop.md](main-loop.md) and [efficiency.md](efficiency.md), on other hosts.

| Line | Now | Budget for 232 | Lowest measured |
|---|---|---|---|
| Chain: framing 20, parsing 46, creating events 27, keys and rows 60, join and window 34 | 187 | 145 | 158 alone on a core; 90 as one hand-written loop without output |
| Checkpoints and scheduling in the truck tasks | 38 | 20 | 17 for the differences |
| Main loop | 66 | 45 | 31 that grows with bytes |
| Journals | 13 | 10 | 10 |
| JIT compiler | 27 | 4 | 4 after three minutes |
| Ledger tasks and collector | 9 | 8 | 8 |
| All | 340 | 232 | 228, or 160 with the hand-written loop |

With typed records, the aim thus needs messages and wake-ups to cost nothing. Only a compiler that merges a job's stages and removes its records
seemed to leave room, but [its prototype gained nothing](compiled-chains.md).

| Variant | Where its additional time goes |
|---|---|
| TLS, 60 ns | All in the main loop. In a profile on a faster host, where it was 40 ns, the cipher took 14 and BoringSSL's copies 6. Those two alone are 6% |
| Archive, 250 to 290 ns | Main loop 110 to 135, tasks 75 to 90, journal 45. Two thirds are three copies of 43 bytes; see [sink-blocks.md](sink-blocks.md) |
| Shuffled twice, 770 to 1,000 ns | Main loops and journals take 450 to 570 ns in all, where the aim was 556 for everything. It needs [fewer logged copies](channel-cost.md), which was not tried |

## JVM options

One pair of clusters each, side by side. None was kept.

| Option | Default, ns | With it |
|---|---|---|
| `AllocatePrefetchDistance=512`, `AllocateInstancePrefetchLines=2` | 375 | 390 |
| The same and `LoopUnrollLimit=200` | 467 | 490 |
| `TypeProfileLevel=222` | 449 | 447 |
| Early compilation at 0.01 of the thresholds instead of 0.03 | 450 | 459 |

Without its write barriers on the record path, G1 took 369 ns where the serial collector took 363. That change alone took G1's truck tasks from 263 to 255 ns.

Raising the C2 thresholds twentyfold for all but the per-batch code did not help either. In one side-by-side run on a busy host, the default gave
1.42 million events per CPU-second, all invocation thresholds raised 1.23, and `Tier4InvocationThreshold` alone 1.36.

## A second attempt

The loss was not won back. Two pairs of clusters ran side by side on 8-core virtual machines with AVX-512, after 80 s of warm-up, with a profiler
attached for a third of the measured time. The later version had the first change below in the first pair, and the first two in the second.

| ns per event | `1b45a35` | Later version |
|---|---|---|
| All, by `gtflow bench` | 477, 394 | 546, 447 |
| Truck tasks, before the profiler started | 284, 238 | 307, 256 |
| JIT compilers | 18, 11 | 41, 33 |
| Main loop | 76, 69 | 88, 79 |
| Ledger tasks | 6, 6 | 11, 9 |

The main loops wake 560 to 580 times a second instead of 460 to 490. In the first pair's truck tasks, parsing took 69 ns, loading rows 62, the keyed
stages 72 and writing state 29. A profile charged 5 ns to the check of each record on a fused channel.

None of these changes gained more than the noise, and none is kept. Each figure is one pair, side by side.

| Change | Without, ns | With |
|---|---|---|
| Rows are prefetched in a loop without branches | Not timed alone | Prefetching took 62 and 41 ns, against 49 and 40 in `1b45a35` |
| A checkpoint compares each row once instead of twice | 452, of which 24 for writing state | 439, of which also 24 |
| No early compilation of repair, monitoring and membership code | 457, 416, 415 | 462, 428, 402 |
| `LoopPercentProfileLimit=100`, on the wrong guess that small first batches limit the parser's unrolling | 479 | 496 |
| `MaxInlineLevel=30` | 518 | 527 |
| No on-stack replacement | 528 | 542 |
