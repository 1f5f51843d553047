# Starting 400 JVMs on one machine

## Problem

The target is 400 node processes in under 60 s, under 150 MiB for each worker, and under one core in all when idle.
Figures are from a shared 32-core machine with JDK 17, one run each unless stated.

## Start time and memory

Clusters of more than nine nodes give workers the serial collector, a small initial heap, the C1 compiler only and two
malloc arenas. The launcher's entry point skips the command parser, and Jackson, the Prometheus writer and the HTTP
codec load on first use.

| Nodes | Until all were ready | CPU per worker | Idle worker, resident / proportional |
|---|---|---|---|
| 3 | 1.8 s | | |
| 30 | 3.1 s | 1.1 s | 67 / 47 MiB |
| 400 | 24 s | 1.5 s | 68 / 48 MiB |

Readiness is a file that the node creates. Polling `/health` would load the HTTP classes in every worker, and could be
answered by another cluster on the same ports.

**Class-data sharing: expected to be necessary, and was not.** A dynamic archive cut `status --json` from 0.99 s to
0.66 s (three alternating runs), and cost 1.2 s to write. The start target was met without it, and an archive needs a
training run and a writable cache for each JDK and each build, so it was left out. That command's second is spread over
3,300 classes: 0.27 s in the parser, 0.45 s for Netty and the handshake, 0.17 s in Jackson.

## Idle CPU

Per thread of an idle worker, in ms per second, about 20 s after its start:

| Thread | Before | After | Change |
|---|---|---|---|
| Main loop | 1.6 | 1.4 | None. Heartbeats run in cold code |
| C1 compiler | 1.1 | 0.9 | None |
| Monitor deflation and safepoints | 0.43 | 0 | `GuaranteedSafepointInterval=0`, `AsyncDeflationInterval=0` |
| HTTP loop | 0.26 | 0 | The main loop accepts, so this thread starts with the first connection |

The two flags alone took the mean of 20 workers from 2.6 to 2.2 ms per second, side by side.

## Why a server's resident memory grows

In a soak test, one server's resident memory rose from 405 to 431 MiB in an hour, while its live heap stayed at about 31 MiB. To find
the cause, one server was sampled with native memory tracking at the peak load, while a node was paused for 6 s every 14 s.

| MiB | After 20 s | 110 s | 240 s | 335 s |
|---|---|---|---|---|
| Resident | 444 | 450 | 513 | 517 |
| Committed heap | 320 | 320 | 380 | 380 |
| Compiled code | 23.3 | 27.6 | 27.9 | 28.0 |
| Metaspace | 16.8 | 17.9 | 18.2 | 18.2 |
| "Other", which includes direct buffers | 9.9 | 10.6 | 10.6 | 10.6 |

The heap accounts for 60 of the 73 MiB, and compiled code for 5. During a failover, young collections promote tens of MiB, against
less than 1 MiB each otherwise. A full collection that finds much live data expands the old generation: the first two left 44 and 61 MiB,
and it grew from 96 to 154 MiB. The third left 21 MiB, so nothing had leaked, but the heap did not shrink. The new pages become resident only as
later promotions write them, which looks like steady growth.

The three servers together stayed at 1,477 MiB for the last 85 s. The soak test itself was not sampled in this way.
Since nodes [touch their initial heap](takeover-time.md#takeovers-by-a-new-jvm), each starts about 100 MiB higher.

On 32 idle cores, three servers then had 1,587 MiB, above the target, although every run on five or six cores had about 1,330. The heaps had not
grown. `jcmd PID System.trim_native_heap` freed 70 to 107 MiB in each; a larger machine starts more compiler threads, whose memory the
C library keeps. With `-XX:TrimNativeHeapInterval` (`808fe58`) they have 1,260 MiB. Efficiency was 2.98 million events per CPU-second in the one
run before it, and 2.89 to 3.19 after.
