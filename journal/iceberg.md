# The Iceberg archive and its replay

Records had to be kept for years, queried and replayed, and each of these needed a hand-written tool. The targets were 1.5 million raw lines a second
on 4 cores, one truck's month without a full scan, and a replay of 3 million records a second.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| A key's order | `_position`, a counter of the records as the reader returns them, committed with the cursor | Partition and offset: a replay would need the history of splits. A counter for each key: unbounded state in each snapshot |
| Replay order | Load whole commits, and scatter them by position | A merge by key needs less memory, but keeps only the table's key in order, not a source's other key |
| Resuming a replay | The position is the producer's sequence number, and a tag identifies table and range | A saved file offset would not survive a compaction |
| Fencing | A wrapper of `TableOperations` checks the writer in the metadata that the catalog then replaces | A snapshot validator does not cover schema changes or expiry |
| `type=hadoop` | An own catalog with the same layout: `link(2)` or `If-None-Match`, and synced files | Hadoop's rename is not exclusive on a local disk, and its files are not synced, which `--trim` needs |
| Deleting old metadata | A commit lists the versions afterwards, and is of unknown outcome unless its own is the highest | Otherwise a paused writer recreates a deleted version, believes it committed, and trims |
| Exact types | Natural columns, and `_exact` for the rare value that does not fit; decimals as text | `decimal(38, s)` loses the scale; nanosecond timestamps need format 3 |
| Migrations | Each version's schema and rules are table properties, and a replay applies them | Reading old rows by the current columns loses defaults and renamed constants |
| Dependencies | 63 MB in `lib/iceberg`, with five jars for Hadoop's `Configuration` | Hadoop's shaded client and the AWS bundle |

## Measurements

40 million lines of 60,000 trucks in random order; `-Xmx4g`; three cores shared with one node, on a machine whose load varied from 15 to 80. Times are seconds.

| Sink | Wall | CPU |
|---|---|---|
| Unsorted, first version | 22.5 | 52.0 |
| Unsorted, with prefetching and no dictionary for distinct columns | 21.6 | 52.7 |
| Also huge pages | 20.7 | 51.5 |
| Also an ASCII check by words | 19.1, 19.8, 23.8 | 46.8, 47.4, 59.4 |
| The same with G1 | 23.0 | 57.0 |
| Sorted, keys in a `HashMap` | 27.5, 32.1; at a load of 79: 36.2, 38.7, 40.1 | 66.4, 75.3; 83.3, 92.3, 93.0 |
| Sorted, `KeyIndex`; then the `HashMap` again | 25.1; 31.2 | 62.4; 76.1 |

The differences are near the noise, and the last row is a single pair. Prefetching showed no gain of its own, but that run was unsorted, so its reads were sequential.

| Replay into the fleet job | Wall | CPU |
|---|---|---|
| Unsorted table | 17.8, 18.2, 21.1 | 28.8, 29.2, 34.4 |
| Sorted table | 17.0 | 33.4 |

In the slowest of these runs, the sending thread took 4.6 s, the network thread 3.8 s, and the three readers 15.3 s together. No thread therefore limits a replay
below 8 million records a second, and 3 million need about 2.5 cores beside the cluster's. That rate was not measured.

**The target of 3 million is missed.** A later table of 35.4 million lines took 19 to 27 s, with 38 to 55 s of CPU time in the connector and 12 to 17 s in the node, on three cores at a load of up to 60.
That needs about 4.3 cores for the target. In one profile, reading took 35% of the connector, collections 33%, most of it page faults and copies, and sending in the order of positions 23%.

Reusing the slabs of sent windows, and reading a file's row groups in parallel, took 18 and 23 s with 35 and 47 s of CPU time, which is no clear gain. It was not kept.

## Binary sources

Only the job can encode its own format, so a replay passes each record in the job's encoding, marked by a reserved timestamp (`DecodedInput`). The Kafka port and `kafka-source` never pass that timestamp.
The table lacks the input partitions. Spreading keys over them would make records late in a partition that was added later, so all go to partition 0, and one task decodes them.
They derive no marks, since the archive has not kept the order among devices.

## Failures and wrong guesses

- A sink's endpoint had no key, so the first tables were unsorted, and no test noticed. A query for one truck did. The test now asserts the sort order.
- SeaweedFS 4.18 refused the AWS SDK's chunked upload with "The Content-Md5 you specified is not valid". Chunking is off where an endpoint is configured.
- A superseded instance reported `cursor_trimmed`, because its successor had trimmed the sink. It now reports the takeover.

## Fault runs

- 3 million lines to SeaweedFS with `--trim` and `--commit-seconds 0`, while the connector was killed every 4 to 9 s, and a node and the S3 server once each.
  PyIceberg and a replay both gave every line once, in each truck's order.
- A replay of 40 million lines was killed after 1.5 and 6.7 million. The job got each line once, in its truck's order.

## Remaining work, in order

1. Test REST and PostgreSQL catalogs, and a table that Spark has compacted.
2. Measure both commands on cores of their own, and for an hour at the peak load, where there are 15,000 commits a day.
3. Delete the files that a crash leaves, and apply row-level deletions in a replay.
4. Tell clients a source's event-time producers, so that `--producers` and the second read after a crash are unnecessary.
5. Merge small files also while commits follow each other without a pause, and those of earlier schema versions.
6. Time a replay into a binary source, and run one into a keyed binary source on a real cluster; only the testkit has.
