# Sequence numbers for each producer

**Problem.** A producer's position was a count and a checksum for each partition. The counts (100, 80) say nothing about half of a partition, so
they could not be split or merged. Retired tasks therefore kept them for ever, every handshake probed every task of every generation, and a
resume token grew with each repartitioning. The Kafka source saved each record's offset and hash before sending it, to turn counts back into offsets.

## The protocol

A producer numbers its records across all ranges. For each producer, a task stores `ProducerPosition`: "all of my records below *s*".

| Rule | Where | Without it |
|---|---|---|
| A batch has all records of the task's range in an interval of numbers, and starts where the range's previous batch ended | `PartitionStream` | An idle range would need a message for each append |
| A task accepts a batch only if it starts at or below its lowest subrange | `SourceReceiver` | A lost batch would be skipped |
| A split copies *s*. A merge keeps each parent's until the whole range has passed it | `ProducerImport` | The maximum loses records, and the minimum repeats them |
| The holder of a grant omits what any subrange has | `StoredRanges` | Repeats. The task cannot do it, because a record need not contain its key |
| A new instance sends nothing until its stream has matched every stored checksum | `StreamVerifier` | Different input would be skipped or stored |
| A resume token lists the number that each range must have reached | `StreamCoverage` | A range that lost records in a restore would look idle |

A task id states its range, which never changes, so a batch need not repeat it.

| A checkpoint inside a batch | Verdict |
|---|---|
| Forbid it | No. Backpressure can stop a task at any record |
| Store "*s*, and *k* more records of this range" | No bytes on the wire. But a child would need its parent's range to count them, and Kafka may compact some of the *k* |
| Send each record's number | Chosen: a varint gap, which is one byte up to about 30 partitions and at most two up to thousands |

No checksum is known at such a number, so a position has that of the end of the append. A successor must repeat the input that far, as it must
for any other range that got further. While a suspended task has given no grant, a predecessor may still store a prefix that ends anywhere, so
only then does the producer keep a checksum for each record.

New tasks read their parents' tables in the same pass as keyed state, so the positions switch with the plan. Fetching them from the retired tasks
later would have needed no hook in the import, but a second protocol to tell when those may drop them. An open producer keeps a grant in the new
task: as a closed anonymous id, a full table could delete it before it returned. Probes add the highest inherited epoch to their rising
numbers, since a new task's own start low, and a dead predecessor's claim could tie with its successor's.

`simulation/check-mutations.sh` breaks these rules. Random seeds find a merge that keeps the highest position only rarely (first at seed 56), and no test found a wrong
position inside a batch until `checkpointInsideABatchKeepsExactlyTheProcessedRecords` was added for it.

Each child copies its parent's whole archive of idle ids, so an import is refused if those copies exceed the node's buffer budget. A repartitioning used
to be the remedy for a full archive, because it left the old one behind; now that takes a new source.

## Positions of format level 3

They equal no *s*, so they stay as they are (`InheritedPositions.Counted`), and pass to every task that overlaps their partition. We planned to drop
them once the producer had passed them. That is impossible: an old resume token has no checksum of the whole stream, and none can be derived from
those of its partitions, yet an instance with that token and one that starts at record 0 must agree. So the stream's checksum leaves out the counted
records, and their positions stay for as long as the id. Their number is fixed at the upgrade. New tokens do not contain them.

A job that was repartitioned before the upgrade still has its retired tasks probed, until its next repartitioning imports all their tables
(`JobDefinition.firstProducerGroupId`).

`CountedPositionTest` continues from disks that revision 9acb93c8 wrote: two generations with gaps, an archived id, and two interrupted HTTP requests.

## The HTTP relay

| Option | Verdict |
|---|---|
| Ranges store a position for each HTTP producer, and the relay keeps no state about requests | Not built. After a merge only a client that knows the subranges can omit stored records, so a relay's successor would ask every range about each of thousands of producers. It would also still need each request's ranges, to tell an idle range from one that lost records |
| The relay checkpoints after forwarding instead of before | Not built. Stored records would have no entry in the history against which repeats are compared |
| The relay is one numbered producer, and logs each request's numbers and ranges | Chosen |

