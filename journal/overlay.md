# A combining overlay for small frames

## Problem

On 400 one-core servers with default settings, the fleet job never became current; [full-size.md](full-size.md) has the runs and their time tables. A task's thread took 0.5% of its core, and
the main loop, the kernel and the hypervisor took 80%. Each checkpoint cost 512 packets. A control without gtflow, in which each machine only exchanged messages with 256 peers twice a second, kept the
median machine 37% busy, against 5% with 4 peers. That is about 170 µs for each packet sent or received. A checkpoint must reach all members to keep the fault tolerance, so packets can be saved, but not frames.

## Design

[The architecture](../docs/internals/architecture.md#the-overlay) describes the result. The decisions behind it:

- **One router for all topologies.** A frame goes to a relay of its origin's cell, to one of its target's, and to the target. Its origin chooses a column, from which each hop starts its search for a usable relay.
  Column 0 gives cells, and the target's own column gives the grid. The target's column modulo 2, 4 or 8 gives the steps between them, which heavy traffic takes by itself.
- **Receipts on each hop**, not end to end. The earlier forwarding had [one hop](forwarding.md), because a sender could not tell which of two relays had stopped. Now each node judges only its neighbors, and repeats what a silent one held.
  So nodes need not agree on relays, and replacing one needs no controller. Members are blamed only after twice the time that this takes.
- **No probe without a connection.** A log used to probe, and so dial, every member that it missed. Now a complaint about an unconnected node is ignored; its relays probe it. Frames to a node that is down are dropped, not sent directly.
- **A pause in proportion to the writes.** A relay writes at most 2,000 times a second, whatever the load.
- **Relays copy each frame once**, behind a header of about 20 bytes, and do not decode it. Slices would need an object for each frame of 30 to 100 bytes.

## Topologies on real machines

400 one-core servers with TLS, 1.5 million events/s, seconds 50 to 100 of the load; one run each. The p99 is the median over intervals of 2 s. Compare only within a commit: the machines and the compiler settings differ between them.

| Commit | Topology | Socket writes/s: median; highest node | Quorum, mean | `billing` p99 | Node process | Machine idle |
|---|---|---|---|---|---|---|
| 9acb93c8 | Direct | | | Never current | 27% | 7% |
| f6dd92fe | Grid | 1,513; 1,949 | 446 ms | About 5.5 s | 39% | 14% |
| f6dd92fe | **Cells** | 187; 1,925 | 284 ms | 2 to 3 s | 31% | 44% |
| c5c0f681 | Pairs: cells, with every light frame on both routes | 310; 1,873 | 166 ms | About 1.3 s | 25% | 52% |
| c5c0f681 | **Cells** | 200; 2,004 | 143 ms | About 1.1 s | 25% | 53% |
| 6a029816 | **Cells**, without ownership polls | 103; 1,955 | 159 ms | About 1.7 s | 19% | 63% |
| 6a029816 | The same, with a pause of 0.2 ms for each write instead of 0.5 | 112; 3,050 | 185 ms | About 1.4 s | 19% | 61% |
| 6a029816 | The same, with 1 ms | 81; 1,035 | 185 ms | About 1.6 s | 15% | 69% |

In the grid every machine writes as often as a relay of cells does, because the ticks of 400 machines spread over the whole interval, and every pass writes to all neighbors. The count of 76 writes for each tick assumed one pass.

**Pairs were a wrong guess.** A cell hides 20 members, and a stripe spares 16, so a commit waits for the slowest of 13 relays; and in the first run, one relay paused for 1 to 2 s again and again. The simulation agreed, as below.
But on real machines the doubled bytes cost more than the shorter tail gained. Avoiding a relay after each timeout came in the same commit, and may have taken that gain. The setting remains for machines that stall often.

**The pause was a wrong guess too.** Relays write at its limit, so it seemed to be most of a commit. But a fivefold change left the quorum's time as it was. A pause of 1 ms saves a fifth of the CPU time; it is not the default yet,
because it has not run with faults, and would also delay a machine's workers.

## Ownership polls were half of the frames

The first run with cells had 1,310 `UpdateMarks` a second on each node, against 930 shards. No simulation had shown that, since its job had no idle timers and few readers. There were three causes:

| Cause | Change | `UpdateMarks`/s afterwards |
|---|---|---|
| A task with idle timers confirms its ownership up to every 100 ms | An entry that is appended after the request and becomes durable proves the same, so a busy log waits for that (`ConfirmationDeferrer`) | |
| A poll repeated its request after 75 ms, less than a relayed round trip, and reviewed all members at each reply | It waits for the time of a reroute, and backs off | 510 to 810, with the first change |
| A reader that arrives during a commit needs a confirmation, and on a wide stripe most do. They still polled while commits were fast | The next entry confirms those too | Under 11 |

That halved the socket writes, but latency did not fall. A reader that arrives during a commit now waits for the next one, up to an interval longer than for a poll; that cost was not isolated.

## Overload

- A relayed shard is repeated only when no result has arrived for the time of a reroute, and the gaps then double up to two thirds of the members' slow timeout. Before, the first repeat came after 1.6 s at the latest, however slow all commits were.
- The timeout of receipts follows their mean delay on all of a node's links. It first included the receipts that targets may delay, which always looked early; with 200 ms of latency everywhere, frames were then still repeated after 15 s.
- On wide stripes, intervals double while commits are slow. In the simulation below, with twice the tasks and 400 µs for a packet, that cut direct commits from 671 to 490 a second, and packets from 1,419 to 1,245.
  Quorums stayed between 0.5 and 1 s, so **its gain in latency is not shown**.

## Simulation

`MessageLoadTest` charges 170 µs at each end of a packet, and 15 ns a byte, and stalls each main loop for a tenth of the time. 400 machines run about 400 tasks; steady state, one seed:

    mvn test -pl simulation -am -DexcludedGroups= -Dtest=MessageLoadTest -DargLine=-Xmx8g -DmachineCount=400 -Dtopology=cells -DisSteadyOnly

| Topology | Packets/s: mean; highest | Connections, mean | Commits/s | Quorums above 128 ms |
|---|---|---|---|---|
| Direct, at intervals of 500 ms | 1,068; 2,170 | 388 | 402 | 96% |
| Grid | 1,451; 2,596 | 98 | 719 | 6% |
| Cells | 255; 2,355 | 81 | 662 | 25% |
| Pairs | 403; 2,683 | 82 | 697 | 6% |

With pairs, all output had resumed 5.3 s after 45% of the servers fell silent, the controller among them.

**It does not reproduce the collapse.** Direct, with 400 µs for a packet and twice the tasks, quorums took up to 2 s, and the run then aborted, probably for lack of heap. Its job lacks the polls above, a machine's threads do not share one core,
and no compiler runs. For the same reasons it ranks the grid and pairs too high. Its packet rates of grid and cells are in about the real ratio: 1,451 and 255, against 2,552 and 626 with the polls.

The random simulation draws cells, pairs or the grid in half of its runs. That found one fault: a target checked a relayed frame's history id against its origin's last handshake, which relayed frames never renew in the simulation.
A takeover then waited 2 s for a member that refused it, and went on without the only copy of an entry whose other disk had been rolled back. Bundles now carry the history id instead.

## Many processes on one machine

144 servers as processes on 32 cores, with C1 only, at 540,000 events/s, before the changes to polls; one run each:

| Topology | Packets/s of a node | Cores | `billing` p50; p99 |
|---|---|---|---|
| Direct, at intervals of 500 ms | 1,560 | 17.9 | 0.6; 1.2 s |
| Grid | 1,074 | 24.5 | 1.6; 2.4 s |
| Cells | 265 | 19.6 | 0.5; 2.0 s |

Loopback packets are cheap, and on a saturated machine each hop waits for a core. So relays gain nothing there, and such runs cannot choose a topology.

The 391 workers of [400 processes](../docs/internals/many-processes.md) now pass through their target's server too. Seconds 45 to 60 on 32 idle cores, two alternating runs each:

| Commit | Cores | Acknowledgment p50 | `billing` p99 | Longest latency of the cold start | Failovers in the warm-up |
|---|---|---|---|---|---|
| 9acb93c8 | 10.3; 9.4 | 414; 333 ms | 4,183 (still catching up); 506 ms | 17.4; 16.7 s | 1; 0 |
| 230cf8ae | **13.2; 12.6** | 455; 445 ms | **667; 644 ms** | 10.5; 9.9 s | **10**; 1 |

**The steady state is worse, and the cause is not known.** The later commit also has the new keyed store and producer protocol, and its CPU time peaks every 15 s. With 18 workers on 3 servers, 9acb93c8 took 0.52 cores and this version 0.56, with equal `billing` latency; `overlay=direct` took 0.52, and changed the
acknowledgments' p50 by nothing (209 ms), and `billing`'s by 7 ms. In the simulation of 9 servers and 391 workers, 83% of quorums take under 32 ms; a fixed pause of 3 ms, with workers' frames held for 15 ms, gave 78%, and was not kept.

A model of a ninth of that cluster has 43 processes on four busy cores, 160,000 events/s and the same socket polling. `bench/thread-cpu` gave these nanoseconds for an event, from about second 40; one run each:

| Revision | Cores | Main loops | Truck tasks | Compilers | `billing` p99 |
|---|---|---|---|---|---|
| 9acb93c8 | 0.91 | 2,560 | 1,770 | 490 | 400 ms |
| dc32969d | 1.04 | 2,600 | 2,110 | 690 | 414 ms |
| 9acb93c8, on a busier machine | 1.03 | 2,980 | 2,030 | 550 | 395 ms |
| 10184d21, the same | 1.17 | 3,180 | 2,390 | 1,020 | 430 ms |
| 10184d21 with `overlay=direct` | 1.06 | 2,780 | 2,130 | 1,030 | 391 ms |

In both pairs, most of the loss is in the tasks and the compilers, and not in the main loops. `overlay=direct` took 9% less, but so did its tasks, which it does not change; so that is probably noise.
The keyed store's flushes are the suspect for the peaks, since they run rarely and so are compiled late. That was not confirmed, and 400 processes have not run again.

## What remains

[Multicasts and waves](waves.md) continue this work, and list what remains of it. They deleted `pairs` and `grid`, so the command above now accepts only `direct` and `cells`. Besides:

1. Measure clusters of 64 to 200 machines: the threshold of 64 servers is the one at which the controller stops assuming full connections, not a measured one. The steps for heavy traffic have only a unit test.
2. Small producers still use their own proxy. Relaying clients needs their identity and permission in the frame, set by the first node, and a disconnection notice to every target.
3. Raft's grid and the witnesses open most of an ordinary node's 85 connections.
