# Speeds of clients, sources and operators on earlier commits

These figures stood in the manual. They were not measured again on version 0.2.0, so each names its commit.

## Clients and connectors


Wall time in seconds of one client process, start-up included, as the range of three runs on `f4841cb`. Three nodes with the fleet job,
the client, Kafka 4.4 and PostgreSQL 15 shared four cores of a busy AMD EPYC virtual machine. Each input went to a new job.

| Input: telemetry lines of 80 bytes | 1,000 | 6,000,000 |
|---|---|---|
| Java, `sendLine` | 1.4 | 4.3 to 4.8 |
| `send` | 0.9 to 1.0 | 4.5 to 5.8 |
| `kafka-source --until-end`, 3 partitions | 2.2 to 2.8 | 7.0 to 7.4 |
| HTTP from Python, consecutive 8 MB requests | 0.4 to 0.5 | 9.2 to 9.7 |

| Output: `billing` records as JSON or rows | 400 | 2,940,000 |
|---|---|---|
| HTTP from Python | 0.2 to 0.3 | 2.1 to 2.3 |
| `read` | 1.0 to 1.3 | 2.4 to 2.8 |
| Java, `toJson` | 1.4 | 3.5 to 3.9 |
| `kafka-sink --until-end --key-field customerId` | 2.1 | 7.0 to 7.7 |
| `postgresql-sink --until-end` | 1.0 to 1.1 | 8.0 to 8.2 |

An HTTP request passes through two checkpoints: that of its relay task, and that of each partition.

## Thousands of gateways


From 256 producers on, a small Java producer uses one connection, to a server that forwards its batches. It sends once per tick, or on every second tick if that server has over 2,560 clients.
That server answers each producer about once per 0.2 ms times the number of its producers, up to 625 ms, so acknowledgments may
follow the output by up to twice that. A flush is answered at once. If the server fails or is silent, the producer moves to the first other one that answers,
and it tries to return every 30 to 90 s.

Each figure is one run of the fleet job with exact output, on `d38edea7` or just before it. Except in the last row, three servers shared three cores of an
AMD EPYC virtual machine. Latencies are the p99 of `billing`, and the peak load is 1.5 million events/s. The load generator is not part of this repository.
The journal explains the costs of [Java](gateway-proxy.md) and [HTTP](http-relay.md) gateways.

