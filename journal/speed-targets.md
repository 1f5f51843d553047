# The speed targets at release 0.2.0

**One of the targets is met: a node's throughput.** The fleet job takes less CPU time than in `9acb93c8` in each run side by side, in both forms, but its efficiency is 5.1 times that of Kafka with Flink where 12 was the aim.

**Method.** `bench/measure` on a 32-core AMD EPYC virtual machine with no other user, JDK 17, revision `92805139` (`792ecafc` for the unfused, output and latency rows). Every run was exact. Clusters that run at once slow each other, so their absolute times are high.
Alone on such a machine, alternating with `gtflow bench --warmup 70 --duration 20`, `4ef17f18` gave 2.54, 2.08 and 2.46 million events per CPU-second, and `9acb93c8` 2.50, 1.49 and 2.61. The hypervisor disturbed the second pair. So the two are equal within the noise.

The same pairs then ran `--trucks 3000000 --window-ms 500000 --warmup 35 --duration 20 --fault kill --fault-duration 8`, all exact. **There the new store is worse.** The longest latency after the kill was 4.6, 5.2 and 6.6 s, against 4.3 s in both undisturbed runs
of `9acb93c8`, and after the node's return 4.1, 1.3 and 2.3 s, against 0.5 and 0.6. Before the kill, each run had a five-second p99 of 1.1 to 2.3 s, probably at a flush, against 0.34 s. The share of the longer log tail (`8ab979ca`) in that was not isolated.

## Every target

