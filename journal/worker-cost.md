# What a worker costs, and slices that end early

## Problem

400 processes took [10.0 cores where release 0.1.0 took 8.2](forwarding.md#against-the-release), and started colder. About 0.9 cores were due to
slices of seven records, one fewer than `FieldReader` needs to parse lines as a batch.

Nothing here was run on 400 processes. Each figure is from one run of 21 to 100 processes with 5,000 events a second for each truck task, on 32 shared
AMD EPYC cores with JDK 17. Variants of JVM options ran side by side, as different workers of one cluster. Times are those of threads, from `/proc`.

## Slices and steps

A slice is now prefetched and parsed whole, at any rate. Its records pass through the stages in steps, after each of which the keyed stages are
flushed, the clock is read, and the slice may end (d7d9c85). A step has 8 records below 10,000 a second, and otherwise up to 1,024.

So the rate threshold remains. An interrupt flag would not replace it: a keyed stage buffers up to 1,024 records whose stateless stages have already
emitted, and no checkpoint can be taken until it has processed them. The change was not timed alone.

    gtflow bench --nodes 100 --partitions 70 --stage-partitions ledger=21 --rate 350000 --trucks 14000 --customers 420 --warmup 45 --duration 15

| Both clusters at once, output exact | 1b45a35 | 2d0cd8f\* |
|---|---|---|
| Cores | 2.27 | 2.44 |
| `billing` p99 | 494 ms | 507 ms |
| Deploy; longest latency of the cold start | 4.4; 3.1 s | 8.9; 4.2 s |
| Truck worker, ms per second: task; main loop; compiler | 8.5; 10.3; 0.2 | 10.5; 9.0; 2.0 |
| Ledger worker | 5.8; 14.6; 0.3 | 4.4; 10.8; 2.2 |
| Server: main loop; journal; compilers | 38; 13; 4 | 57; 14; 33 |

\* With an experimental change to the failure detector. Its deploy overlapped the other cluster's cold start, and its threads were sampled 7 s earlier in its load.

A truck worker is scheduled about 12 times a tick. Its task has three wake-ups: the tick, the commit's completion, and the readers' next requests. Its main
loop adds two polls and a pass for each of the task's two outputs, with seven socket writes: two to its server, four to producers and one to the reader.
Parsing is a quarter of the task's time, the keyed stages a fifth, and the checkpoint an eighth.

## The cold start

| A truck worker's CPU time, ms | Start | Deploy | First 5 s of load |
|---|---|---|---|
| Default; of which the compiler | 1,500; 640 | 900; 500 | 610; 340 |
| Static class-data archive, from a worker's list of 4,900 entries | 1,040 | 760 | 600 |
| Also compile thresholds at 0.5, and low ones for loops | 890 | 610 | 600 |

The archive saves nothing once the load runs, and takes 5 s to write. 400 times 0.6 s is 7.5 s on 32 cores, so only a warm-up before the load could
reach a lag of 3 s. None was built.

## Options that were not kept

| Variant | Result |
|---|---|
| Thresholds 50 times higher for the packages that load and link classes, which are about a third of the compiled code | A wrong guess: 170 ms less compilation, but 400 ms more in all, on an overloaded machine |
| Forced inlining of `Words` and `Long.reverseBytes` | Task threads took 7% less in one run, and 1% in another |
| C1 inlines only 15 bytes | 240 ms less compilation; 7 to 8% more in the task and the main loop |
| C2 in workers | 7.5 CPU-seconds instead of 4.1, about 10 s into the load. The steady state was not measured |
| A young generation of 2 MiB | Tasks unchanged; collections cost 2.5 times as much |
| Each worker bound to one core | Tasks 13% less and main loops 3% less, during a cold start on an overloaded machine |
| `SCHED_BATCH` | No change |

## Missed ticks

With the default hot trucks, the p99 of acknowledgments is 640 ms in both versions. With `--hot-events 0` it was 400 ms, and that of `billing` 446 ms.
The difference is one tick, so the largest batches probably miss theirs. The cause was not found.

## Version 0.2.0

On 5876c24a, 400 processes took 12.2, 12.9 and 14.5 cores in seconds 45 to 60. In [earlier runs](overlay.md#many-processes-on-one-machine) on another machine of that kind, 9acb93c8 took 9.4 and 10.3, and an intermediate revision 10.3 to 12.1. So this case has become slower, and no single change was found that did it.

A tenth of that cluster (3 servers and 40 workers, 150,000 events/s, on busy cores, from second 45 on) gave these nanoseconds for an event in the workers:

| Thread | User; system | In it |
|---|---|---|
| Main loops | 2,540; 550 | 58 wake-ups a second in each. Netty and system calls are 37%, decoding 9%, and the periodic load sample 8% |
| Truck tasks | 2,340; 70 | Parsing and the operators are two thirds, and commits an eighth |
| Ledger tasks | 390; 30 | |
| Compilers; collectors | 380; 260 | |

**What stands in the way of 5 cores,** which are 3,300 ns an event with the servers: the truck tasks alone take 2,400, ten times their cost in one warm JVM. A worker has only the C1 compiler, since 391 optimizing
compilers would saturate the machine for minutes, and it processes 1,250 events at a time with cold caches. The profile is otherwise flat.