| Case | Result |
|---|---|
| 10,000 Java gateways with TLS at the peak load, 3 partitions, two runs | 2.5 cores; 0.9 and 1.2 s |
| 10,000 Java gateways with TLS at the peak load, 48 partitions, on 32 cores with `gtflow bench`; [a later revision](gateway-proxy.md#48-partitions) | 3.0 cores; 1.2 s |
| 100 HTTP gateways at the peak load, after two minutes | 1.3 cores; 423 ms; 49 disk bytes an event |
| 10,000 HTTPS gateways that start at the peak load | Not held: 70 s of input take 88 s |
| All servers restart under 3,000 TLS gateways; under 10,000 | All progress after 11 s; 19 s |
| A Java gateway of 40,000 events/s releases 30 s of backlog beside 100 live ones | Current within 2 s; the others' worst second has 1.0 s |
| 200 HTTP gateways release 60 s of backlog beside 100 live ones | Drained in 33 s; the others have 1.5 s |
| Plans arrive after 19 million events have waited for them | Other trucks stall for 11 s |
| 60,000 TLS gateways at the peak load, on nine 8-core virtual machines of which one is killed | 9 cores; 3.5 to 6.9 s |

## JSON and CSV sources


These are nanoseconds of CPU for each event of the fleet job at 1.5 million events/s, with a random member order in every line. The command is
`gtflow bench --format json --warmup 60 --duration 15`, on a shared 8-core AMD EPYC VM with JDK 17. [The journal](typed-sources.md) has each run.

| Input | Cluster | With producers and readers | Network bytes |
|---|---|---|---|
| JSON that producers parse, in `8c835370` | 421-493 | 1,118-1,331 | 53 |
| JSON that tasks parse, in `b3cb7434` | 791-814 | 1,278-1,316 | 198 |
| Delimited lines with `LineFormat`, in release 1b45a35 | 398-443 | 651-694 | 92 |

Lines that all have one member order and spacing are faster: a task then compares the text between the values with that of an earlier line. Optional members may be absent.

These are seconds until acknowledgment for a job that copies records of six fields to a sink, on three local nodes of a busy 32-core machine, shortly before commit `d713ee72`. They include the start of the client's JVM.

| Interface | One record | 4 million JSON lines | 4 million CSV rows |
|---|---|---|---|
| `send` | 1.1-1.8 | 4.0-6.0 | 3.1-3.5 |
| `Producer.sendFile` | 1.4-1.6 | 2.6-2.7 | 2.0-2.6 |

An HTTP request took 0.2 s with one record, and 0.1 to 0.2 s with 50,000.

## Event-time operators


    gtflow cluster start --data-dir D --nodes 1
    LOAD_OPTIONS="-Ddevices=10 -Dwindows=5000 -Dshuffled=true" bench/event-time D tumbling sort

The job parses JSON from 300 producers, shuffles it, applies one operator and counts in windows; the load checks the total. These are the node's CPU microseconds for each
record at 100,000 records/s, with marks after every 500,000. Each is one run shortly before commit `3c253a85`, on a busy, shared 32-core machine with JDK 17, so small differences mean nothing.

| Times of a key's 50,000 records | Tumbling | Hopping, 4 overlaps | Days | Sort | Sessions | Deduplicate | As-of | Broadcast |
|---|---|---|---|---|---|---|---|---|
| In order, within one 10 s window | 1.8 | 2.2 | 1.6 | 3.5 | 2.3 | 4.7 | 2.4 | 2.9 |
| Random, within 5,000 windows | 2.2 | 3.6 | 1.6 | 2.9 | 2.7 | 4.6 | 3.0 | 3.0 |

The operator `none` parses, shuffles and counts alike, but has no marks and closes no window. Three alternating runs gave:

| Cluster and load | `none`, µs | `tumbling`, µs | Last mark to last result |
|---|---|---|---|
| 1 process, 400,000 records/s, 1,000 keys | 1.11, 0.87, 0.91 | 1.15, 1.06, 1.08 | 160 to 346 ms |
| 300 by 100 tasks on 4 processes, 300,000 records/s, 60,000 keys | 7.5, 5.4, 5.4 | 7.2, 5.8, 5.7 | 157 to 476 ms |

Once warm, completeness thus costs about 20% in the first case and 4 to 8% in the second; the target is 5%. It has not been measured on 400 processes.

## Asynchronous calls


    gtflow cluster start --data-dir D --nodes 3 --set jvm.options=-Xmx1g
    DEPLOY_OPTIONS="--partitions 3" LOAD_OPTIONS="-Drate=20000 -Dperiods=4" bench/event-time D async

The job parses JSON, shuffles it, makes a call for each record with 1,024 in flight in each task, and counts in event-time windows; the load checks the total. A timer completes each call after 50 ms, so **no real client's cost is included**.
All processes shared 3 cores of a busy 32-core machine with JDK 17. The runs took 20 to 30 s, shortly before commit `7e0a9efa`; each row is one run unless it lists several.

| Records/s | Keys | Nodes' CPU for each record, µs | Last mark to last result |
|---|---|---|---|
| 1,000 | 1,000 | 79 | 0.2 s |
| 20,000 | 1,000 | 37, 25, 14, as the nodes warmed up | 0.3 to 0.5 s |
| 20,000 | 3 | 14 | 0.3 s |
| 20,000 | 100,000 | 25 | 0.5 s |
| 40,000 | 1,000 | 12 | 0.4 to 0.5 s |
| 80,000 | 1,000 | 9 | 6 to 8 s, since the slots allow 61,000 calls a second |

With a toll service that answered only 503 and 1.5 million positions to send, the invoicing job held 1,024 calls in each task. The nodes' live heaps stayed between 71 and 116 MiB for the two minutes measured.
