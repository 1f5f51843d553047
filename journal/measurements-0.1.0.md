# Measurements of version 0.1.0

These runs were made for the first release; [Performance](../docs/performance.md) has the present figures. All are of the fleet job at 1.5 million
events/s on 3 servers, with default settings and JDK 17, unless a row says otherwise. Every run's output was exact.

## Against Kafka with Flink

    bin/gtflow bench --warmup 90 --duration 30 --input DIRECTORY

The systems ran in turn, three times each, on two otherwise idle 32-core AMD EPYC virtual machines. Machine A (commit `e794258`) has
AVX-512. Machine B (commit `d6a0236`) is an older model without it.

gtflow replayed the lines that the Kafka driver generates; without `--input` it generates a similar load. Kafka 4.4.0 had 3
brokers, replication factor 3, lz4 and no fsync. Flink 2.2.1 had heap state, hand-written serializers, no shuffle by truck and
exactly-once checkpoints every 800 ms. That implementation is not part of this repository.

| Median (range) | Machine | gtflow | Kafka with Flink |
|---|---|---|---|
| Million events per cluster CPU-second | A | **2.91** (2.74-2.96) | 0.356 (0.335-0.359) |
| | B | **2.46** (2.38-2.89) | 0.349 (0.347-0.383) |
| The same with producers and readers | A | 1.72 (1.63-1.74) | Not separable from its generator |
| `billing` p50, ms | A | 198 (198-199) | 532 (518-536) |
| `billing` p99, ms | A | **321** (321-321) | 988 (941-1,022) |
| | B | **321** (320-324) | 948 (930-1,029) |
| Acknowledgment p99, ms | A | 283 (281-300) | 69 (66-73) |
| Resident MiB | A | **1,258** (1,256-1,259) | 6,969, with fixed heaps |
| Disk bytes per event, all replicas | A | 13 | Not measured |

An acknowledgment waits for the task's checkpoint, so it takes longer than Kafka's.

The next series ran at the same time on separate cores of A, three times each; the first two alternated. They shared its disk,
which raised latencies. The same code's efficiency varies by up to 15% from one minute to the next on this machine.

| Median (range) | Million events per CPU-second | `billing` p99, ms |
|---|---|---|
| Tag `baseline`, 6 cores | 1.13 (1.12-1.19) | 370 (268-441) |
| gtflow, 6 cores | 2.80 (2.80-2.99) | 321 (320-420) |
| With `--archive`, which stores raw input as Kafka does | **1.57** (1.45-1.59) | 462 (457-659) |
| With `--set checkpoint.interval.ms=6000` | 3.17 (2.93-3.18) | 7,199 (7,191-7,203) |
| Flink with checkpoints every 8 s, 18 cores | 0.406 (0.390-0.437) | 8,025 (8,019-8,081) |

