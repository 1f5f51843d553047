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
