# Timers

Each key had one wall-clock timer in each stage, which expiry, windows and the operator shared. That had caused five bugs, and
one more remained: a key that sent steadily through a 6 s stop of its job looked idle afterwards. Its window split, and its
state expired with a count of 1,455 instead of 2,000. Timers also starved, because a round ran 64 of them and then a whole input
batch: under a backlog, 100 ms timers fired 35 s late.

## When is a key idle?

These options were compared by counterexamples.

| Option | Result |
|---|---|
| Do not fire while the task has queued input | After a stop the queue is empty, and the records wait in the producer. Behind a channel they wait in the sender. Under a lasting backlog no state expires |
| A checkpointed clock that runs only while the task is current | The same gap behind a channel, and stored deadlines would need a migration |
| Marks on every channel | Idle tasks would have to tick, and every job would pay |
| **Poll a watermark while an idle timer is due** | Chosen. Jobs without idle timers pay nothing, and neither do keys that stay active |

A source's watermark is the arrival of its oldest queued batch, less the backlog that producers report. A sender passes its
watermark on once its receivers have acknowledged the output before it. Records in a blocked pipe in front of a producer have
no time at all, so a watermark also carries the last interruption, and producers get one timeout after it to send again. Data that
is replayed at least as fast as it arose brings an active key's next record within that time.

A stall of one source partition also delays the others' input once it fills a producer's buffer. They saw nothing of it, and split
windows of 65,000 records into 45,000 and 20,000. Polling the other partitions would cost a quadratic number of requests, and would hold
timers while producers still have capacity. Instead a blocked producer probes all partitions, and reports for how long it has been blocked.
A relay reports the same for HTTP requests that wait. The first report took 1 to 4 s, so shorter timeouts still split. It now leaves within 500 ms,
and a source's watermark trails by 1 s for it. Every idle timer therefore fires 1 s later.

The price is that one suspended task delays all idle timers behind it and behind its senders' channels. Any key could be waiting there.

## Timers that are due together

After an outage many timers are overdue at once, and the first version fired them in the order of its data structures. Four
results were wrong, each because a callback that has yet to run is input that waits.

| Case | Result | Rule now |
|---|---|---|
| A 30 s window feeds a 40 s window, and the job stops for 40 s | Counts of 2 and 1 instead of 3, fused or not | An idle timer waits for earlier upstream timers, and a sender's watermark does not pass them |
| Two idle timers in one stage | They fired in the order of declaration | The earliest deadline fires first |
| A late timer calls `resumeLater` under expiry | The state was cleared before the resumption | Resumptions are checked before each idle timer, not once in a run |
| A repartitioning fuses a channel that has a backlog | A timer's record overtook 2,414 earlier ones of its key | Timers and resumptions upstream of that backlog pause, like the inputs |

The price is that a short idle timer may wait for the 30 s that an earlier, longer one gives producers after an interruption.

## Cost for each record

An idle deadline is a field of the key's row, so postponing it is one store and a one-byte difference in the checkpoint. The queue
is not checkpointed. It keeps the old deadline, and reads the true one when that has passed.

## Slow code

A task checked the time only between batches, which took 70 s at 2 ms a record. Reading the clock for each record would cost a tenth
of the fleet job's time. Instead each input adapts its slice, from one record up to 64 KiB, to take about 10 ms.
Due timers run before input for up to 200 ms at a time, so expensive
timers throttle the records that set them.

Code that turned slow suddenly still ran one whole slice. With three servers at 20,000 records/s, a stage that took 100 ms a record for
21 s stopped all output and timers for that time. A slice cannot end early: its stateless stages have already processed all of its records.

| Design | Longest output gap | Latest timer | Cost in `gtflow bench`, alternating runs on noisy 8-core virtual machines |
|---|---|---|---|
| Before | 21.9 s | 21.8 s | |
| A slice is 0.5 to 1 ms of input, at any rate | 0.6 s | 0.4 s | 8 to 24% at the peak load, in four pairs. The guess had been under 1%; the cause was not profiled |
| Seven records while an input has under 10,000 a second (chosen) | 1.1 s | 0.8 s | None measurable at the peak load: 1.73, 2.20 and 1.82 million events per CPU-second before, 2.35, 2.08 and 1.77 after. 6 and 11% with `--partitions 32 --rate 200000` |

Above that rate, and in an input's first half second, a slice still has up to 1,024 records. The short slices later became
[steps within a large slice](worker-cost.md#slices-and-steps).