| Target, against the same machine's best Flink run | Median (range) | |
|---|---|---|
| 8 times the efficiency | 8.1 (7.6-8.2) on A; 6.4 (6.2-7.6) on B | Met in two of three runs on A, **missed** on B |
| The same with both tuned for a p99 below 10 s | 7.3 (6.7-7.3) on A | Below 8 |
| 3 times with `--archive` | 4.4 (4.0-4.4) on A | Met |
| 2 times with clients, load generation and checking included on both sides | 2.5 on A, adding the 0.7 cores that generating gtflow's input files took on a machine like B | Met |
| `billing` p99 of 350 ms; 1.5 GiB resident | See the first table | Met |
| 15 million events/s from 3 servers | [Below](#more-servers-and-saturation) | Met |

## CPU budget

`bench/thread-cpu` gave these times, in ns per event, for each machine's median run:

| Thread | Work | A | B |
|---|---|---|---|
| Truck tasks | Parsing, state, operators and checkpoints | 245 | 291 |
| Ledger tasks | | 6 | 5 |
| Main loop | Receiving and checksumming 94 bytes, replication, acknowledgments | 59 | 73 |
| Journals | Writing and syncing | 18 | 14 |
| JIT compiler | | 10 | 14 |
| Garbage collector | | 4 | 4 |
| Allowance for 8 times Flink | | 348 | 327 |

Only the truck tasks differ much. No step in them dominates, and the only prototype that was much faster needs a job without typed records or
separate stages. The journal has the attempts and the measured limits:
[parsing](field-parsing.md), [state and operators](keyed-state.md#the-limit),
[the main loop](main-loop.md) and [intervals and the JVM](efficiency.md).

## Other settings and loads

Single runs of `bin/gtflow bench --warmup 70 --duration 20` with generated load, each on 8 cores of machine A. They are of a commit
before `c47d348`, whose nodes had about 250 MiB less resident memory.

| Options | Million events per CPU-second | `billing` p99, ms | Disk bytes per event | Resident MiB |
|---|---|---|---|---|
| None, three runs | 2.77-3.23 | 322-324 | 14 | 1,050-1,102 |
| `--set checkpoint.interval.ms=100` | 2.24 | 180 | 26 | 1,051 |
| `--set checkpoint.interval.ms=1000` | 3.03 | 1,255 | 5 | 1,040 |
| `--key-style LONG` | 2.37 | 349 | 15 | 1,127 |
| `--key-style COLLIDING` | 2.21 | 323 | 16 | 1,052 |
| `--padding 1`: a trailing space, which takes one field off the parser's fast path | 2.74 | 324 | 13 | 1,052 |

## More servers and saturation

Three runs each of commit `19ea79b`, which shared five cores of a busy AMD EPYC virtual machine with the load generator. They used
`--warmup 120 --duration 30 --set jvm.options=@lib/early-compilation.options`; a larger machine applies that file by default.

| Median (range) | Million events per CPU-second | `billing` p99, ms | Resident MiB | Target of 1.73 million, 4 times Flink's best run |
|---|---|---|---|---|
| `--nodes 5` | 2.78 (2.49-3.35) | 325 (322-325) | 2,205 | Met |
| `--nodes 9` | 2.04 (1.86-2.19) | 406 (385-425) | 4,057 | Met |

The nine servers had a 300 ms checkpoint interval. Every checkpoint reaches every server, so messages grow with the square of their number. With nine, the main loops take
157 ns per event, the compilers 52 and the journals 42. [A later section](#with-a-bare-majority) has degraded clusters.

Three servers held **16 million events/s** on 4.3 of machine A's cores, at a `billing` p99 of 414 and 448 ms, in two of three runs of
commit `808fe58`. The other was still catching up from its start, at 19.8 million events/s.

    GTFLOW_JAVA_OPTIONS="-Xmn12g -XX:ParallelGCThreads=16 -XX:+UseTransparentHugePages" \
      bin/gtflow bench --rate 16000000 --gateways 20 --partitions 9 --warmup 25 --duration 15

The cluster's limit is not known, because the benchmark's own process then takes 18 to 21 cores.

## Millions of keys

One run each on commit `6c076ef`, at the peak load. The cluster and the benchmark shared 5 cores of a busy AMD EPYC virtual machine.

| Options | Million events per CPU-second | `billing` p99, ms | Disk bytes per event | Resident MiB |
|---|---|---|---|---|
| None: 60,000 keys | 3.17 | 322 | 14 | 1,329 |
| `--trucks 600000 --window-ms 100000` | 2.04 | 371 | 37 | 1,506 |
| `--trucks 2000000 --window-ms 333000 --warmup 120` | 1.88 | 371 | 54 | 3,153 |

With many keys, most events miss the cache and change another row, which the checkpoint must log. The last run begins with
1.9 million plans in cold JVMs and falls 19 s behind; the load generator needs 80 s to catch up.

## Heavy sinks and channels

In this section and the next two, the cluster and the benchmark shared five cores of a busy AMD EPYC virtual machine. The
benchmark ran on commit `19ea79b`, with `early-compilation.options` and `--warmup 60 --duration 20`; unfused runs had
`--warmup 90`. Ranges are of three runs.

| Options | Million events per CPU-second | `billing` p99, ms | Disk bytes per event | Resident MiB |
|---|---|---|---|---|
| None | 2.95-3.17 | 320-321 | 14 | 1,321-1,333 |
| `--archive` | 1.61-1.67 | 330-363 | 142-144 | 1,338-1,348 |
| `--no-fusion`, whose events stay on their node; one run | 0.85 | 567 | 293 | 1,580 |
| `--no-fusion --stage-partitions join=6`, which shuffles every event twice | 0.82-0.97 | 525-570 | 283-297 | 1,764-2,050 |
| `--window-ms 1 --rate 400000` | 0.50-0.58 | 418-453 | 215-216 | 1,341-1,354 |

- The archive stores each 84-byte line in 43 bytes on each of three servers. That relies on a cheap code for numeric text.
  Other data gets zstd, which for these lines costs 200 ns more and stores 32 bytes; see the [journal](sink-blocks.md).
- The unfused job meets its target, the efficiency of [Kafka with Flink](#against-kafka-with-flink). On these five cores a cold
  start put it 12 s behind, and it had caught up after 55 s.
- `--window-ms 1` makes 2.5 output records of each event. On 11 cores (commit `0022c8e`, `--gateways 8 --warmup 90`), the cluster
  took the peak load, 3.7 million output records/s, at 0.69-0.77 million events per CPU-second. The benchmark's `segments`
  readers were still 9, 11 and 39 s behind after the cold start: one thread checks each sink, at about 0.5 us a record. The `billing`
  p99 was 507 and 514 ms in the two runs in which that reader had caught up, and 21 s in the third.
- Records of 500 kB at the peak's byte rate (`--padding 500000 --rate 250 --trucks 100 --warmup 40`) take 0.34 cores, at a p99 of
  364 ms. Archiving them takes 0.43 cores in all. These are single runs, padded with spaces.

## Hot keys

`--hot-trucks 0.0001 --hot-events 0.8 --customer-skew 2` takes 80% of the events from 4 trucks:

| `--plan-changes` per million events | Million events per CPU-second | `billing` p99, ms | Disk bytes per event | Resident MiB |
|---|---|---|---|---|
| 0, one run | 3.55 | 320 | 10 | 1,326 |
| 15, one run | 2.09 | 369 | 50 | 1,427 |
| 50, the default | 1.57-1.92 | 412-418 | 79-80 | 1,517-1,574 |

Skew itself costs nothing. But one plan in eight is up to 2 s late, and a hot truck's events, up to 600,000, must then wait
in durable state. The cost grows with those stored bytes, by 3 to 5 ns for each.

## Channel types

A million 80-byte lines per second passed two channels of each type, on 3 servers. In the shuffled rows, the last stage
has another key than the source. Two runs of commit `6c076ef`:

    mvn verify -Pfaults -pl system-tests -am -Dtest=ChannelCostTest -DwarmupPassCount=4

| Type | Cluster CPU per record, ns | Checkpoint bytes | Network bytes |
|---|---|---|---|
| Key-ordered and shuffled, exactly-once | 946-1,042 | 164-167 | 461-463 |
| Key-ordered, exactly-once | 828-854 | 164-165 | 409-411 |
| Unordered, exactly-once | 900-957 | 165 | 411-414 |
| Key-ordered and shuffled, at-least-once | 594-740 | 81 | 297 |
| Key-ordered, at-least-once | 606-647 | 81 | 243 |
| Unordered, at-least-once | 650-773 | 81 | 249-250 |

At-least-once delivery saves a quarter of the CPU time and half of the checkpoint bytes. **Giving up order saves no measurable CPU
time**, because ordered records between stateless stages already stay on their node and need no key. Unordered channels took 0
to 28% more here, and 7 and 11% less in two earlier pairs. They avoid a shuffle's 50 network bytes, and route around a slow receiver.

## Many producers

These runs had 10,000 producers, on a busy AMD EPYC virtual machine, with `early-compilation.options` and commit `19ea79b` unless
another is named. For separate clients, two [load processes](../docs/reference/benchmark.md#an-existing-cluster-and-several-load-processes) with
`--producers 2500 --separate-clients` and `GTFLOW_JAVA_OPTIONS="-Xms6g -Xmn3g"` gave each server 10,000 connections. Each figure is one
run of 20 s, after 45 to 90 s of warm-up.

| Clients | Events/s | Cores for servers + load | Cluster cores used | `billing` p99, s | Resident MiB |
|---|---|---|---|---|---|
| 4 | 1,000,000 | 5, shared | 0.7 | 0.79 | 1,339 |
| 10,000 | 20,000 | 2 + 3 | 0.8 | 0.81 | 1,306 |
| 10,000 | 300,000 | 2 + 3 | 1.8 | 1.8 | 1,317 |
| 10,000 | 1,500,000 | 3 + 5 | 1.9-2.1 | 1.07 (`6c9db6c`), 1.18, 3.8, 10.9 | 1,301-1,461 |

In the two slow runs at the peak, the load generator reported that it was behind, and was still catching up from the start.

So many producers each collected records for 500 ms, which made at most 60,000 batches a second at any event rate. On a connection of
its own, a batch and its acknowledgment cost a main loop 24 µs, 15 of them in the kernel. That is 1.4 cores.

| Disturbance, with 10,000 clients | Result |
|---|---|
| SIGKILL of a server at 300,000 events/s (`0022c8e`) | Longest latency 3.8 s |
| All servers paused for 10 s at that rate | Longest latency 16 s; no failover |
| Three cold servers on one core, with default JVM options, offered 800,000 events/s (`0022c8e`) | At least 730,000 events/s from 20 s on; no failover |

A task that falls behind receives fewer and larger batches; see the [journal](many-producers.md).

## With a bare majority

The fleet job held 1.5 million events/s in each case, with exact output. Servers were killed before
`gtflow bench --config FILE`. The cluster and the load generator shared five cores of a
busy AMD EPYC virtual machine (commit `19ea79b`, JDK 17, with `early-compilation.options`). One run each; CPU time is from
`bench/thread-cpu` over 29 s.

| Servers (healthy) | Disk writes, MB/s | Disk threads, cores | All threads, cores | `billing` p99 |
|---|---|---|---|---|
| 3 (2) | 13 | 0.02 | 0.45 | 323 ms |
| 5 (3) | 20 | 0.02 | 0.51 | 323 ms |
| 9 (5) | 35 | 0.05 | 0.74 | 438 ms |
