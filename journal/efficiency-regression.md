# The efficiency that 9acb93c8 lost

**Problem.** Revision `9acb93c8` gave 14% fewer events per CPU-second than `72fef351`, 258 commits earlier. The per-record code of the two was almost equal, and a bisection with 10% of noise would have needed hours.
Counting each thread's wake-ups found two of the causes in one comparison, since those counts hardly vary between runs.

## Where the time went

Peak load, three servers, on a 32-core AMD EPYC virtual machine with JDK 17. Four clusters ran side by side on eight cores each, measured from second 80 to 102. Medians of three exact runs, from `bench/thread-cpu`.

| ns an event (wake-ups a second) | `72fef351` | `9acb93c8` | Limit, from [efficiency-limit.md](efficiency-limit.md) |
|---|---|---|---|
| Truck tasks | 256 (69) | 264 (69) | 175 |
| Ledger tasks | 6 (41) | 8 (**65**) | 4 |
| Main loops | 77 (518) | 82 (**596**) | 31 |
| Checkpoint journals, with their scrub | 11 (163) | 17 (**350**) | 10 |
| JIT compilers | 25 | 28 | 4 |
| Collector | 4 | 5 | 4 |
| All, by `gtflow bench` | 378 | 416 | 228 |

Each server computes for a fifth of one core and otherwise waits for the next tick, so there is no tail to explain. The loss was 9% here, and 11% when the two versions alternated.
The rows leave out the output journals' scrub, which is the likely reason that the last row grew by more than their sum.

## Causes and changes

| Cause | Change | Its own effect |
|---|---|---|
| A record gets its time when its checkpoint is durable, and a later checkpoint stores it. So a ledger task wrote a second checkpoint after each burst | Such a change waits for the next checkpoint, at most 600 ms. A flush stores it at once (`411f5902`) | Ledger wake-ups fell from 66 to 41 a second and the main loops' from 599 to 515. Those threads and the journals saved 8 to 10 ns, but efficiency rose by only 0, 0.3 and 2.1% in three runs side by side |
| The scrub runs every 20 s instead of daily, bypasses the page cache, read 128 KiB at a time, and visited each batch three times | One ascending pass for the metadata, and requests of up to 1 MiB during a scan (`49208537`). It verifies the same bytes as often | Checkpoint journals woke 192 times a second instead of about 300. On another machine, the output journals' scrub took 2 ns instead of 6. One run each |
| Key samples were taken in each batch | Removed for other reasons (`cae201bd`) | `ChainBenchmark` took 190 and 195 ns, against 201 twice |

**The price of the first change:** a crash within about 1 s of a commit, instead of within a tick, makes its records look younger. That errs toward keeping them.

## Result: not won back

Commit `93b80b2a` has these changes, and also the store on runs, the overlay and the new producer protocol. It alternated three times with the earlier revisions, on the same kind of machine. Each figure is the mean of two
exact clusters, among four that ran at once. The host withheld 3 to 92 CPU-seconds in each run.

    gtflow bench --warmup 70 --duration 20

| Million events per CPU-second | Runs | Median | Truck tasks; JIT compilers, median ns |
|---|---|---|---|
| `72fef351` | 2.34, 2.45, 2.37 | 2.37 | 287; 24 |
| `9acb93c8` | 2.09, 2.15, 2.05 | 2.09 | 301; 40 |
| `93b80b2a` | 2.15, 2.09, 2.37 | 2.15 | 302; 43 |

So it is **no faster than `9acb93c8` beyond the noise, and 9% below `72fef351`**. In one undisturbed run side by side, `72fef351` gave 2.71, `9acb93c8` 2.53, the two changes above 2.58 (`35c6f86d`), and the store on runs
2.38 (`11cb0896`). That store took the truck tasks from 251 to 272 ns. What stands in the way, in order:

1. The compilers' 19 ns above `72fef351`. The cause was not isolated; one node's compilation log showed dozens of methods, mostly of storage, sinks and control. It may be gone after some minutes, so first compare runs with a warm-up of 300 s.
2. The new store's cost for small state. Profiles, scaled to equal parsing time, give 9 ns more in the join and the window, 4 for flushing runs and 2 for admitting a batch.
3. The chain itself; see [efficiency-limit.md](efficiency-limit.md).

## What gained nothing

`ChainBenchmark` on a busy Intel Xeon, chain and checkpoint together, means of eight rounds on rotating cores unless stated.

| Change | ns an event |
|---|---|
| None | 210 |
| Output capacity from an array instead of a map and a set, and a smaller record buffer | 212 |
| `InlineSmallCode=6000` and `FreqInlineSize=500` | 215 |
| Allocation prefetch of 8 lines at a distance of 512 bytes | 206; it was slower [in a cluster](efficiency-limit.md#jvm-options) |
| Steps of 1,024 or 256 records instead of 64 (two runs, chain only) | 191; 200, against 193 |
| `SlotSet.contains` without a branch on the array's length (eight runs each) | 209, against 210. In the runs above its clusters gave 2.12, 1.98 and 2.32 million |

**Wrong guesses.** Confirming ownership for each read was the first suspect, but a cluster with live readers sends almost no such request. Profiles charge up to a tenth of the chain to `PlanJoin.activatePlan`, which
rarely runs; instruction addresses showed no hot spot in the join, only type checks and dependent loads from the operator to its row. Removing those [gained nothing either](compiled-chains.md).

**Compressing sink blocks on another thread** was not built. With `--window-ms 1`, zstd takes 22% of a truck task's thread and 35% of a ledger task's, so one task could become 1.3 to 1.5 times faster. But no CPU time would be
saved, and more partitions already use more cores.
