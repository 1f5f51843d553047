# Completeness by event time

## Problem

An invoicing job took 416 lines, 230 of them workarounds for money, dates, a shared tariff table and closing a period. Windows closed on a timeout,
so their results depended on timing. The aim was results that depend only on the input. `examples/invoicing` now has 137 lines.

## Where lateness is decided

A record must be late against its own producer's mark, since any other mark races with it. Something must therefore see each producer's whole sequence.

| Option | Consequence |
|---|---|
| The client or HTTP relay derives marks, and sends them to every partition. Not built | Any source key works. But clients must parse times without the job's code, and a resumed producer must regenerate equal marks. A record that goes to all partitions also breaks the one-partition rule on which resume tokens, repartitioning and Kafka intents rest |
| **The producer's name is a field, and the source's key** | One task sees the sequence. A mark is an ordinary line, so no client, relay, connector or backup code changed. The records need a shuffle after the source, and one core parses each name |

A derived mark needs new support from each of its devices. Keeping the highest times instead would let wrong clocks accumulate until they outvote the rest.
The grace period belongs to the source, because no late record ever reaches a window.

## Marks in channels

A complete channel's record begins with its time, and a mark is a record with an impossible time that goes to every receiver. Channels therefore needed no change.
`MarkTracker` stores each sender's last mark under one reserved key of the keyed state, so it shares a checkpoint with the input positions. Broadcast rows are stored there too.
A repartitioning drains complete channels; each new task imports that key, keeps the rows, and discards the marks, which every sender repeats when it starts.

A stage fires all timers before one mark before it takes the next. Otherwise a backfill, which always has a due timer, would never pass a mark on.
Machines do not combine marks: one mark costs one record on each link.

The first version allowed an event-time stage to be fused with the stage that follows producers. Its partitions then had different final times, which a repartitioning
cannot merge. Those flows are now unordered, so they are never fused.

## Sorting

All operators but the fixed windows run behind one sorter, so sessions need no merging and a join no version history.

| Delayed or simultaneous events wait in | CPU of the whole job for each record | Closing 500,000 records of 10 keys |
|---|---|---|
| A binary heap in map state | At least 9.7 µs; the task fell behind | 8 to 20 s |
| **A list that is sorted and merged when needed**; only short runs use the heap | 2.9 to 3.5 µs | 0.6 to 0.7 s |

These are single runs on a shared machine, which was busier during the first. Unlike the heap, the lists spill to disk.

## Checks

`EventTimeJobTest` generates graphs of all operators and compares each sink with a batch computation, at a finite mark and at the end. With
`-Dgtflow.generatedJobCount=60`, it passes 480 seeds in the testkit, and 60 in simulated clusters with power losses, stops, upgrades and repartitionings.
