# Chained jobs

**Problem.** A second job could read the first one's output only through an external reader and producer. That lost the marks, checked no types, and nothing kept a retention from deleting unread records.

## Who reads

| Option | Verdict |
|---|---|
| A relay task reads the sink, and acts as a producer | Not built. It must checkpoint its interleaving of partitions before it numbers records, which adds a hop and a commit, and one task limits the rate |
| Each sink partition is a producer, whose offsets are its sequence numbers | Not built. Children must wait for their parents' acknowledgments, and the producer table grows with each split |
| Each source task reads the partitions that overlap its hash range, with its cursor in its checkpoint | Chosen. It reuses the client's reader (`JobReader`), needs no shuffle, and splits like any task |

A split copies the cursor. A merge keeps one reader for each parent, until their cursors agree on the partitions that they share (`PositionJoiner`). The least of two cursors would need one reader only,
but a finished partition has no offset, so it cannot always be expressed.

## Which task gets a record

Every record has one hash within its partition's range. Tasks are at different offsets, so that hash must never change.

| Record | Hash |
|---|---|
| Its block has hashes | The stored one, which no change of the consumer's code affects |
| Otherwise, for a source without a key | A function of its offset |
| Otherwise, for a source's unchanged line | That of its key field |
| Otherwise: blocks of earlier releases, unfused sinks, keys that only a producer knew | The consumer's key selector. A failure or a foreign key goes to the task with the partition's first hash, whose keyed stage reports it |

Giving all of the last kind to one task would lose a key's order at each split of the sink. Reading all partitions in every task would accept a sink with another partition count than its keyed stage,
but multiplies the traffic, so such a link is rejected.

### A new key selector

While task B has passed records that task A has not, another selector can give one of them to B, which has skipped it, or to A after B has processed it.

| Option | Verdict |
|---|---|
| Drain to a common offset | Not built. A reader takes its partitions in any order, and a suspended task cannot drain |
| Run both selectors on the records between the offsets | Not built. They may be hours of backlog, and change until the sources pause |
| Refuse only with `--keys-unchanged` or `--allow-regrouping` | A stage without state passes without either, and so does a change of unsampled keys |
| Refuse any new code while such records exist | Chosen. Each task stores how far it has used the selector in each partition (`SelectorEnd`). `SelectorGuard` compares that with all cursors after the new tasks have restored, when neither can move |

The fix of a suspended task must remain possible, so two options together override the refusal. `--allow-data-loss` alone may have been passed for a removed field.

Records from when the sink had another key are in no order by the new one, so reading them would break the source's type. They still suspend the consumer, whose error now names that cause.

## The block format

`RecordAttributes` are columns beside the compressed records: four bytes of hash for each record of an ordered sink, and for `writeEventsTo` also the times as differences, and one mark. Unordered sinks store nothing for each record.
A checkpoint section has no version, so the attributes follow its history as a second trailer.

**Wrong guess:** that an absent record component decodes to null. It decodes to zeros, which gave every old block the mark 0. `StoredBlockTest` found it, and the mark is now an `Optional`.

## Marks

`writeTo` could not keep marks, since another graph would not implement the deployed one of an existing jar. A mark is a promise about a range of keys, so a sink with marks must be ordered:

- Behind an unordered channel, a merged partition gets records that waited at either parent, so one task's mark would not hold for the records that it is given later.
- Behind an event-time operator, the existing refusal to add a producer for a final time also protects the sink's mark.

A consumer keeps the highest mark of each hash, since a child of the sink starts without one. A mark needs no record: it causes a checkpoint, and ends readers' waits.

## Holds

The metadata names the consumers. Before a retention check or a trim, the sink's node asks their tasks for their durable cursors, and one that has not answered holds everything. So nothing is stored for a hold, and none can outlive its job.
Pushed reports would have to reach every finished partition again after each failover.

A node with old metadata would not know a new consumer, so it refuses that job's reads until it does. A trim deletes up to the hold before it fails, or an archive with `--trim` would free nothing beside a consumer that lags.

## Types

`JoinedGraph` connects the graphs by a channel, so the rules that look upstream cross jobs too. Elements are matched by field name: with equal schemas, neither job could ever migrate first.
Two commands may check at the same time, so each source task repeats the check of its own link when the upstream job changes.

## Measurements

`bench/chained-jobs`, three nodes with `-Xmx1500m` and the load on three cores of a machine whose load was about 35. Records have about 65 bytes and 10,000 keys, and the consumer checks each key's order. CPU time is that of all nodes.

| Case | Upstream job | Consumer |
|---|---|---|
| Latency from the send at 100,000 records/s, p50 / p99 | 171–178 / 293–318 ms | 212–219 / 337–375 ms |
| The same at 10,000 records/s with `--latency 20ms`, one warm run | 11 / 18 ms | 15 / 26 ms |
| Backlog of 1,000 records, `resume` until `flush` returns | | 151–290 ms |
| Backlog of 10 million, 3 partitions into 3 | 610–1,070 ns/record | 340–500 ns/record, 5.5–7.2 million/s |
| The same, 12 into 1 | | 341 ns/record, 4.4 million/s |
| The same, 1 into 12 | | 1,095–1,935 ns/record, 2.1–2.6 million/s when warm |

The last row was the worst gap, since every task decompressed every block: 1,483–2,323 ns. A node's tasks now share decoded chunks. The first run after a start, 1,935 ns, gains nothing,
and a cache of 2 MB instead of 8 MB gained little. The runs were repeated, but did not alternate.

## Failures

- Idle timers fired during a backlog. Only one chunk is in the source's queue, and the others' waiting time was not counted. The first test had a single chunk, and passed.
- Routes encoded a job's endpoints without the components of format level 4, so a producer did not learn that a source takes none.
- A run showed a sink's blocks in the wrong order. The simulator had resumed a blocked action before the time that it was charged, so later appends overtook earlier ones.
- Minutes of random seeds found neither a hold that follows processed instead of durable records, nor a checkpoint that forgets a partly processed chunk. `ChainedClusterTest` has a scenario for each.

## Remaining work, in order

1. Fetch a shared partition once for each node. Each task still gets all of its compressed blocks, and one that falls behind the cache decompresses them again.
2. Let idle timers wait for the upstream job's own backlog.
3. Align the cursors before an upgrade, instead of refusing it, and refuse at the deploy a sink that still has records of another key.
4. Let a consumer start at the end or at a time, which would also continue one whose upstream job was restored.
5. Orders of two keys, and sinks with another partition count than their keyed stage, can be read only as unordered.
6. A `status` and a `flush` probe every finished partition of the sink.
