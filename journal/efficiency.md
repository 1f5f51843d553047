# Cluster efficiency: intervals, wake-ups and the JVM

[main-loop.md](main-loop.md) continues this entry, and revises its decisions on thresholds and sync delay.

Once the operator chain was faster (see [keyed-state.md](keyed-state.md)), nearly half of the cluster's CPU time was
outside it. This entry covers that half. Figures are ns per event at the peak load on 3 servers, from `bench/thread-cpu`.
Hosts differ by up to 1.5 times from minute to minute, so variants ran side by side, one run each, unless stated.

## Checkpoint interval and wake-ups

| Variant | Main loop | Journal | Truck tasks | Journal wake-ups/s | `billing` p50 ms | Decision |
|---|---|---|---|---|---|---|
| 200 ms for source tasks, 20 ms downstream | 113 | 20 | 348 | 332 | 149 | |
| **250 ms and 50 ms** | 104 | 14 | 331 | 248 | 199 | Kept: one ledger checkpoint covers the burst from all senders, and p99 is about 330 ms |
| Wake a task for every batch, while its bytes are cached, not at 1 MiB | 105 | 14 | 356 | 243 | 201 | No: three times the wake-ups |
| Hold all input until the tick, so that each row is loaded once | 101 | 15 | 330 | 281 | 302 | No: the rows did not stay in the cache, and the commit misses the ledger's tick |
| Delay each journal sync by 4 ms to group more | 101 | 10 | 349 | 155 | 206 | No: 4 ns for 27 ms of p99 |
| One ledger partition | 106 | 10 | 360 | 155 | | No: 4 ns |

Producer linger of 50 ms instead of 25, in consecutive runs on an otherwise idle machine, took the main loop from 124 to
105 ns and the clients from 0.50 to 0.45 cores. It raised p99 from 325 to 348 ms, presumably because the larger last batch
missed the tick, so batches now leave 20 ms before it instead of 10.

## The JIT compiler

Messaging and storage methods run 10 to 100 times a second, so they reach the optimizing compiler one after another for
minutes. After 90 s the compiler threads still take 65 to 85 ns per event.

| Variant, at 85 to 100 s | Compilers | Main loop, user time | Million events per CPU-second |
|---|---|---|---|
| Default thresholds | 67 | 74 | 1.73 |
| **Transparent huge pages** (also in the rows below) | 67 | 69 | 1.84 |
| `CompileThresholdScaling=0.02`, to finish during the warm-up | 159 | 50 | 1.57 |
| Compiler directives that leave Netty, storage and control code to C1 | 8 | 80 | 2.07 |
| The directives and a scaling of 0.05 | 103 | 85 | 1.67 |

Lower thresholds were a wrong guess: they only admit the far larger set of methods that run once a second.

The directives look like a gain of 12%, and are not kept. A longer run shows why (cores, side by side, on a busy machine):

| Minute | 1.5 | 3 | 4.5 | 6 |
|---|---|---|---|---|
| Default | 0.69 | 0.69 | 0.65 | 0.50 |
| Directives | 0.67 | 0.70 | 0.70 | 0.55 |

They would improve a two-minute benchmark and cost 8% for the rest of a node's life. `-XX:InlineSmallCode=1000` halves
the compile time (88 to 44 ns) but slows the tasks (250 to 302 ns). Forcing the parser inline on top of that, and
directives that only stop inlining in messaging code, both came within 1% of the default in a run that the machine's other
load kept below the peak rate; they deserve another look on an idle machine.

## The heap

With `archive=true` or `--no-fusion`, retained batches outlive a young collection. A 64 MiB old generation that shrank
after every full collection then cost 220 to 240 ns per event, a third of it in the kernel. Nodes now have larger survivor
spaces, and keep 60% to 90% of the old generation free. That raised the default run's resident memory from 850 to
1,120 MiB. A young generation of 24 MiB, meant to fit the shared cache, raised collection from 7 to 35 ns and gained nothing.

## Result

Timed in turn with the `baseline` tag, three runs each, all changes together gave 1.64 times its efficiency (2.13-2.30
against 1.33-1.41 million events per CPU-second), for 90 ms more p99 latency. The target needed 3.37 million. Even with
6 s between checkpoints the figure is only 2.56 million, so the remaining cost is per record, not per checkpoint.

## A regression that was none

On six cores, `e794258` gave 2.80 million events per CPU-second, where `808fe58` had given 3.29 three hours earlier. So both ran
at the same time, twice each on separate sets of eight cores, and then again with the sets swapped.

| Round | `808fe58` | `e794258` |
|---|---|---|
| First | 3.09, 3.13 | 3.05, 3.27 |
| Two minutes later | 2.71, 2.81 | 2.70, 2.77 |

The machine's speed had changed, not the code's. Only runs made side by side can show a difference of a few percent.
