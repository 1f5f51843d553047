# 400 processes on one machine

## Problem

300 truck tasks and 100 ledger tasks, one per JVM, must hold 1.5 million events/s on 12 cores with a p99 of 1 s. Each
truck task sees only 5,000 events/s, so fixed costs dominate.

## Message budget

Estimated messages per second, with 9-wide stripes and 4 producers:

| Traffic | 200 ms ticks | 500 ms ticks |
|---|---|---|
| Truck checkpoints: 9 shards and 9 replies each | 27,000 | 10,800 |
| Ledger checkpoints, one per source tick | 9,000 | 3,600 |
| Producer batches every 250 ms, and their acknowledgments | 9,600 | 7,200 |
| Shuffle: 6,000 charges/s, nearly one per frame, and delayed acknowledgments | 9,000 | 8,000 |
| Readers of the three busy sinks | 7,000 | 2,800 |
| Total | 62,000 | 32,000 |

At an assumed 200 us per message for both ends, that is 12 cores or 6.5, so the interval had to be 500 ms.

## The estimate was wrong

The first run at 500 ms took 18.6 cores. Two thirds were the workers' main loops: 28,000 wake-ups/s at 450 us each. The
expectation was that the kernel's TCP path would dominate. A profile of workers showed the main loop spending three times
as long in Java code as in the kernel, and no compiled method above 1%. Each process runs for an instant and then yields
its core to a dozen others, each with its own copy of the compiled code, so the likely cause is that every wake-up starts
with cold caches and TLBs. The thing to minimize is wake-ups, and only then messages.

## Changes

JVM options, on three 40-process clusters running side by side at the same load per task. Cores used by the workers:

| Options | Main loop | Truck task | Compiler |
|---|---|---|---|
| Before | 0.51 | 0.31 | 0.14 |
| Transparent huge pages | 0.45 | 0.24 | 0.08 |
| Also compile thresholds at a tenth, more inlining and a 3 MiB young generation | 0.42 | 0.21 | 0.03 |

Huge pages and the lower thresholds were kept, with a 6 MiB young generation. The last row's parts were not separated.

On 400 processes at the peak load, JDK 17, one run each:

| Version | Cores | Wake-ups/s of workers' main loops | `billing` p99 |
|---|---|---|---|
| 500 ms ticks | 18.6 | 28,000 | 7.6 s; still catching up after 90 s (JDK 25: 15.8 cores, 955 ms) |
| JVM options; producers send together, every 250 ms | 11.6 | 25,700 | 944 ms |
| Busy workers poll their sockets every 30 ms | 7.9 | 15,200 | 979 ms, across a kill |
| Base interval raised for small clusters, which made this one 550 ms | 8.5 to 9.8 | | 1,089 to 1,113 ms, across faults |
| 500 ms again, with ticks 150 ms after the producers send | 6.7 | 13,000 | 808 ms |

The last two rows also contain unrelated work on the operator chain and the readers. At 550 ms the ticks were out of
phase with the producers, so a record could wait a whole linger and then a whole interval.

Relaying the shuffle through each machine's server was not built. It would replace about 20,000 connections with 400,
which would shorten the cold start. In steady state it would merge a worker's frames into fewer wake-ups, which polling
does without another hop and without making workers depend on one server.

## Failures that appeared only at this size

**A failover loop.** When a ledger task moves, up to 300 senders connect to its new owner at once. On a saturated machine
a cold JVM needs more than 2 s for those handshakes. Senders reported the link as broken, the controller took that for a
partial partition, and the next owner met the same storm. One task moved seven times in 30 s, and some records waited
39 s. A link to a worker now counts as broken only after four failure timeouts.

**A slow deploy.** The jar's log was placed on a worker, which 400 nodes then dialed while it had a fraction of a core.
Deploys took 19 s. With the log on a server, to which the nodes connect anyway, they take 9 s.

