# The path of a record, instruction by instruction

**Problem.** The fleet job's efficiency had fallen in three revisions in a row, to about 490 ns an event where the aim is 210. A [compiled chain](compiled-chains.md) had gained nothing, although a hand-merged loop takes half the time.
**The aim is still missed.** The chain became 14% faster, but the cluster was still slower than `72fef351` when they were last compared.

**Method.** `ChainBenchmark` ran in one JVM for each variant and core, and the JVMs took turns on four cores of a busy Intel Xeon with AVX-512. A figure is the mean of four median ratios, for chain and checkpoint together; its noise is about 2%.
Clusters ran five or six at once on a 32-core AMD EPYC (Zen 3, AVX2), three times, with `--warmup 70 --duration 20` and `bench/thread-cpu`. JDK 17 throughout.

## Where the time goes

Three servers at the peak load on four cores of the Xeon, which they shared with the generator. One profile each, from second 88 to 100; the host's speed varies by 10% between runs. A server computes for a quarter of a core and otherwise waits for the next tick, so there is no tail.

| ns an event | `99affc4f`, two runs | After | Hand-merged loop and [limits](efficiency-limit.md) | Bound by |
|---|---|---|---|---|
| Checking and framing a batch | 33, 30 | 27 | 90 in all | Memory: another core wrote it |
| Parsing columns | 76, 82 | 64 | | Instructions, half of them scalar loads |
| The parse stage and its three objects | 49, 43 | 43 | | Instructions |
| Hashing keys and loading rows | 60, 61 | 52 | | Memory: 3.6 cache lines for each row |
| Join, window and output | 40, 52 | 48 | | Instructions and dependent loads |
| Row deltas | 19, 19 | 20 | 17 | Memory: 400 bytes for each row and tick |
| Flushes, sinks, steps and scheduling | 36, 30 | 35 | | Cold code |
| Main loops: receiving, allocating and checksumming frames | 36, 30 | 43 | 31 | Memory |
| Main loops: wake-ups, sends, messages and timers | 58, 53 | 48 | 0 | Cold code |
| Journals, with their scrub | 20, 22 | 21 | 10 | |
| Ledger tasks, collector and other threads | 29, 24 | 29 | 8 | |
| JIT compilers | 60, 88 | 37 | 4 | |
| All | 515, 535 | 466 | 160 | |

The first run lacked early compilation, and the second wrote a compilation log. The last one preceded the change of compiler options below.

**Why the tasks take about 310 ns here and the chain 195 alone.** The benchmark omits the check of each batch (20 ns), and most of the sinks, flushes and scheduling (35); row deltas are its second figure (20). The remaining 40 ns are spread over
rows, parsing and stages, which start with cold caches after each wait. Wake-ups themselves take under 2 ns in the tasks.

**What the hand-merged loop saves.** By the disassembly, a record took about 1,300 instructions, at two to three a cycle, with no hot spot. Roughly half of them create and pass on four objects, and find the row again in each stage; the loop has none of those.
Dispatch is under a tenth, which is why constants gained nothing. The objects are allocated by the job's own bytecode and escape on its rare paths, so only a compiler with partial escape analysis could remove them.

## Each change

| Change | Time after, against before | Kept |
|---|---|---|
| **A field's common suffix is parsed without masks**, and the word before it is loaded in the same pass: about 11 passes over the input instead of 19 | 0.91. One run with `UseAVX=2` showed no gain, although a profile did | Yes |
| **The loop over lines is compiled with its operator; a batch's rows are loaded without branches, and checked in one loop** | 0.955 | Yes |
| **`BlockLayoutMinDiamondPercentage=2`.** `Math.max` has one profile for the whole JVM, so a job's unpredictable maximum had a branch | 0.95, 0.96, 0.95; on the EPYC, 4 to 6 ns of the tasks | Yes |
| **Lengths are walked in blocks of 8 KiB**, within the first-level cache | The check of a batch: 12.2 ns instead of 15.7 | Yes. Blocks of 1 KiB gained nothing |
| **One bit tells that a list state is empty**, instead of 14 dependent loads | Not timed alone; the test took 10 ns in a profile | Yes |
| Slices of 96 KiB that are parsed from their first line; a record writer class for each codec | 1.00 | Yes: on the EPYC, 24 KiB cost 20 ns more than 64. The writer was not timed in an unfused job |
| Together | Fleet 0.86, with the first four; plain fleet 0.97, with five; Q1 0.98, Q2 1.00 and Q19 1.02, with all | |
| Steps of 128, 256 or 512 records instead of 64 | 1.00, 1.02; on the EPYC, 0.98 and 1.02 for 128 and 512 | No. So the [bound on slow code](bug-slow-code-delays-checkpoints.md) was a wrong guess for the regression |
| Slices of 1,536 or 2,048 lines; other allocation prefetching; a young generation of 4 MiB | 0.99 to 1.02 on the EPYC | No |
| No test for [stage sampling](bottlenecks.md) on a fused hop | 0.98 | No: without a test after the call, a stage's work after `emit` would be charged to the next stage |
| Loading the state of the next 32 due timers | Q20 0.94, Q11 1.00, Q5 1.03 | No |
| Frames in arrays that are not zeroed | 19.6 against 20.4 ns for 94 bytes | No |

