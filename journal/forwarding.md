# Forwarding by machine, and fewer socket polls

## Problem

The peak load takes about 0.5 cores on 3 processes, and took 12.4 on 400. The aim was 3. The earlier 9.0 came from a 10-minute run on
another machine; the figures here are from seconds 35 to 45 of the load, on 32 otherwise idle AMD EPYC cores with JDK 17, one run each.

## Where the time went

Messages per second, counted on 109 processes at a quarter of the load, and multiplied by four:

| Traffic | Messages/s |
|---|---|
| Shards, and their results | 36,000 |
| Channel frames, and their acknowledgments | 11,000 |
| Producers' batches, and their statuses | 10,000 |
| Read requests, and their responses | 7,700 |
| Metadata polls, clock, load reports | 2,200 |

A worker's main loop had no hot method. 29% of its time was in the kernel, and the largest item in Java was the stub that dispatches
interface calls, at 5%: the cost of missing the cache. So a pass through the receive path costs about the same for one message as for
ten, and the budget counts wake-ups:

| Threads | Cores | Wake-ups/s | Budget for 3 cores |
|---|---|---|---|
| Workers' main loops | 6.2 | 23,400 | 1.0: four wake-ups per tick, of 150 us |
| Truck tasks, half of it in parsing and job code | 2.9 | 4,700 | 1.2: two wake-ups per tick, and 500 ns per event |
| Ledger tasks | 0.6 | 2,600 | 0.2 |
| Servers' main loops and journals | 1.4 | 5,300 | 0.4 |
| Compilers and collectors | 1.1 | 1,500 | 0.2 |

## Forwarding

A worker sends its small shards, channel frames and delayed acknowledgments to the server of its machine, in one request per pass. Every
5 ms the server sends each target one frame. Shard results return the same way, and the server holds a worker's results until it has all of
them, for at most 15 ms.

- **One hop, not two.** Passing through the receiver's server as well would combine more frames, but a sender could not tell which server had
  stopped. With one hop, each worker depends only on its own server, and decides alone to bypass it.
- **The fallback needs no failover.** The server returns a receipt, which says only that it runs. Without one for 250 ms, the worker repeats its
  recent frames directly. Retransmissions and probes are always direct, so a server that cannot reach a target does not stop progress.
- **Superseded processes.** A forwarded frame bypasses the handshake between its two ends. It therefore names its origin's start identifier, which
  both the server and the target look up in their metadata. Task epochs are checked as before.
- **One dependency on the handshake was missed.** A worker attributed a server's journal position to the start that it had last shaken hands with. After
  a restart, forwarded results made the disk look old, and workers halted in 21 of 351 simulations with many workers. A position now names its start (c5f9b5d).
- **Producers stay direct.** Their batches have 30 to 40 kB, so a server would copy 140 MB/s and save a worker no pass.

**Forwarding alone gained nothing.** The expectation was a saving in proportion to the socket calls. On 109 processes, the workers' main loops took
1.81 cores with it and 1.69 without, and the servers' 0.83 and 0.60. Results and acknowledgments still arrived throughout the tick, so the wake-ups stayed at 12 per tick.

## Fewer passes

- A worker polls its sockets whenever a timer fires, and at once while a commit waits for its quorum. Before, a batch could be in the socket
  and still miss its tick. The poll interval thereby left the path of a record, and could grow.
- Delayed acknowledgments, the clock exchange and the self-check fall on the same whole seconds as the metadata poll.
- The JDK generates a record's `equals` and `hashCode` from method handles, which C1 does not inline. They were 6% of a worker's main loop in a
  profile. The four types that caused this now declare them.

| Version | Cores | In workers' main loops | Their wake-ups/s | `billing` p50 / p99, ms |
|---|---|---|---|---|
| e1f08cb, which polls every 30 ms | 12.4 | 6.2 | 23,400 | 397 / 557 |
| Forwarding and the three changes above | 10.4 | 4.1 | 19,300 | 337 / 505 |
| **Also polls every 90 ms** | 9.0 | 3.4 | 13,300 | 366 / 517 |
| The same without forwarding | 10.2 | 4.6 | 17,300 | 364 / 513 |
| Polls every 125 ms, but at once after any request\* | 9.6 | 3.9 | 14,700 | 337 / 540 |

\* Seconds 35 to 55, on a busier host.

So forwarding gains 1.2 cores once polls are rare, and the longer interval 0.7 in the main loops. The three changes were not separated.

Reading at once after any request was a wrong guess. The metadata poll is a request, and a trace of system calls showed a worker handling every metadata commit in
a pass of its own. Now only restores, handshakes, direct channel frames, full producer windows and transfers of 256 KiB ask for prompt reads.

## JVM options that were not kept

Both ran on e1f08cb, whose start and deploy took 35 s, and whose longest latency after a cold start was 11.2 s.

| Workers' options | Cores | Start and deploy | Longest latency |
|---|---|---|---|
| Twice C1's inlining limit, and a young generation of 12 MiB | 11.6 | 47 s | 14.4 s |
| Compile thresholds at 0.5 instead of 0.1 | 12.1 | 30 s | 11.2 s |

## What limits it now

- **The truck tasks alone take 2.8 cores**, in every variant of the messaging. That is 1,900 ns per event, in C1 code that starts each batch of 1,250 events with
  cold caches. Three cores are therefore out of reach with one JVM for each task, whatever the transport does. C2 in 391 workers was not tried, because the machine is
  already saturated by C1 after a start.
- **The cold start is compilation and class loading.** In a profile of 40 workers, each used 4.5 CPU-seconds in its first 20 s: 2.1 in C1, 0.6 loading classes, and 0.4 linking
  lambdas. Forwarding avoids the connections between workers, but the longest latency only fell from 11.2 to 9.7 s. A synthetic warm-up before a deploy returns
  would move that time out of the load without shortening it, and could not run the job's own code; it was not built.

A model of 109 processes on 8 cores was of little use for timing: nine servers' fixed costs saturated it, and two such machines differed by a factor of 1.5.

## Against the release

The baseline above, e1f08cb, had itself become much slower than the release, which was noticed only when the two were finally run on one machine.
Which of the changes between them cost that is not known. Seconds 45 to 60, one run each:

| Version | Cores | `billing` p99 | Longest latency of the cold start | Cores in `storm-shuffle` |
|---|---|---|---|---|
| 1b45a35 | 8.2 | 554 ms | 7.5 s | |
| 4d7de96 | 10.0 | 574 ms | 11.9 s | 21.6\* |
| The same, with short slices below 2,000 records a second instead of 10,000 | 9.1\* | 516 ms | 13.9 s | 15.7 |

\* On a busier host. The last row is from another machine of the same type.

Each task here gets about 5,000 records a second, and so runs [slices of seven records](timers.md). The lower threshold was not adopted, because it fails
`codeThatTurnsSlowReturnsWithinASecond`. A slice that could end early when job code turns slow would serve both.

When a paused server resumed, other keys waited up to 4.8 s. The likely cause is that 400 logs widen their segments and audit them at once, and each
publication wakes every node. That was not confirmed, nor compared with the release or with forwarding off.
