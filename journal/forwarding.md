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
- **Producers stay direct.** Their batches have 30 to 40 kB, so a server would copy 140 MB/s and save a worker no pass.