That removes the logged byte for each record and the bitmaps of missing records: a range lacks a suffix, so one number describes it, in any later
range map. But `OpenRequests` is about as long as the `TransferTable` that it replaces, and `RelayOutbox` kept its queues, so the expected deletion did not happen.
`LegacyTransfers` converts the old section. A relay [reroutes its queues](range-cursors.md#producers) when the range map changes.

## Kafka

A record's number is its offset, plus a shift after an accepted truncation (`OffsetNumbering`). Compaction makes checksums useless, so the
position carries the record's leader epoch instead, by which a restart detects a truncation of records that only the job remembers. A new shift is in
the job's bookmark before any record uses it. This deleted `CutFinder`, `UnverifiedRecords` and the writing of intents, and fixed the known issue about a
backup's cut. `CountedConversion` resolves an old position once, from its intents or else by reading the records again.

We killed revision 9acb93c8's connectors and cluster in the middle of a send, with and without keys, and continued with this code: once with the intents and once
with the state topic deleted. All four jobs had each of their 400 records once. `CountedConversionTest` keeps two of those positions.

Two things got worse. An idle range stays behind, so if Kafka deletes records that were sent but whose position was not saved, the connector often cannot prove that the job has them, and asks
for `--skip-deleted`. And an old backup whose last records Kafka has deleted now needs `--skip-unverified`, where `CutFinder` could often count back.

The first was a tested promise: `sourceSkipsOnlyDeletedRecordsOnRequest` now expects that request where a range was idle. Saving, before each send, the number that each range
will have reached would restore it, for one Kafka transaction in each poll. That is not built.

## Cost

`gtflow bench` with three servers at 1.5 million events/s, on an otherwise idle 32-core AMD EPYC that ran the three cases on separate cores. Three alternating runs of
the first version against its parent commit, 20 s after 55 s, all with exact output. Figures are cores.

| Case | Servers, before | After | Clients, before | After | Batches that a server receives each second, before; after |
|---|---|---|---|---|---|
| 3 partitions | 0.90, 0.82, 0.76 | 0.84, 0.93, 0.82 | 0.39, 0.35, 0.33 | 0.40, 0.40, 0.38 | 219 to 220; 218 to 220 |
| 300 partitions | 2.80, 2.52 | 2.87 | 0.52, 0.49 | 0.65 | 8,062 to 8,108; 8,059 |
| 10,000 producers | 1.30, 1.15, 1.15 | 1.27, 1.35, 1.24 | 3.06, 2.76, 2.58 | 3.18, 3.36, 2.94 | 13,325 to 13,366 bundles; 13,273 to 13,354 |

With 300 partitions, one run before and two after were still catching up from their start, and are left out. The network carries about one byte more for each event.
The unchanged generator's CPU varied by 15% between runs. Divided by it, the servers were equal with 3 partitions and 4% higher with 10,000 producers, and the clients were 5 to 15% higher.

The client had a map entry, a table update and three arrays for each batch. It now shares one array of gaps and one of hashes in each append, and updates the table only for a
token; a task decodes numbers a second time only if a checkpoint splits the batch. The same comparison for that version, 12 s after 44 s:

| Case | Servers, before numbering | Now | Clients, before numbering | Now |
|---|---|---|---|---|
| 3 partitions | 0.82, 0.77, 0.72 | 0.77, 0.73, 0.66 | 0.39, 0.38, 0.37 | 0.41, 0.39, 0.37 |
| 10,000 producers | 1.41, 1.27, 1.20 | 1.37, 1.15, 1.08 | 3.16, 3.06, 2.91 | 3.15, 2.99, 2.85 |

With 300 partitions, neither version had caught up in any run. That start, in which the optimizing compiler takes up to a core of each server, deserves a look of its own.
At lower rates, on three cores of a busy machine, 12 s after 35 s:

| Case | Servers, before numbering | Now | Clients, before numbering | Now |
|---|---|---|---|---|
| 3 partitions, 600,000 events/s | 0.57, 0.51, 0.58 | 0.54, 0.66, 0.54 | 0.20, 0.22, 0.22 | 0.20, 0.26, 0.22 |
| 300 partitions, 200,000 events/s | 2.36, 2.30, 2.41 | 2.51, 2.50, 2.38 | 0.33, 0.40, 0.25 | 0.22, 0.22, 0.31 |
| 10,000 producers, 300,000 events/s | 0.58, 0.71, one run behind | 0.53, 0.58, 0.61 | 1.09, 1.39 | 1.14, 1.16, 1.31 |

Equal CPU is thus shown within the noise for 3 partitions and for 10,000 producers, but not for 300 partitions at the full rate. HTTP and Kafka were not measured.
