# A latency target for each job

**Problem.** No setting gave a `billing` p99 under 120 ms at the peak load. `checkpoint.interval.ms` applies to all jobs, the producers' linger ignored it, and a journal waited up to 5 ms.

## Design

| Option | Assessment |
|---|---|
| Shorten the tick | Acknowledgments, probes and stall margins derive from the interval, so all would become more frequent. An idle task would still wait for its tick |
| Commit whenever input has arrived and the last commit is durable | Not built. With many producers, each task would commit continuously at any target, and no two would share a sync |
| **Early ticks beside the regular ones, at most one in each window** | Chosen. The first input of a window commits almost at once, so clock skew costs CPU time but no latency. Continuous input commits at the windows' aligned ends. Overload extends windows by the existing rule |

The target is part of the job's definition. Producers get it with their routes, and servers look it up for each shard, so no message of the log changed. [The manual](../docs/guides/latency.md) has the shares.

## Where the time goes

Three servers on 11 cores of an idle AMD EPYC virtual machine, shared with the clients; JDK 17; one run each. About 1,000 marker events a second each cause a billing line, which passes two tasks and two commits.
The segments' event counts added up in every run.

| | 20 ms at the peak load, seconds 45 to 55 | 5 ms at 1,000 events/s, seconds 30 to 40 | No target, at the peak load |
|---|---|---|---|
| `billing` p50; p99 | 10.4; **17.4 ms** | 2.9; **9.2 ms** | 184; 307 ms |
| Cores; the aim | **1.78**; 1.5 | **1.73**; 0.3 | 0.6 |
| Of those, truck tasks; ledger tasks | 0.75; 0.10 | 0.16; 0.12 | 0.40; 0.01 |
| Main loops; journals; JIT compilers | 0.66; 0.21; 0.05 | 0.84; 0.45; 0.13 | 0.12; 0.03; 0.04 |
| Checkpoints; syncs, a second | 1,080; 1,490 | 1,470; 3,590 | |

The last column is from [efficiency-regression.md](efficiency-regression.md) and the manual. The limit of the latency is two syncs and four messages, about 1 ms. On the development machine, a sync took 0.22 ms at the median and 2.7 ms at the 99th percentile.

**What stands in the way.** A commit on three servers costs 0.8 to 1.1 ms of CPU time outside its records, spread over about twenty wake-ups, by reading the code; in a profile, switching threads alone took 28% of the main loops. 0.3 cores thus pay for 300 commits a second.
A 5 ms target needs a send every 2 ms, and each send about three commits. Meeting it needs fewer threads in a commit: a task that runs on the main loop while it is light, and syncs through io_uring. Neither was tried.
At the peak load, the truck tasks also write each event's row where a 250 ms tick combines six: 212 of their 616 ns in a profile.

## Each choice's own effect

Four clusters ran at once on an overloaded host, so only the medians and counts compare.

| 20 ms: linger; first input's wait; journal's wait | p50, ms | Checkpoints; syncs, relative | CPU time, relative |
|---|---|---|---|
| **8; 0.75; 0.3 ms** | 13.8 | 1; 1 | 1 |
| 10; 1; 0.5 | 16.3 | 0.89; 0.85 | 0.89 |
| 10; 0; 0 | 14.4 | 1.31; 1.41 | 1.12 |
| 10; 1; 0.5, with windows twice as long | 16.8 | 0.96; 0.94 | 1.06 |

At 5 ms, waits of 0.19 and 0.08 ms raised the median from 3.7 to 4.5 ms, and saved 3 to 5% of the CPU time. Waits below 0.25 ms are therefore omitted.

**Flushes.** Frequent checkpoints repeat their keys, so the log soon reaches twice the state's size. At 600,000 events/s a server's tasks flushed about once a second, and 1.7% of their captures took over 8 ms, warm-up included.
Such a task now flushes every 5 s or 64 MiB. That took disk traffic from 138 to 102 bytes an event. Its effect on p99 was hidden by other users of that disk.

**Wrong guess:** that more cores would help. On all 32 instead of 11, the main loops took 0.8 to 0.9 cores instead of 0.66, and p99 was 24 and 74 ms, on a busier host.
