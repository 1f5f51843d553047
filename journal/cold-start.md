# Compilers in a cold start

## Problem

On 400 one-core servers, the job was 16 s behind after 20 s of load. The optimizing compiler, C2, took 37% of each core in that time, and 19% in the next 30 s; the tasks took under 2%.
The slowest machines paused for seconds, and needed up to 9 s to accept a connection. JDK 17 throughout; each figure is one run.

## One core

Three servers with a core each ran 48 tasks at 15,000 events/s, with TLS and relays. The table has one server's CPU time from the deploy through 32 s of load and a failover.

| Options | CPU seconds | Of which C2 | One saturated server: ns for an event; longest latency of its start |
|---|---|---|---|
| Default | 13.2 | 6.9 | 456; 2.0 s |
| No C2 for the code of messages, storage and control | 10.3 | 3.9 | |
| **C2's thresholds ten times higher** | 8.0 | 1.3 | 488; 2.0 s |
| Both | 7.7 | 0.9 | 468; 3.0 s |
| C1 only | 5.3 | 0 | |

Both were tried first, since the real servers handle ten times more messages than these. **That was wrong.** On 400 servers:

| Percent of a core | Default | Both | C1 only |
|---|---|---|---|
| C2, seconds 0 to 20 | 25 | 4 | 0 |
| The main loop, seconds 50 to 100 | 11 | 19 | 17 |
| The process, seconds 50 to 100 | 22, of which C2 6 | 25 | 22 |
| Longest latency of the start | 5.1 s | 4.2 s | 5.5 s |

The default column is from an earlier commit with two thirds of the confirmation messages. Still, the main loop needs C2, and fewer messages had already cured most of the cold start.
Only the thresholds remain, in `one-core.options`; `94bd7769` has the exclusion. C1 alone was not adopted, because a node cannot know at its start whether its tasks will saturate it.

With the thresholds alone (`6a029816`), C2 took 8% in the first 20 s. In seconds 50 to 100, the main loop took 11%, and the process 19%. The job was current after 12 s, with a longest latency of 9.7 s:
one machine paused for seconds, and lost its task only after 8.7 s, probably because a cold start counts as an [overload](overload.md) and prolongs the confirmation.

## A class-data archive

An archive from a training run's 6,600 classes took a server's start from 2.0 to 1.3 CPU-seconds, a deploy from 1.1 to 0.7, and the first 8 s of load from 1.6 to 1.3. Writing it takes 5 s.

It was not adopted. A machine's first start, which is the cold start, would spend 5 s to save 1.3. An archive in the distribution is valid only for one JDK, path and set of file times.
Later starts would gain under a second, for a cache outside the data directory. `GTFLOW_JAVA_OPTIONS` and `jvm.options` accept `-XX:SharedArchiveFile`.

## Many local processes

31 processes on three cores, at 105,000 events/s, have about the CPU time for each process that 400 have on 32.

| Workers | Start; deploy | Longest latency | Cores in seconds 60 to 80 |
|---|---|---|---|
| Compile after 20 calls, two runs | 15; 8.3 and 8.7 s | 6.4, 5.2 s | 0.68 |
| The JVM's 200 calls, but loops early, two runs | 12 and 13; 7 s | 3.9, 4.5 s | 0.68 |
| 20 calls, with an archive | 10; 6.1 s | 4.7 s | |
| 200 calls, an archive, and the servers' C2 later | 7.7; 5.4 s | 3.3 s | |

The launcher still uses 20 calls, because the other settings have not been measured on 400 processes.

## An unfused job

Three servers and `gtflow bench --no-fusion --stage-partitions join=6` shared 11 cores of an idle AMD EPYC virtual machine, at the peak load from a cold start. The aim was to be current after 5 s. One exact run each:

| | Last second with over 1 s of latency | Longest latency | Compilers' CPU-seconds in 40 s |
|---|---|---|---|
| Before | 12 | 5.5 s | 104 |
| **Methods between the layers are not inlined** | 10 | 5.2 s | 88 |

A compilation log showed why: with early compilation, each lambda and caller on the way to a commit or a shard was compiled with its own copy of that code, for up to 2.5 s, while the code for each record waited. The list is in `early-compilation.options`;
the measured one had wildcards where the present one names the methods. Its cost in the steady state is within the noise: the fused job took 420 ns an event without the compilers, against 417.

**What stands in the way:** the first four seconds process 2 of their 6 million events, on profiled code and with the generator cold too. The job then catches up at under twice the load, which is 0.8 GB/s on the shared disk.
Three such clusters on one disk had not caught up after 45 s.
