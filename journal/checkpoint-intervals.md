# Checkpoint intervals

## Problem

Output waits for the next checkpoint, so the interval is latency. A checkpoint costs its changed keys, and two messages
for each member of its stripe whatever its size. The first version used two fixed intervals: 200 ms for tasks with a
source, and 20 ms for the others, whose input arrives in one burst per source tick. That suits three servers.

It failed in two larger settings. On 25 one-core machines, ledger tasks wrote several 25-wide checkpoints per burst, and
the peak load took 80% of every machine. With hundreds of single-task processes on one machine, each tick costs every
process several wake-ups.

## Measurements

40 processes on a shared 32-core machine, 9 of them servers; 30 truck tasks and 10 ledger tasks at a tenth of the peak
load, which is the load per task of the 400-process graph. One run each. The servers were still compiling, so only the
threads that do the work are listed.

| Source interval | Workers' main loops | Servers' main loops and journals | Disk bytes per event | Billing p99 |
|---|---|---|---|---|
| 200 ms | 1.02 cores, 3,370 wake-ups/s | 0.76 cores | 32 | 349 ms |
| 450 ms | 0.65 cores, 2,300 wake-ups/s | 0.47 cores | 18 | 621 ms |

## Options

| Option | Result |
|---|---|
| One fixed pair for all sizes | Built first. It either misses the small cluster's latency or overloads the large one |
| **Scale with the size of the job and the stripe** | Chosen |
| Each task adapts to its own load or commit time | Not built. Tasks with different intervals drift apart, and ticking together is what lets them share fsyncs, socket writes and their receivers' checkpoints |

Load still changes the schedule at both extremes, with no estimator to tune:

- A task checkpoints early when a quarter of a channel's retention is waiting for release, or when a producer flushes.
- At most four checkpoints are in flight. When the log is slow, ticks are skipped and checkpoints become larger.

## Extension under overload

At saturation, latency is already many seconds, and checkpoints compete with tasks for the core. Doubling an interval keeps the
remaining ticks aligned. The question was the signal.

| Signal | Result |
|---|---|
| The task's or the machine's own load | Not built. The slowest machine sets the rate, and pays for the checkpoints of 63 others that are not overloaded |
| A producer's buffer is full (1cdf20a) | Replaced. 120 producers hold 30 GB, which one slow partition takes minutes to fill |
| **A producer's acknowledged prefix advances, but stays old** | Chosen. All tasks hear it within seconds. A pause, a short replay and the interval itself do not cause it |

At 100 machines, source tasks wrote about 80 checkpoints with output in 155 s instead of about 450. Its gain in throughput was not
isolated from that of other changes; [the runs](thousand-machines.md) give 26 million events/s before and 36 after. At 5 machines
the first version's gain was within the spread between sets of machines: 3.0 to 4.4 against 2.7 and 4.5. With the longest
extension forced on five local servers, `billing` p99 was 3.7 s. Producers' probes then caused over half of the statuses, so a
producer with a backlog probes every 4 s.

## Phase

Ticks are aligned on the wall clock, so that they coincide across processes. They first fell on round times, which is
also when aligned producers send; a batch then just missed its tick. Ticks now follow the round time by two thirds of the
downstream interval in a small cluster, and by 150 ms in the 400-process graph, where one client needs that long to reach 300 nodes.

## Powers of two

The downstream interval was the source interval divided by a tick count, and the source interval that quotient multiplied back. That gave
intervals such as 499,999,997 ns, whose ticks do not fall on the round times at which producers send. Every interval is now the configured one times a
power of two. Three servers get 31 ms downstream instead of 50, since 62 would add latency. The effect was not measured by itself; nine real servers
had a longest latency of 0.43 s at the peak load before the change.
