# Overlapping a task's reads

## Problem

0.75% of the large target's events look up an old entry inside job code, and each such read left the task idle. With reads of 2 to 10 ms, as on [three machines](large-target.md), a task processed 12,000 of its 500,000 events/s.

## Options

| Option | Verdict |
|---|---|
| More partitions | The rate still follows the latency, and 6 ms would need 40 times as many |
| Read a step's keys and entries together, and wait | A step of 512 records has four lookups. Hiding 6 ms takes thousands of records, which leave the processor's cache |
| Abort `process` at a miss, and repeat it | Needs no change of the job, but repeats its effects on fields and mutable records, and runs its `finally` blocks. Rejected as a default |
| Continue on another thread while one blocks | Two calls would interleave in one operator's fields |
| Run a second operator ahead, and discard its writes | Doubles the job's CPU time and its external effects |
| **Defer the record; the operator repeats its lookups in `prefetch`** | Chosen. `process` runs once, and the hint cannot change a result. Keys need no hint |

`prefetch` calls the ordinary getters, and a miss aborts it with an error without a stack trace. So every kind of state supports it without a second API, but each read path must stay consistent when it is aborted.

A deferred record counts as consumed. It therefore exists only within one action of the task, and no checkpoint, upgrade or watermark has to know of it. The price is a wait for the last reads at the end of each time slice, so a slice
lasts eight such waits, up to 150 ms. Each channel type behind a keyed stage has that key in its ordering, so other keys may overtake. Marks derive from the order of all records, so jobs with event time defer nothing.

## Measurements

    LD_PRELOAD=slow-reads.so READ_DELAY_MICROS=2000-10000 gtflow bench --preset routine --nodes 1 --partitions 1 --trucks 100000 --rate 500000 --fill-rate 1000000 --gateways 4

| One run each, on six shared cores of an Intel Xeon | Events/s | Latency |
|---|---|---|
| `99affc4f` | 11,000 to 15,000 | Growing |
| Deferred records, and 128 reader threads instead of 16 (made together) | 500,000, exact, at 520,000 for each CPU-second | p99 of `billing` 0.6 to 0.7 s in most intervals; 1.4 s in all, with one spike of 2.1 s |

The injected disk has unlimited parallelism. Bursts of 64 events of missing keys reached only 400,000 to 1,000,000 events/s there, since 8,192 deferred records were 128 keys. The limit was doubled, which was not timed.
A read costs about 45 µs of CPU time, half of it in wake-ups. Reader threads now take 0.5 ms of reads each, which lowered their share from 12.7 to 11.3%, within the noise.

The simulation detects a record that overtakes its key, and a checkpoint that omits deferred records, both at seed 0.