The Nexmark queries read JSON and spend their time in lists, maps and timers, so they gain nothing and lose nothing.

## The compilers

In the second minute, three servers still compile about 20 methods a second. Early compilation admitted code that runs once a second, such as the repair policy, at up to 0.5 s a method. Branches that are first taken after a minute, such as
that of a journal's first compaction, discard large units. Each cell is the compilers' ns an event in three runs, beside the default's.

| Options | With them | Default | Cost elsewhere | Kept |
|---|---|---|---|---|
| Default thresholds for rare classes | 30, 36, 30; 79, 36, 45 | 60, 39, 30; 48, 75, 70 | None | Yes |
| `InlineSmallCode=1000` | 40, 28, 27 | 60, 39, 30 | Chain 1.01 | No |
| Both | 42, 43, 41 | 48, 75, 70 | Main loops and tasks 1% | |
| **Both with 1500, and no inlining of callees with late branches**, on an overloaded host | 102, 49, 53 | 185, 139, 110 | Plain fleet chain 1.04, Q1 0.93 | Yes, only with early compilation |
| No inlining within storage, task and control code | 26, 35, 29 | 60, 39, 30 | Main loops 5 ns | No |
| `InlineFrequencyCount=500`, with the first row | 35, 40, 38 | 43, 46, 68 | Main loops 7 ns, for good | No |
| The same with 2000 | 43, 35, 34 | 43, 46, 68 | Main loops 8 ns | No. It about halves the compilers' total, so try it on nodes with one core |
| C2 thresholds five times higher, except for early code | 40, 46, 46 | 60, 39, 30 | | No |
| No uncommon traps | | | Chain 1.25 | No |

## Result

Three revisions ran side by side on the EPYC, on ten cores each, three times. All runs were exact; the host withheld 252, 61 and 26 CPU-seconds. **The cluster equals `9acb93c8` within the noise, and is 9% below `72fef351`.**

| ns an event | All | Truck tasks | Main loops | Compilers | Journals |
|---|---|---|---|---|---|
| `72fef351` | 464, 401, 395 | 309, 272, 267 | 86, 80, 77 | 33, 21, 23 | 17, 13, 12 |
| `9acb93c8` | 488, 449, 447 | 302, 283, 277 | 92, 86, 86 | 41, 37, 42 | 33, 26, 25 |
| `b22aec5a` | 485, 436, 443 | 288, 267, 265 | 94, 88, 87 | 54, 35, 34 | 20, 18, 20 |

Alone on that machine, `41eeaed5` then alternated with `9acb93c8`: 2.53, 2.38 and 2.29 million events per CPU-second against 2.37, 2.42 and 2.58. Its producers and readers took 0.32 to 0.35 cores instead of 0.30 to 0.31.

Earlier, the revision after `fb4df7f6` with all changes alternated with `9acb93c8` on four cores of the Xeon, shared with the generator, with the options of a machine with spare cores. Other work kept that host's load between 25 and 77. All runs were exact.

| Million events per CPU-second | Runs | Median | Truck tasks; compilers, ns |
|---|---|---|---|
| `9acb93c8` | 2.01, 2.14, 1.92 | 2.01 | 319, 289, 343; 49, 60, 43 |
| With the changes | 2.19, 1.96, 2.51 | 2.19 | 290, 322, 251; 33, 52, 34 |

The median is 9% higher, but the ranges overlap, so **this does not establish a gain**.

On the EPYC, before the last change of the chain and of the options, five clusters at once gave 466, 486 and 518 ns, against 434, 449 and 466 for `72fef351`. The truck tasks took 4 to 9 ns less than that revision's, where they had taken 11 to 28 more.
The compilers took 17 to 39 ns more, the main loops 5 to 8, the journals 3 to 6, and the other threads 5 to 11. A later comparison of all three revisions is void: the host withheld 70 to 1,190 CPU-seconds in each run, and every p99 was above 1 s.

## The other cases

None was improved beyond the changes above. Their profiles are as flat.

| Case | What stands in the way |
|---|---|
| The plain fleet job, whose chain takes 1.8 to 2 times as much | Converting records to and from two rows takes 24%, loading those rows 13%, creating and checking strings 8% |
| Unfused | Codecs and routing take 20%, and copies and checksums of the 92 logged bytes about as much; see [copies.md](copies.md) |
| `--latency 5ms` at 1,000 events/s: 1.3 cores without the compilers, p50 4 ms | 15,000 wake-ups a second. Syncs alone take 0.25 of the 0.3 cores, and sends and thread switches half of the main loops' 0.5 |
| `--latency 20ms` | Waiting 60 or 100% of a window for other senders, instead of 25%, saved 4 and 5% of the CPU time. Copying rows at their selection, as large tables do, gave 1.03 for the chain and no gain in a cluster. Each is one run on an overloaded host; neither was kept |

## What remains, in order

1. Repeat the comparison with a warm-up of 300 s, which also shows what `InlineSmallCode` costs for good, and with Kafka and Flink.
2. A flush every 16 checkpoints costs about 16 ns, with its full key updates and their bytes. Twice the interval would save half, and double what a takeover replays. Time both sides.
3. A native parser with prefetch instructions could save an estimated 60 ns. It needs a C compiler in the build and a second parser, and was not built.
4. Under a latency target, let a task wait for exactly the senders of its last round. Ledger tasks seem to commit twice in each.