| Target | Result | What stands in the way |
|---|---|---|
| 12 times Kafka with Flink, about 200 ns | **5.1**; by run 5.1, 5.4, 5.3 | The tasks alone take 263 ns: about 1,300 instructions a record with no hot spot, and 3.6 cache lines of its row ([record-path.md](record-path.md)). A [compiled chain](compiled-chains.md) gained nothing |
| Win back the 14% since `72fef351` | 2 to 8% against `9acb93c8`; `72fef351` was not run again, and was 9% ahead before | The compilers, the scrub and the store's flushes ([efficiency-regression.md](efficiency-regression.md)) |
| Written plainly, 1.25 times the CPU time | **1.62, 1.69, 1.73** | Of 190 further ns in a profile: reading and writing records in rows 90, the map's entry 65, checking and creating strings 35 |
| TLS, at most 35 ns more | **68, 62, 73**, of which 57, 51, 64 in the main loops | On a Xeon, where it is 30: the cipher 14 and BoringSSL's copies 11. TLS in the kernel would remove one copy |
| Unfused on 3 servers, 600 ns | **1,478, 1,362, 1,446**. In one pair side by side, 1,736 against 1,731 for `9acb93c8` | The tasks take 830, a quarter of it in codecs. Main loops and journals take 495 for three copies of 92 logged bytes ([copies.md](copies.md)) |
| Unfused on 9 servers, 800 ns | Not measured again; last **1,730** | The same, and erasure coding at 1 ns a byte ([io-loops.md](io-loops.md)) |
| Output as large as input, 1,100 ns | **2,506, 2,103, 2,241** | The tasks take 1,400, of which zstd a quarter and encoding a seventh. Main loops and journals take 580 |
| One node with TLS, 30 million events/s on 20 cores | Met: 34.7 million, in one run of `7fb7ae90` | |
| `--latency 20ms`: p99 20 ms on 1.5 cores | **23, 24, 25 ms on 2.1 to 2.2 cores**, with the generator's steps of 2 ms. A looped load gave 17 ms on 1.8 | Main loops 0.8 cores, mostly system calls and thread switches; journals 0.3. A fifth of the tasks' 1.0 writes each event's row |
| `--latency 5ms`: p99 5 ms on 0.3 cores | **11, 12, 11 ms on 1.6 to 1.7 cores** | The journals alone take 0.4 cores, and the main loops 0.8. A record waits for two syncs in turn ([latency-target.md](latency-target.md)) |
| An unfused job is current 5 s after a cold start | **13, 9, 9 s** on 16 cores. On a busier host 12 and 12, and `9acb93c8` 18 | The compilers; see below |
| 10,000 TLS gateways: p99 1 s on 2 cores | Not measured again; last **1.2 s on 3.0 cores** | 57 µs for each frame ([gateway-proxy.md](gateway-proxy.md#48-partitions)) |

## Where the time goes

Five clusters ran at once on six cores each, from second 70 to 90. The host withheld 2, 2 and 14 CPU-seconds. A server computes for a fifth of a core and otherwise waits for the next tick, so there is no tail; `billing` had p50 195 and p99 338 ms.

| Median ns an event | `ca94ef4` | `9acb93c8` | Now | With TLS | With the archive | [Limit](efficiency-limit.md) |
|---|---|---|---|---|---|---|
| Truck tasks | 503 | 291 | 263 | 272 | 385 | 175 |
| Ledger tasks | 9 | 9 | 10 | 10 | 10 | 4 |
| Main loops | 130 | 88 | 88 | 142 | 202 | 31 |
| Journals | 34 | 28 | 19 | 21 | 63 | 10 |
| Compilers | 95 | 41 | 36 | 41 | 42 | 4 |
| Collector and others | 16 | 12 | 14 | 14 | 21 | 4 |
| All, by run | 772, 755, 918 | 463, 458, 537 | 428, 431, 527 | 496, 493, 600 | 723, 703, 861 | 228 |

In three other runs, Kafka with Flink had 14 cores and three clusters six each, from second 95 to 115. The host withheld 19, 25 and 2 CPU-seconds.

| | Kafka with Flink | Now | Plain, now | Plain, `9acb93c8` |
|---|---|---|---|---|
| ns an event | 2,431, 2,787, 2,398 | 478, 516, 453 | 774, 874, 785 | 847, 912, 819 |
| `billing` p99, ms | 939, 1,388, 929 | 696, 816, 864 | 351, 791, 852 | 767, 814, 854 |

Those p99 come from one delay that the clusters shared near the end of Kafka's run, probably on the common disk. The plain job runs on `ca94ef4` too, but was not timed there.

## Each change

The first rows are CPU time in `ChainBenchmark`, whose JVMs took turns on each of three or four cores of a busy Xeon. Its noise is 2 to 3%.

| Change | Time after, against before | Kept |
|---|---|---|
| A store's rows share their last decoded string | Plain fleet 0.97, 0.99 | Yes |
| A branch for one-byte varints in the decoder | Unfused fleet 0.98, 0.98 | Yes |
| Both, on jobs that did not choose them | Eight Nexmark queries and three small jobs: 0.95 to 1.03, as much as two JVMs of the same code differed. No loss, and no gain shown | |
| No early compilation of range reads and the CPU meter | They took a quarter of C2's time in seconds 65 to 95 of the plain job. Not timed alone | Yes |
| New strings from a row's words instead of the cache; short strings without a copy | Plain fleet 1.00; 1.00 | No |
| The active string key in a field of the store | Plain fleet 1.00 | No |
| A class for each channel's decoding loop | Unfused 1.00 | No |
| Varints written without a branch; with one bounds check | Unfused 1.04; 1.00 | No |
| Copies of up to 16 bytes as words | Unfused 1.03 | No |
| Unchanged rows skip the checkpoint's second pass | Unfused 0.99 | No |
| Row deltas without branches, in one call | Fleet 1.00, and 0.98 with 4,000 records a checkpoint | No |
| A flush half as often, in clusters side by side | 476, 441, 432 ns against 446, 463, 445; 12.7 disk bytes an event against 13.7 | No: it would double a takeover's replay to save one byte |
| zstd with a hash log of 6 | Binary records: 0.6 to 0.9 of the time for 1.1 to 1.4 times the bytes. Nexmark's output doubles | No: a stored byte costs 6 ns |
| JDK 25, one run each | Fleet 461 against 457 ns; plain 821 against 800 | |

**Disk bytes** rose from 12.6 to 14.1 an event since `9acb93c8`. Flushes of the new store and their merges are the likely cause, since halving them removes one byte.

## The cold start

On one server, the first 2 s of load pass almost no event. The parser is compiled by C2 and discarded repeatedly in them, as the job takes new branches. On three servers and four cores, the compilers took 10 of the first 22 CPU-seconds.
The backlog then drains at about twice the input rate. Each figure is one run of the unfused job on 16 cores of a host that withheld up to 138 CPU-seconds.

| Options | Last second with a latency above 1 s |
|---|---|
| Default | 12, 12 |
| No early compilation | 10, with nearly twice the compilers' time afterwards. On one server, no difference |
| `CICompilerCount=18`; no tiered compilation; a young generation of 768 MiB | 16; 13; 20 |
| JDK 25 | Over 30, with 0.9 cores in the serial collector and 7.3 GiB resident. A repeat at 900,000 events/s on four cores caught up with 1.9 GiB. The cause was not isolated |

## What remains, in order

1. Find why 3 million trucks have latency peaks, and stall longer than on `9acb93c8`. Repeat the unfused cold start on JDK 25, with a collection log.
2. Measure the unfused job on nine servers, and 10,000 gateways with [higher thresholds for I/O loops](io-loops.md).
3. Fewer threads in a commit, for latency targets; fewer logged bytes, for unfused jobs.
4. The lists in [record-path.md](record-path.md#what-remains-in-order) and [compiled-chains.md](compiled-chains.md#what-remains-in-order).