**Both explanations were incomplete.** With a process killed every 5 s, some records still waited 4 to 13 s, although
every task was restored within a second. Netty's epoll transport accepts one connection per poll, and raising its limit
of messages per read changed nothing. At one poll per 30 ms, 300 senders took 9 s to connect and 400 jar requests 12 s.
So the coalescing had caused most of what was blamed on cold JVMs. The loop now polls until no event is left before it
sleeps. The stall after killing 100 workers fell from 13.3 s to 6.6 s. The steady run afterwards took 7.5 cores at a p99
of 947 ms; the extra poll and the machine's other load were not separated.

## The 10-minute restart run

One attempt did not complete: after 195 s latency rose to 65 s while builds ran on all cores, and a status request timed out.
The same command passed with other work confined to 8 cores. That supports CPU starvation as the cause, but does not prove it.

## From 500 ms to 300 ms

At 500 ms the steady p99 was 947 ms, and other keys' p99 across a pause 1.1 s. No interval between 250 and 500 ms worked, because
producers sent on a fixed 250 ms grid. Tasks now report their interval, and a producer with more than 64 receiving nodes sends once
per tick. That also halves its messages. One run each on 400 processes:

| Source tick / ledger tick / phase, ms | Cores | `billing` p99 | Other keys' p99 in the second after a ledger's kill (`storm-shuffle`) |
|---|---|---|---|
| 500 / 125 / 125\* | 10.0 | 1,326 ms | |
| 360 / 120 / 120\* | 9.9 | 810 ms | |
| 300 / 75 / 75\* | 11.2 | 617 ms | |
| 350 / 87 / 100 | 8.8 | 707 ms | 1,080 ms |
| **300 / 75 / 100** | 7.8 | 611 ms | 969 ms |

\* With 8 to 15% of CPU time withheld by the hypervisor. The last two rows also contain unrelated savings in the transport and the sinks.

350 ms was the first choice, and was wrong. The longest latency was always three intervals, so a few batches seem to miss their
tick even without a fault, and during a failover more than 1% do. The interval must leave room for one missed tick. An extra tick for
late batches was not built: it would double the checkpoints exactly when the machine is overloaded.

## Cold start

Under the peak load a cold cluster lags 7 s. On 40 processes, a worker used 2.4 CPU-seconds until 10 s into the load, 1.1 of them in
the C1 compiler. Nothing below shortened the lag enough to keep. One run each.

| Attempt | Result |
|---|---|
| A class-data archive from a training run | Start and deploy 27% shorter, but the lag only fell from 8.8 to 6.9 s. Not worth a training run for each build and JDK |
| Workers at `nice 10`, so that servers get more CPU (c390cfe, removed by c0ddaf8) | The servers' compilers starved the workers: 45 s of lag and 43 false failovers instead of 3 |
| All 400 nodes at `nice 8`, below the load generator | 7.2 s; no change |
| Compile thresholds at 0.4 instead of 0.1, on 400 | 6.4 s, and 4% more CPU afterwards |
| Less C1 inlining | 30% less compiler time and 6.8 s instead of 8.7, but 18% more worker CPU afterwards |

Two related problems were reduced:

- **False failovers.** Four cold starts of the peak load replaced 14, 0, 0 and 39 healthy workers. A starved worker looks like a paused
  one, but it has neighbours that miss heartbeats and then answer probes. While there are three of those, the controller gives a
  silent worker up to three more timeouts. No later cold start of 400 processes had a false failover. One of 20 processes with 120 tasks on 3 shared cores still had 9.
- **100 JVMs starting at once** stalled all keys for 13 s. The launcher now starts one worker per six cores at a time into a running
  cluster. The longest latency fell to 2.3 s, and to 1.2 s with 300 ms ticks and prepared moves. The start takes 35 s.

### A second attempt

