# The targets of automatic scaling

[Scaling](../docs/guides/scaling.md) has the rules. [load-placement.md](load-placement.md) and [range-changes.md](range-changes.md) have the earlier runs.

## Results

The fleet job, one run each; rows 1 to 6 had exact output. Rows 1, 2 and 4 to 6 ran on commit 08b086a0, up to three at a time on separate cores of an idle 32-core AMD EPYC. Row 3 ran on four cores of a busy one.

| | Target | Result | What stands in the way |
|---|---|---|---|
| 1 | One split or merge: its keys 1 s, others 0.5 s | **Met.** Of 21 changes, the first took 0.75 s and the rest up to 0.55 s; others 0.47 s | |
| 2 | Doubling at the routine large size: 2 s | **Missed:** 3.3 s, from 6 to 12 partitions | The highest latencies of five-second intervals were 2.0, 2.5, 3.3 and 1.8 s, against 0.6 s before. So it is a backlog that grows for 15 s, and not the pause. The likely cause is that children start with empty caches and copy their runs; not profiled |
| 3 | After 1,000 changes, everything within 10% | **Met for tasks, logs, cursors, the live heap and the pause.** 1,154 changes: the heaps grew from 141 to 151 MB (2 to 14% a node), and the median split took 312 ms at first and 310 ms at the end. Resident memory grew by 13% | The layout grows from 110 to 125 bytes, with the digits of its numbers ([`RangeLeftoverTest`](sealed-logs.md#sizes)). The first heap was measured before any change had loaded its classes |
| 4 | 3 to 6 to 3 servers: within 20% of even after 30 s; no latency over 2 s | **Evenness met:** 16% to 18% each after 24 s. **Latency missed:** 2.7 s at the splits; 0.4 s during the removal | Each new JVM takes 250,000 events/s on uncompiled code. The six servers and the load shared 10 cores; with two cores for each server, an earlier commit had 1.4 s. After the removal the shares were 27%, 40% and 32% |
| 5 | A third of the cores: 90% of the capacity within 30 s, then no move for 5 minutes | **Capacity met:** the five minutes used 91, 95, 92, 92 and 89% of the 7 cores. They acknowledged 2.30 million events/s, and the 9 cores had processed 2.68 million. **Quiet missed:** four rounds of moves and a split until 65 s after the limit, and a split at 288 s | The large servers were 84 to 94% busy, around the 85% below which they may take load. A lower threshold would give up the capacity, and a higher one would move more |
| 6 | A changing hot set and a swing of 4: p99 1 s on 1.3 times the CPU | **Met at a mean of 1.5 million events/s** (peak 2.4 million): p99 394 ms on 1.09 cores, against 404 ms on 1.00 with three fixed partitions. Nothing moved or split | At a peak of 4 million, the last valid run had 1.36 s. A repeat was bound by its generator, for the fixed layout too |
| 7 | Saturation for each machine at 100 servers: 80% of that at 5 | **Missed:** about 40%, as with 9acb93c8 on the same machines. [These runs](#saturation-of-100-servers) ended before their final check | Packets, and not placement: the machines were 85% busy, and their tasks got 11%. All idle time would give under 50% |

The servers of row 5 ran slow code, so that the generator could saturate them. After its load had ended, while the backlog drained, the controller logged one event besides moves and splits, which was not kept.

## Saturation of 100 servers

One-core virtual servers with TLS had one partition of each stage and 6,000 trucks each. 24 load machines with five gateways each offered 100 million events/s to 100 servers, and three offered 7.5 million to five.
The backlog could not drain, so **no run has its final check**; the live check reported no wrong record. The table has the acknowledged million events/s of the last 40 s of the load, on commit 3efe3e4e.

| | 9acb93c8 | Fixed partitions | Automatic partitions |
|---|---|---|---|
| 5 servers, seconds 120 to 160, each figure on its own machines | 2.1, 3.1, 4.1 | 3.4, 3.6, 4.1 | 3.9, 4.0; 2.2 in an earlier run beside the 100 |
| 100 servers, seconds 140 to 180, one run each on the same machines | 24 | 31 | 31 |
| For each machine, against the median at 5 | 39% | 44% | 39% |

The first run gave half of what [version 0.1.0 had once reached](scale-0.1.0.md#saturation) without TLS, which looked like a regression. The release was therefore run on these machines, and is no faster: they lost 16 to 22% to their hypervisor.

With fixed partitions, the mean server among 100 spent 11.5% of its core in tasks, 13.4% in the main loop and 5.2% in the optimizing compiler. 35% went to the tunnel and the kernel, 16% was stolen, and 15% idle.
It made 1,340 socket calls a second for 310,000 events, against 680 for 440,000 among five. Each of the 120 producers talks to every server, so a server gets 270 small batches and sends 390 statuses a second.
Reaching 80% needs fewer, larger batches for each server; no balancer can do it.

## Commands

`SERVER_CORES` and `LOAD_CORES` give `bench/elastic` its cores.

| Row | Command |
|---|---|
| 1 | `gtflow bench --partitions 3 --fault split --fault-target window --fault-interval 2 --fault-duration 1 --warmup 35 --duration 45`, on 8 cores |
| 2 | `gtflow bench --preset routine --warmup 30 --duration 25 --fault double --fault-target window`, on 10 cores |
| 3 | `gtflow bench --rate 200000 --partitions 3 --retention 10 --fault split --fault-target window --fault-interval 0 --fault-duration 0 --warmup 30 --duration 330 --idle-duration 40`, with `jcmd GC.class_histogram` before the changes and 28 s after them |
| 4 | `EVENT_SECONDS=35 bench/elastic grow --warmup 30 --duration 55` |
| 5 | `bench/elastic limit --rate 4000000 --gateways 6 --partitions 9 --auto-partitions --warmup 70 --duration 300 --retention 60`, with three cores for each server, and `-XX:TieredStopAtLevel=1 -XX:C1MaxInlineSize=2 -XX:C1MaxTrivialSize=2` |
| 6 | `bench/elastic steady --rate 2400000 --gateways 8 --swing-factor 4 --hot-trucks 0.0001 --hot-events 0.3 --hot-period-ms 30000 --warmup 40 --duration 80`, without and with `--partitions 3`, on 8 cores |

## Hundreds of changes in a seed

We had assumed that the simulation made hundreds. Of 100 seeds, 80 made no requested change, two made over 100, and none 200.
The fault `CONTINUOUS_RANGE_CHANGES` now keeps ranges changing during all other faults of a run, with backups and upgrades, until there have been 200. Such a run costs about six normal ones, so one seed in 35 has it.

Of its first 57 seeds, 55 passed with 200 changes, one passed with fewer, and one failed. That backup had about 1,400 small logs of replaced ranges, and its restore copied four at a time for over a minute.
`CopyScheduler` now overlaps 32 logs, of which four may exceed 1 MiB. The seed passes with it.

## The repartitioning that pauses

It stays, for [three kinds of change](../docs/guides/reconfiguration.md#repartitioning): a count that fuses or separates stages, forwarded records without hashes, and one task for a stage with waiting dead letters.
Each is reachable with documented commands, and no split or merge can make it. It runs through the migration that upgrades need, so deleting it would remove little code and three features.

## What remains, in order

1. Cold code, which costs row 4 and [the returns after a restart](failover-0.1.0.md#against-020). A new server could start with a small piece, and get its share once that has been compiled.
2. Profile row 2. A child could load its parent's busy keys before the switch.
3. Row 7: fewer packets between many producers and each server. Then relieve a saturated node among many, without the moves that cold code caused on 400 servers.
4. Row 5: require a target's headroom to last longer after each round of moves.
5. Items 3 to 5 of [load-placement.md](load-placement.md#what-remains-in-order).
