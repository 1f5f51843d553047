# Sockets on several loops

**Problem.** One loop ran all sockets, TLS, framing and erasure coding of a node. With TLS it was 95 to 99% busy at 13 million events/s, while 15 of the node's 20 cores were idle.

## Where the time went

One of three servers had 20 cores of an AMD EPYC virtual machine, default JVM options, TLS and 16 truck tasks. The others only stored shards. Producers offered 40 million events/s from a looped recording,
and the segments' event counts added up in every run. Seconds 16 to 24, JDK 17:

| | Million events/s | Cores | Tasks, ns an event | Main loops | I/O loops | Busiest thread |
|---|---|---|---|---|---|---|
| One loop (`dec9ca6d`), 4 producers | 8.9, 13.4, 14.3 | 4.9 | 248-352 | 73-113 | | Main loop, 95-99% |
| I/O loops (`7fb7ae90`), alternating with those | 22.5, 21.8, 23.4 | 8.6 | 246-272 | 18-19 | 79-89 | I/O loop, 47-49% |
| The same, 8 producers, one run, before a move needed bytes too | 34.7 | 11.5 | 227 | 12 | 74 | I/O loop, 61% |

The limit is 20 cores at 330 ns, or 60 million. No thread of the node was saturated in the last two rows. Four producers gave 5.6 million each, so they were probably the limit.

## Options

| Option | Assessment |
|---|---|
| Every socket on an I/O loop from its start | Not built. Each frame then costs another wake-up in each direction, and wake-ups are most of a quiet main loop's time. The handshake's state would be shared too |
| Choose a loop when a socket connects | Not built. Connections last for days, and the load comes later |
| **Move established sockets while a loop is busy** | Chosen. Handshakes, sessions and admission are unchanged, and a quiet node has no further thread. The balancer samples when frames are sent, so it has no timer |
| Deliver frames from I/O loops to tasks directly | Not needed yet: the main loops take 12 ns an event |

Only a peer's queue, the counters and the memory accounts are shared. An I/O loop blocks while 4 MiB of its input wait for the main loop, which is the backpressure that one loop had.
Netty's epoll transport forgets on deregistration that a socket awaits writability, so a move ends with a flush.

**Wrong guess:** that the main loop's CPU time alone shows when to move. Under a 5 ms target it passed 50% with wake-ups, and the I/O loops then took 0.3 to 0.4 cores. A move now also needs bytes or system calls.
With 10,000 gateways, the sockets moved and stayed, since a return needed under 30% of a core. Thresholds of 70% and 60%, over periods of 500 ms, would probably return them, but are not measured at saturation and so not used.

## What else left the main loop

- **Erasure coding** takes about 1 ns a byte: 105 of the main loops' 950 ns in a profile of the unfused job on nine servers. It now runs on the thread that appends, which adds no wake-up. The CPU time that this saves was not measured.
  A task encodes up to 8 MiB of pending entries, which the log keeps as shards anyway, and the main loop any more.
- **Checksums of frames** are omitted under TLS, which authenticates each record. They took 4 ns an event at the receiver.

## TLS

Side by side at the peak load, seconds 50 to 60, one run: the main loops took 125 ns an event with TLS and 82 without, and the clusters 532 and 497. The aim of 35 ns is thus met only within the noise.
In a profile, the cipher took 16 ns, BoringSSL's two copies 9, and partial records 2. TLS in the kernel would remove one copy; it was not tried.

## Small nodes

A node with under four cores, or one that polls its sockets rarely, has no I/O loop. It pays a few atomic operations for each read and write. 31 processes on four cores at 105,000 events/s took 0.71, 0.92 and 0.90 cores before, and 0.92, 0.86 and 0.97
after. Relative to the load generator's time, which follows the machine's other load, that is 7.9, 7.3 and 6.8 against 7.3, 7.6 and 7.3. 400 processes were not compared.

A build that moved sockets every second or two, with TLS, random faults and no fusion, gave exact output for 90 s. The simulation has no sockets, so only that run and `SocketLoopTest` cover moves.