A profile of all workers in the first 12 s of the load (5ae693d) put 53% of their CPU time in the C1 compiler, 27% in the main loop and
18% in tasks. Handshakes were 2%. Each JVM compiles the same code again, and JDK 17 cannot share it.

| Attempt | Result |
|---|---|
| `Tier3LoadFeedback=1`, to compile less while the queue is long | 6.7 s of lag instead of 3.7 (36 processes on 3 cores, one run each; another run without any option had 7.7 s) |
| Compiler threads at `nice 7` | 7.1 s |
| Default thresholds, except for loops | 3.3 s, but 1.5 cores instead of 0.9 in the next seconds |
| **`SinkReader` takes the batches of all ready partitions at once** (63e85eb), instead of two thread switches for each | On 30 processes, p99 of `segments` in the first 10 s fell from 4.4, 4.6 and 4.3 s to 2.8, 4.0 and 3.5 s (alternating). No gain for `billing`, nor in the longest latency on 400 processes (9.5 and 9.6 s, with steal time) |

## Killing 100 workers

In the 8 s after the kill, the workers used twice as much CPU as before it. A third of that was the compiler, up from 4%: the survivors run
the failure paths for the first time. In the main loops, applying metadata, closing connections and running listeners took 3 to 4% each.

The logs showed avoidable work. Failovers prefer nodes that already run the same stage, but a second later the rebalancer began to
move 26 tasks every 2 s to nodes that had never run theirs. It now waits 20 ms for each worker, up to 10 s (13be101). The longest latency was 6.4 s before, with
the profiler attached, and 4.1 s after. The cost is that failures in quick succession postpone rebalancing for as long as they last.

## Full backlogs on real processes

The charges of the peak load would take days to fill a sender's buffer. Unfused, stages with the same key are connected almost
one to one, because partitions are hash ranges. So the only form of the fleet job in which 300 senders fill up is 300 parsers
feeding one `join` task, with 64 MiB heaps for 2 MiB buffers. It passed at the first attempt.

## A storm on a shuffle at the peak rate

The first shuffle case closed a window for each event. That gave three output records per event, and ran at only 100,000 events/s. The job's
`shuffle` parameter instead encodes the truck key differently after parsing, so every parser feeds every `join` task and the output is
unchanged. Its first run found a bug: the runtime ignored the codec of a key of type `Text` (fixed in ba0cd5a).

| Variant, one run each | Other keys' p99 in the pause; after each kill | Cores |
|---|---|---|
| 72b7093, with 4 cores of steal time | After the kills, 3,015 and 2,995 ms | 15.1 |
| **19ea79b** | 683; 1,076, 1,087 ms | 11.6 |
| Ticks of 250 ms instead of 300 | 667; 960, 807 ms | 12.1 |
| Sockets polled every 10 ms instead of 30 | 661; 1,218, 905 ms | 13.6 |

The excess after a kill is about one tick, and shorter ticks met the target on that machine.

Keeping other keys flowing past a full buffer was considered and not built. A producer's records for one partition are acknowledged in
order, so a sender cannot skip the keys of one receiver; it has to store their records. A limit per receiver would stop the input
sooner than the shared limit does. Spilling to disk would only raise the bound, and the backlog is also part of every snapshot. The fullest sender
gained 47 KiB/s, so even its 4 MiB buffer outlasts the 30 s within which progress must resume.

## The second after a kill

On another machine (family 26), 300 ms ticks gave other keys 1,277 and 1,179 ms. The guess was that producers' batches miss their tick, and
that a tick should wait for them. A trace of every batch, tick and commit in all 400 processes showed mostly something else:

| With other load on the machine, one run | Before a kill | At each kill |
|---|---|---|
| Median commit of a source task, in the worst tick | 55-60 ms | 170-200 ms |
| Cores in workers' main loops, over half a second | 5.3 | 8.6-9.8 |
| Cores in workers' compilers | 0.1 | 5.7-6.0 |
| Worker threads waiting for a core | About 20 | 150-200 |

