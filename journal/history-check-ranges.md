# An independent history check of splits and merges

**The tester was a language model** that wrote none of the checked code. It took the promises from the manual, and read code only to find triggers. Its scripts are not in this repository.

**Problem.** Splits and merges, `mapAsync`, binary sources, expiring state, scoped tokens and the Iceberg connectors landed side by side, and only their authors had tested them.

## Method

Three to six node processes shared three cores with the clients; the offline readers and Iceberg's extreme values had one node and no node faults. About every 15 s, a minority was killed, terminated, paused, cut off or wiped, or all nodes were killed.
Meanwhile up to four clients split and merged random ranges with `AdminClient.changeRange`, and commands repartitioned, aborted, upgraded, migrated, stopped, backed up and restored the job.
Java, HTTP and `send` producers restarted from their latest token, an older one, or none. The builds were from `ff9453b0` to `f04acd6d`, and the first five histories and the offline readers were repeated on the last. The first, with automatic partitions, and the third also ran on `9cdce64e`.

| History | Promises that it compares with the clients' records |
|---|---|
| One input through every channel type, `deduplicateWithin`, three forms of `mapAsync`, expiring state and a binary source with marks. Job code throws or lags, and the service fails. Some runs have `overlay=cells`, `--latency`, scoped tokens or `--partitions auto` | Each sink has each record once and in order, also directly after a `flush`. A record has one idempotency key in all attempts, and shares it with none. Nothing expires early, and no punctual event is late |
| Its readers: followers, HTTP pages, partition readers, `--since`, a consumer that trims, a retention, and old cursors before and after a restore | No gap or repeat. An empty page is the end. A trimmed record is unreadable at once, and each key loses only its oldest records |
| Random operations on all kinds of state and timers, with up to 234 MiB on heaps of 192 MiB. Some runs begin on revision 9acb93c8, with retired partitions | A digest of every read equals a model's. Timers fire once, and not early |
| Every event-time operator | Each sink equals a batch computation up to the marks |
| Conditional `state set`, different repeats, retired ids, a selector that throws, sessions, revocations, `salvage` | No lost edit or stale read. Each refusal holds. No session closes while its key has input |
| 430 producers that end with partly stored input | Their repeats add exactly the rest |
| Kafka to the job to Kafka and PostgreSQL; a binary source with deletions; Iceberg with killed connectors, two writers and extreme values | Each copy is exact, and in each key's order |
| Groups of partition readers that are mostly offline, with trims, migrations and restores | Together they get each record once |
| Sequences of commands: upgrades, backups and drains while tasks are suspended and closed; sinks, states, stages and sources that are removed and added again; all disks wiped in turn | The documented results |

The first and third checkers reported a dropped, a repeated and a reordered record that were inserted into their input.

## Results

About 3,000 single splits and merges, and those of several hundred repartitionings, lost, repeated or changed no stored record. The findings were all at the edges:

| Finding | State |
|---|---|
| After a merge from 4 to 2, two partition readers that started with `--since` got half of the records, without an error | Fixed; see [range-cursors.md](range-cursors.md) |
| Three or more partition readers can reorder a key after repeated merges across their boundaries. They stop unequally often, so "once all have stopped" does not mean at the same partition | Fixed; see [range-cursors.md](range-cursors.md) |
| A backup found no cut in two minutes while clients began about two single changes a second | Fixed; see [automatic-partitions.md](automatic-partitions.md#making-it-the-default) |
| `iceberg-source --between` from the year 1 also sends rows of earlier years, whose column holds the nearest value | Open, and not worth code |

Three times, producers and readers did not all advance within 30 s of a fault. Each time a migration of 10 to 18 s ran meanwhile, on cores that other clusters shared; the cause was not isolated further.

**A wrong guess.** Matching the hash ranges in the readers' messages seemed to identify a common stop. It does not: where keys return to their reader, the two messages name different ranges.
A sound procedure needs a stop that all readers share, or a coordinator for the group.

## Not covered

- Relays at their real size, and disks that lose unsynced writes: the processes were only killed.
- I/O loops under their real thresholds, which three cores do not reach. A build with lowered thresholds, which moved sockets back and forth, was exact in one `bench --fault random` with TLS.
- Of the automatic policy: hot keys, splits by size, added nodes, large state, and faults during its merges. Three runs covered its splits under faults, and one of them its merges without.
- Dead letters of `mapAsync`; Iceberg's JDBC and REST catalogs, and S3; how soon state expires, which each fault delays.

## Changed tests

A second reading of the tests that were changed or deleted since `27ac6747` found two lost assertions, which are back: the refusal of a pausing repartitioning at the metadata limit, and the size of a broadcast table's checkpoint section.
`OverlayTest` allows a lone frame 120 ms instead of 30, as [waves.md](waves.md) explains, and a node 36 peers instead of 30.
