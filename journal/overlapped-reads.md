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

## A tail of slow reads

On [64 servers](large-target.md#64-servers), a cold task loaded only 600 keys a second, although 256 pages may be in flight. Some server is always paused by its collector, and a batch of 32 pages completes with its slowest one.

A copy of `slow-reads.c` delayed 8% of the page reads by 20 to 140 ms, and the others by 3 ms. One task with 150,000 trucks and 47,000 events/s was restarted, with `--fault cold_restart`, and so had a backlog of 15 s.

| One run each, on five shared cores | Seconds until it was current |
|---|---|
| Batches of 32 pages | 21 |
| Slices of up to 600 ms instead of 150 | 19 |
| Those, and deferred records for 100 ms of job code instead of 20 | 17 |
| Both, and batches of four pages | 11 |
| **Only batches of four pages** | 10 |

The first guess, that the drain at the end of a slice was the limit, was therefore wrong. The real cluster gained less: with all three changes, a successor loaded 600 to 1,150 keys a second under another traffic, while a member was down.

## Checks

The simulation detects a record that overtakes its key, and a checkpoint that omits deferred records, both at seed 0.