Each worker spends about 7 ms compiling and 6 ms more in its main loop, all at the same instant. The benchmark's status requests,
up to five a second to every node, are part of that and were not separated. Every commit needs the nine servers, which then wait for a core too.

| Variant | Other keys' p99 between the kills; after them, ms | Cores |
|---|---|---|
| 300 ms ticks, one run | 1,277; 1,179 | 15.1 |
| **250 ms ticks** (ddaff0f), three runs | 1,010, 983, 1,014; 933, 916, 944 | 13.4-14.3 |
| Also workers' compiler threads at `nice 10`, alternating with those | 962, 1,222, 1,188; 878, 950, 784 | 13.8-15.2 |

The first row had more steal time than the second, 0.8 cores against 0.1 to 0.7, so its CPU figure is no saving of the shorter ticks. Narrow stripes now keep the
configured interval, and every other case was run with it: the steady p99 fell from 604 to 552 ms. The lower priority gained nothing, and the
waiting tick was not built.

## Measuring on a virtual machine

The first run on a new machine saw 40% steal time and lagged 25 s, probably because its memory was touched for the first time; later
runs touched all memory first. Steal time also came and went by itself. The same steady case gave a p99 of 4.0 s with 22% of it,
and 611 ms with none.

## CPU use after the load

One 10-minute run used 5.3 cores in the 20 s after its load, and took 100 s longer than expected. In its last minute, CPU use and steal
time had both risen. Three other runs gave 0.19 to 0.34 cores. Its logs were not kept, so the benchmark now names the busiest threads and nodes.

To reproduce it, a preloaded library delayed `fdatasync`. Long random delays left 0.05 cores on 30 processes. What worked was a stall of the shared disk:
0.9 s in every 4 s, reaching the servers up to 150 ms apart, for the last 25 s of the load. Each log then

1. replaces the members that had not confirmed, even if it is idle and another log of its node saw the delay;
2. takes them back when their exclusions end, up to 24 s later;
3. re-encodes its narrow segments after another 15 s, to save space.

Each step is a metadata commit that all 400 nodes apply. Now an idle log does neither 1 nor 2, and checkpoint logs skip 3, since
the next snapshot frees that space (72b7093). Repairs that restore fault tolerance are unchanged.

| 400 processes with those stalls, one run each | Cores after the load | In main loops | `billing` p99 during the stalls | Steal, cores |
|---|---|---|---|---|
| 65620a1 | 1.35 | 1.01 | 1.7 s | 2.1 |
| 72b7093 | 0.22 | 0.18 | 2.0 s | 5.2 |

This reproduces a miss, but not the full 5.3 cores. The runs lasted a minute, and a 10-minute run also has output logs for its sinks. That the
original run had this cause remains an inference.

## All cases at e794258

One run each, before [forwarding](forwarding.md). Every output was exact.

| Case | Result |
|---|---|
| `steady`, 10 minutes | 9.0 cores; p50 368 ms, p99 552 ms; 0.20 cores after the load |
| `unfused` | 15.6 cores; p99 886 ms |
| `storm` | Output resumed 0.8 and 1.0 s after the kills; other keys' p99 at most 804 ms |
| `storm-shuffle`, three runs | 237 MiB of backlog; resumed in 1.0 to 1.4 s; other keys' p99 672-680 ms in the pause, and 983-1,014 ms between the kills |
| `storm-full` | 595 MiB of backlog; resumed in 1.0 and 2.6 s |
| `pause`; `pause-no-failover` | Its keys waited 2.5 s; 10.4 s. Other keys' p99 was 555 ms |
| `zombie` | The receiver rejected two frames, and no record passed the epoch check |
| `restarts`, 119 of them | Longest latency 1.1 s; p99 562 ms on 10.8 cores |
| `kill-100` | Longest latency 4.5 s, and 4.0 s for other keys |
