# The large-state workload, and where the spilling store spent its time

[Benchmark](../docs/reference/benchmark.md#large-state) has the presets. This entry has their traffic, the decisions behind it, and the last measurement of the store that spilled keys to a local file.

## The traffic

The presets have 20 gateways (`cluster`: 40) and a customer for every 100 trucks. `bench/slow-reads.c` simulates a slow disk.

| Phase | Traffic |
|---|---|
| Fill | Each truck sends a whole window, in bursts of 64 events, at `--fill-rate`. Its events are a second of its own time apart, with noise in every field |
| Warm-up and measurement | A sliding tenth of the trucks is busy, with rates that differ 31-fold, and is replaced within a minute. 2% of the events come from uniformly chosen trucks |
| | 0.6% of the lines are duplicates of uniform age, 0.1% have an old `seq` and time with one changed field, and 0.1% are copies at the window's edge or beyond it |
| | One event in a million parks its truck, which returns when its retirement has been read |
| | Each minute one gateway is silent for 1 s, repeats its last 2 s under a new producer id, and sends its backlog at full speed. That backlog's latency counts from the reconnection |
| | `--outage-gateways 0.3` does the same to 30% of the gateways for 5 minutes, and prints a `stall` line whose affected keys are their trucks |
| End | All trucks park, and must retire |

| Line | Definition |
|---|---|
| `remembered events` | The reference's count of distinct accepted events within their windows. With `--processes`, add those of all processes |
| `disk of all nodes` | The size of their files, and `read_bytes` of their processes |
| `peaks of one node` | The highest resident size plus page cache of its files, and the highest file size, sampled five times a second during the measurement |

## Checking 20 billion remembered events

Storing a 64-bit hash and a time for each would take 320 GB in the load processes.

| Option | Decision |
|---|---|
| The generator tells the checker which lines are duplicates | No: a mistake in the generator would become the expected output, and recorded input could not be checked |
| The checker assumes that each truck's events are those of a counter-based random function | No: nothing would verify that premise |
| **The function is only a dictionary.** A truck's model holds one range of events that it has compared with the function, and stores every other event | Chosen. It is exact for any input and uses no hash. With another seed it stores everything, and a test requires equal verdicts from both |

On an Intel Xeon virtual machine, generating and modelling a line took 1.1 µs, about the same as for the default load.

**The window's edge.** With independent jitter in each time, one copy in several hundred would lie exactly on the edge. So the jitter repeats after `dedupMs`, apart from one bit.

## Checking retirement

Whether a truck retires between two lines depends on the cluster's time, which the checker cannot know to the millisecond. Waiting for each retirement before the truck's next line would
block its whole gateway after a stall. Instead the generator avoids the ambiguity: an ignition 0 event is followed by another event at once, or the truck is silent until its `retired` record
has been read. The model follows the records, and requires each of them once, never before the timeout. Every run ends by retiring all trucks.

So the benchmark does not send a line just before a deadline. `FleetLargeStateTest` does, in virtual time.

## The job

A retirement must delete the remembered events, the plans and the segment between the same two events, also without fusion. A timer in each stage would race with the others. So deduplication shares the
join's stage, which has the only timer, and sends the retirement to the window on the events' own channel. With both parameters 0 the graph and the state are unchanged.

A duplicate counts as a valid line, so it postpones a retirement.

## Where the time went

Commit `b36e6afd`: the ordered map, on the store that spills. Three servers with heaps of 614 MiB shared four cores of a busy Intel Xeon virtual machine with the load. One run each, all exact, at a fifth of the target's rate.

    gtflow bench --preset routine --gateways 4 --retire-ms 10000 --rate 300000 --trucks 60000 --warmup 15 --duration 60

| Remembered events | 10 million | 30 million | 60 million | Target, at 300 million |
|---|---|---|---|---|
| `billing` p50; p99 | 188; 317 ms | 215; 452 ms | 382; 3,033 ms | p99 1 s |
| CPU time for each event | 2.3 µs | 3.8 µs | 6.6 µs | 2 µs |
| Peak memory of a server: resident; with page cache | 406; 449 MiB | 783; 897 MiB | 789; 1,179 MiB | 1,024 MiB |
| Peak disk of a server, for each remembered event | 77 bytes | 76 | 71 | 30 |
| Written; read from the devices, for each event | 108; 49 bytes | 224; 73 | 366; 496 | |

At 60 million the store fell up to 8 s behind at the end of the fill, so 30 million is the largest size that it held. **A kill at that size stalled the server's keys for 58 s**, and its restart 60 s later
stalled all keys for up to 77 s. With `plainState=true`, 5 million events took 4.1 µs each.

The limit is about 0.6 µs an event: 0.4 for the job without deduplication, and an estimated 0.2 to append an entry of 10 bytes, write it on three servers and merge it a few times. Reads are needed for 0.8% of the events.

| ns for each event, over 15 s | 30 million | 60 million |
|---|---|---|
| Truck tasks | 1,603 | 4,240 |
| Of which, by a profile: loading spilled keys | 15% | 40% |
| Checkpoints; spilling, which is mostly inside them | 23%; 10% | 26%; 21% |
| Adding an event; expiring one | 19%; 13% | 13%; 8% |
| Parsing | 6% | 2% |
| Collector | 435 | 1,513 |
| Main loops | 624 | 631 |
| Journals | 222 | 280 |
| JIT compilers, after two and four minutes | 1,228 | 747 |

At 60 million, a truck task computed for 42% of the time, and its collector stopped it for another 15%. It also blocked 500 times a second, against 42 at 30 million. The three tasks were within 6% of their mean, so no
server was last: a key's load and spill grow with its window, and every server paid them.

## The same on runs

The first version of [the store on runs](state-cache.md), on the same four shared cores. One run each, all exact.

| Commit; remembered events; events/s | `0f3bdc6a`; 30 million; 600,000 | `dc13e897`; 100 million; 400,000 |
|---|---|---|
| Truck tasks, ns an event | 1,005 | 1,748 |
| Of which: adding; expiring; checkpoints and flushes | 19%; 21%; 18% | 25%; 12%; 25% |
| Main loops; collector; compaction | 408; 200; 140 | 470; 240; 135 |
| Writing extents; reading pages | 254; 85 | 152; 195 |
| JIT compilers, after one and three minutes | 1,375 | 288 |
| Peak disk of a server, for each remembered event | 38 bytes | 28 |
| Stall after a kill; after that server's restart | | **3.0 s**; 3.4 s |

The routine case at its full size and rate ran once, at `11cb0896`, with four cores for each server. **It did not hold the rate.** Its 295 million events were exact, but the fill was three minutes behind when the run ended. From second 30 to 220
it mostly took 100,000 to 460,000 events/s on under four cores, and afterwards 1.2 to 1.8 million, also with a server down. The machine's host withheld 720 CPU-seconds during that run, so whether the store waited for a disturbed disk or for
itself is unknown. At 1.2 million events/s the nodes took about 3 µs an event. A server's peaks were 858 MiB resident and 4.5 GiB of disk.

[The next entry](large-target.md) explains that fill, and has the later measurements.

## What remains

1. `--memory-limit` evicts twice a second, so peaks exceed the limit by up to 40%. A memory cgroup for each node would enforce it exactly.
2. With `--retention`, sinks are not read a second time after a fault. That needs checksums for ranges of offsets.
3. The preset `cluster` has not run.
