# The young generation of a busy node

**Problem.** One node with all tasks stopped at under 4 cores, because collections paused it for half of the time. Its young generation was 128 MiB on any machine. Each task queues up to 32 MiB of input, so with
twelve tasks most of that space was live at every collection, and was copied and then promoted.

One of three servers ran twelve truck tasks and was offered 40 million events/s from a looped recording, on 16 cores of an AMD EPYC virtual machine with JDK 17. Each cell has two runs, measured from second 12 to 22.
The segments' event counts added up in each.

| Heap | Collector and young generation | Million events/s | Collector, ns an event | Peak resident, GiB |
|---|---|---|---|---|
| 3 GiB | Serial, 128 MiB (before) | 6.9, 10.9 | 66, 43 | 0.9 |
| | Serial, growing from 128 MiB to 1 GiB | 14.3, 11.6 | 27, 34 | 1.0 |
| | **Serial, 768 MiB** | 17.3, 17.5 | 10, 8 | 1.2 |
| | G1, adaptive | 16.3, 18.8 | 16, 14 | 2.0 |
| 8 GiB | G1, 128 MiB (before) | 11.1, 12.1 | 117, 163 | 7.2, 8.4 |
| | **G1, adaptive from 128 MiB** | 16.6, 19.9 | 8, 8 | 2.7 |
| | G1, 2 GiB | 18.0, 20.5 | 7, 6 | 2.7 |
| | G1, adaptive, `GCTimeRatio=49` and regions of 16 MiB | 20.3, 20.2 | 5, 4 | 4.6 |
| | Parallel, 4 GiB | 17.7, 21.7 | 6, 4 | 4.5 |

**Chosen.** G1 gets only a minimum, so a quiet node stays small: three at the peak load had 3.4 GiB resident. The serial collector does not adapt to its own cost, and resizes only after a full collection. Its size is
therefore fixed at 64 MiB for each core, at most 768 MiB, to bound a pause. It is also at most a fifth of the heap, the share that a 1 GiB server already had. That gives a 3 GiB heap 614 MiB instead of the 768 that were measured.
The price is up to 640 MiB more resident memory on a machine with many cores. A local cluster keeps 224 MiB, since its nodes share their machine.

The launcher used the machine's memory and cores, so a 1 GiB container on a large host got G1 and early compilation. It now asks a JVM for both, which adds less than 0.1 s to a start.

**Wrong guess:** that a small young generation at least saves memory. Under G1 it tripled it, since promoted input filled the old generation.

**What limits the node now** is its one main loop, which was 71 to 87% busy in all runs above 16 million events/s. Sockets, TLS and erasure coding must move to several loops before it can reach 30 million.
