# All changes up to version 0.2.0

The [changelog](../CHANGELOG.md) has what a user gains and must do. This is the full list, with the bugs of each interim revision and how to tell whether they affected you.

## 0.2.0

Version 0.1.0 covers every earlier build: the first release, and the revisions 1b45a35, 72fef351 and 9acb93c8, all of which print `gtflow 0.1.0`.
Where the source code says "release 0.1.0" of stored data, it means the first release.

### Added

- `status`, the metrics and a new web page [name the stage that limits a job, and its cause](../docs/guides/bottlenecks.md). That replaces the warnings about lag and hot keys, and lag now includes the waits inside operators. The page has 15 minutes of history and a sink's latest records, and outlasts its node.
- `readSink` and `readSinkEvents` [read another job's sink](../docs/guides/chained-jobs.md) exactly once, with its order and marks. The sink keeps what its consumers have yet to read.
- [Reader groups](../docs/guides/reader-groups.md) share a sink by key among any number of processes, through `read --group`, the Java client or HTTP. The cluster stores their position.
- With `kafka.enabled=true`, [Kafka producers send directly](../docs/guides/kafka-producers.md) to the topic `JOB.SOURCE`.
- [Queries](../docs/guides/queries.md) read committed state without a checkpoint, singly or in batches, through `state get`, `StateReader` or HTTP. A key of over 1 MiB now fails with `state_too_large`.
- [`iceberg-sink` and `iceberg-source`](../docs/guides/iceberg.md) archive a sink as an Iceberg table, and replay a time range of it.
- A [container image and a Helm chart](../docs/guides/kubernetes.md), with the node settings `drain.timeout.ms` and `remove.on.stop`, and `cluster init --host-name`.
- `gtflow token` creates and revokes [tokens for one source, sink, stage or job](../docs/guides/security.md#scoped-tokens). Administrative requests are logged, and configured tokens can be replaced without downtime.
- [Binary sources](../docs/guides/binary-sources.md) take a key and bytes with the job's own decoder, and can follow marks for each input partition. `kafka-source` passes them keys and null values.
- `mapAsync` [calls slow services](../docs/guides/async-calls.md) with many calls in flight, timeouts, retries and idempotency keys.
- `joinInterval` and `leftJoinInterval` [join records that are close in event time](../docs/guides/event-time.md#operators).
- `StateExpiry.getValueState` and `getMapState` [expire single values and map entries](../docs/reference/job-api.md#timers-and-expiry).
- `status` and the metrics show [each stage's state](../docs/guides/state.md#monitoring): its size, hit rate, read latency and merge debt.
- Broadcast tables may exceed memory, and a migration of large state [shares its runs](../docs/guides/state.md#migrations) instead of copying them. It checks their values while the job still runs.
- `deduplicateWithin` [separates retransmitted records](../docs/reference/job-api.md#retransmissions) by their time and identifier, in any order.
- `--latency 20ms` on `deploy`, `job upgrade` and `bench` sets a job's [latency target](../docs/guides/latency.md).
- `gtflow bench time-table` prints where a running cluster's time goes.
- `OrderedMapState`: a [map ordered by a position](../docs/reference/job-api.md) such as a time, with range reads, range deletion and writes that read nothing.
- The fleet job deduplicates retransmissions with `dedupMs` and deletes parked trucks with `retireMs`. `gtflow bench --preset routine` [measures it](../docs/reference/benchmark.md#large-state).

### Changed

- The operators of jobs with JSON input or event time take [15 to 39% less CPU time](compiled-chains.md), and those of jobs with strings and keyed state about 10% less.
- A new job's partitions [follow its load](../docs/guides/scaling.md): the runtime splits busy or large ranges, isolates hot keys, merges light ranges, and places tasks by their load and the nodes' CPU limits. `gtflow_needed_nodes` serves an autoscaler.
- `job repartition` [splits and merges key ranges](../docs/guides/reconfiguration.md#repartitioning) while the job runs, also without fusion. Other keys do not pause, no task stays behind, and the number of repartitionings has no limit. `status --json` shows each task's `range`.
- `gtflow_task_records_total` restarts with each epoch of its task.
- A producer's records are numbered across partitions, and new partitions inherit its positions. It no longer contacts retired tasks, and its resume token does not grow with repartitionings. A repartitioning therefore no longer empties a full archive of ids.
- `kafka-source` numbers records by their offsets. It saves nothing before a send, and finds a backup's cut among any deleted records. If Kafka deletes records that were sent just before a crash, it may now ask for `--skip-deleted` although the job has them. `Producer.sendNumbered` offers the same to other logs.
- Replaced partitions [keep no tasks](../docs/reference/clients.md#retention), and disappear with their last record. A cursor no longer grows with repartitionings. The partitions of a source that were replaced before this release keep their tasks until the job's next migration.
- `read --partitions` numbers a sink's partitions in the order of their key ranges, while a batch's `partition` and the tasks in `status` get new numbers at each repartitioning. `kafka-sink --spread-unkeyed` keeps each key's order through splits.
- A task runs other keys while one's state is read from disk. An operator's [`prefetch`](../docs/guides/state.md#what-an-access-costs) extends that to maps and lists. Records of different keys may therefore overtake each other within a task, as their channel types always allowed.
- `MapState.remove` reads no stored entry. A backup releases runs as it copies them.
- [Keyed state](../docs/guides/state.md) lies in immutable runs, and memory is a cache of them. State may be far larger than memory, and a failover no longer depends on its size. Nothing spills to local files. Most repartitionings do not copy it first.
- From 64 servers on, [relays combine small messages](../docs/internals/architecture.md#the-overlay), and checkpoint intervals no longer grow with the stripe width. The setting `overlay` overrides that. Relays and light tasks avoid machines with much steal time.
- Checkpoint ticks follow a clock that the nodes share, instead of each machine's wall clock.
- An overload [prolongs the failure timeout](../docs/internals/controller.md#failure-detection), up to four times. Nodes that pause repeatedly get no new tasks, and one-core nodes start the optimizing compiler later.
- A busy node with four or more cores [moves its sockets and TLS to further threads](../docs/internals/architecture.md#threads), and tasks erasure-code their own entries.
- A small Java producer sends every 500 ms instead of 250 if its server has over 2,560 clients. `withLinger` overrides that.
- `gtflow node` sizes its young generation from its container's cores and memory. A saturated node with 16 cores takes about 1.6 times as many events; a quiet one may have up to 640 MiB more resident.
- A client that cannot reach a server moves its tasks only once the wait outweighs the move, after at most 20 s.
- Backups and restores copy up to 32 small logs at once.
- An upgrade of a keyed `readSink` consumer is refused while its tasks are at different offsets of records without stored hashes.
- `status` names the mark that each open window needs.

### Fixed

- An operator factory that threw leaked its task's state store.
- A missing TLS file was reported as invalid, `cluster stop` could return before its ports were free, and a local cluster did not start with a heap under 320 MiB.
- On JDK 17, a reader that had decoded thousands of small blocks of mostly numeric text could return zero bytes in place of two equal characters. The stored records are intact; read them again.
- Idle timers fired while a key's records waited behind a broken link, or inside a node that was paused for over 20 s.
- A backup to S3 failed on `RequestTimeout`, after 13 s of `SlowDown`, in a bucket with Object Lock, and if a response had no length.
- Too many connections could use up a node's file descriptors, which stalled it and counted intact disks as corrupt. It now refuses connections before that.
- Job code can use `RandomGenerator.getDefault()` on JDK 17.
- `read --since` and `findCursor` omitted the first records after their time, up to 5 s of them with one slow clock. They now start 5 s earlier.
- `read --partitions` silently missed the partitions that a repartitioning added. A reader now follows its keys through all splits and merges, since sinks store their hashes. To trim a partition that readers share, pass all their cursors to one `trim`. Read the missed numbers with a new reader.
- An upgrade is refused if a parser or any other stage before a `keyBy` changes the keys, or if it resizes open windows of `Windows`. Moving a key field no longer needs `--allow-regrouping`.
- `send` stored half a line of a file or pipe that was cut off, and stored lines twice when an interrupted pipe was repeated.
- HTTP split a binary body, such as `application/x-protobuf`, into lines. It now answers 415.
- `kafka-source` made records late when one event-time producer was in several partitions. It now stops with the cause.
- After a mass failure, a few idle nodes got most of the tasks, and failed in turn. [Takeovers of wide stripes](../docs/internals/storage.md#takeover-and-member-replacement) also waited for their slowest member.
- Restoring many tasks from disks that take milliseconds for a read could stop all commits for good.

## Revision 9acb93c8

A fix marked † needs format level 3: a new cluster, or `cluster finalize` on an upgraded one.

### Fixed: lost data and wrong results

**Upgrades, repartitioning and state tools**

| Bug | If it may have affected you |
|---|---|
| A repartitioning under a backlog dropped records on their way to a dead letter, and a migration deleted a suspended task's backlog | Compare results plus dead letters with the input count |
| Renaming a subtype of a sealed key or source record swapped keys' state or records' subtypes. `--rename` also changed another type of the same simple name. Merging enum constants dropped entries | Past conversions are not undone; restore an earlier backup |
| An upgrade with `--allow-mixed-versions` read the backlog of a fused channel with the new schema, which exchanged fields | |
| Changing a limit of a source's key field reordered keys. A new leader could end a drain early and mix versions | |
| `SinkBatch.decode` with an older class, and `salvage`, swapped values of migrated records | Read them again |
| A source that was removed and added again answered HTTP with 200 and stored nothing † | Send that input again under a new producer id; `status` names such a source |
| An upgrade's list of deletions omitted a shortened retention | |
| `state get` and `state set` changed decimals and -0.0, and missed `Set` keys and keys of custom text codecs | |
| A failover during a migration could delete the head of one list state in each task | Compare with a backup from before the migration |
| An upgrade to the deployed values exited with 0 while another upgrade was unfinished, which then committed | Check the job's parameters and retention |
| Repeating an interrupted migration applied its `--rename` twice | Restore an earlier backup |
| An upgrade that changed a key selector split its keys' state, and one that changed open event-time windows gave a period two results † | |

**Sinks, backup and storage**

| Bug | If it may have affected you |
|---|---|
| A restore deleted young records if the original cluster had been down for over an hour or its clocks had stepped, and `--stopped` did not pause retention † | Restore the backup again |
| Overlapping backups could leave nothing to restore. `--keep` deleted another job's backups at the same location. A closed S3 connection was reported as a damaged file, and `--verify` named only one damaged file | Run `job backups --verify` |
| Sink records were dated before their commit, so after a stall `--since` skipped them and retention deleted them unread | |
| After all servers were restored from copies, one with its former volume ended the others or replaced committed records | Compare the sinks with your input |
| `trim` and `saveBookmark` returned before they were durable | Repeat trims of stopped jobs and suspended tasks |
| A restored job accepted a `findCursor` cursor after its cut, and skipped records | Such a cursor from an earlier release cannot be checked |
| A paused `job restore` could delete the job that a repeat of the command had completed | |
| The loss of one machine with several servers could stop the cluster or lose records † | |
| Above 90 machines, only 44 could be lost. Now any minority of up to 354 may †, or of 1,000 with `max.fault.tolerance=499` | |
| Servers whose volumes were not mounted founded a second cluster | |
| Records that were lost through a reverted disk went unreported. A returning witness now keeps them in `abandoned/N` for `salvage`, and `status` warns | |
| Bad sectors stayed unnoticed for up to a day. `salvage` exited with 0 although its directories could not prove its output committed and complete | |
| `read --since` omitted records after a restart with wrong clocks, and the age that those added for retention stayed † | Repeat the read with an earlier time |

**Jobs**

| Bug | If it may have affected you |
|---|---|
| `reorder` threw within `maxLookahead`, and kept its records after an upgrade had closed the gap | Send the dead letters that name `maxLookahead` again |
| Adding, replacing or adding again an event-time producer closed windows early († with `--allow-mixed-versions`). Single wrong timestamps added up to a derived mark | Failures say "already final", or `status` shows a mark in the future. Later results are wrong; deploy the job anew |
| Repartitioning a busy event-time job suspended it, or made timely records dead letters | A suspended job now continues |
| `deduplicate` dropped new records behind `commitArrivalOrder` with a changed key, and after its horizon was shortened † | See its count `dropped` |
| In an ill-typed job of an earlier release, `deduplicate` dropped new records, and a key from two partitions was reordered | `status` warns of the job; [correct it](../docs/reference/channel-types.md) |
| Outages counted as idle time for timeouts above 30 s. Correcting one slow clock fired timers early †. Keys looked idle while a node that was cut off or paused held their HTTP requests, or their producer waited in `flush` | |
| Later CSV headers and JSON members with non-ASCII names, and a Kafka header without an optional column, were missed. A `float` was rounded twice. An invalid record was taken for a mark | A header in the dead letters shows that the rows after it were misread |

**Clients**

| Bug | If it may have affected you |
|---|---|
| HTTP answered 200 for a body above 1 MiB whose end was not stored | That answer's `nextSequence` is below the body's end; send the rest again |
| `read --partitions` omitted partitions that a repartitioning had removed | Run the readers of the removed numbers once more. A reader that first started after it must start again |
| A reader without a cursor failed with `cursor_trimmed` on a repartitioned sink | |
| After a repartitioning, a producer took another process's records for its own | |
| A reader that was paused while its sink was removed and added again skipped records | |
| A repeated `send` without `--producer` stored its file twice after a late SIGTERM or with a smaller heap. `send` stored half a line of a paused writer | |
| `read --cursor` printed a chunk twice after a kill and a rotation. A rebuilt cluster accepted a cursor of format 1 | |
| A lost HTTP body blocked its id, and a new id duplicated part of it. The id can now continue with `abandon=true` † | |
| lzma, zlib, lzip, compress, snappy, rar and some UTF-16 input was stored as lines | |
| A superseded owner answered from its stale state: `retire-producer --idle` retired an active id, HTTP returned a low `nextSequence`, and trimmed records stayed readable | |

**Connectors**

| Bug | If it may have affected you |
|---|---|
| `postgresql-sink` rounded each nested `BigDecimal` to a double. It changed values after `ALTER TABLE`, with `array_nulls=off`, and in `real`, `double precision`, `oid`, `interval` and geometric columns | Compare with `gtflow read`, or copy to a new table under a new `--name` |
| It duplicated rows from a superseded instance with `--upsert-key`, in a foreign table, and behind a second `gtflow_cursors` | The same |
| It gave old and new rows different meanings after fields exchanged their names, or a new field took a renamed one's name | Check that table |
| `kafka-sink` wrote records twice while the leader of its state topic was cut off from Kafka's controller. A lagging broker hid a recreated topic | |
| A sink connector skipped first records that expired during an outage | |
| `kafka-sink` continued after Kafka had lost its committed records. It now stops, if it may read the topic. It also repeated records if it reconnected after Kafka had lost its cursor | Compare the topic with `gtflow read` |
| `kafka-source` skipped deleted records of an added partition or a recreated topic; after a restore, compacted records and those of an earlier topic; and missed a truncation in an idle partition or after a restart | Compare the job with the topic |
| It gave a clone every retained record twice, and sent a whole topic to an unrelated job that had been restored | Restore that job again |
| It sent its topic again to a source that was removed and added again, or after losing its state topic beside a second name | Compare the job with the topic |
| `--until-end` ended before committed records behind an open transaction, or beside a broker that was cut off from its controller | The next run sent them |
| After a restore, it could not rewind into a source without a key, or to a backup without a bookmark | Take a new backup after upgrading the connector |

### Fixed: outages

- Retired tasks and stopped jobs counted as state, which could block a failover for good. The recorded sizes are repaired automatically.
- These no longer exhaust the heap: one large value, clearing a large map, sink buffers, concurrent restores, slow HTTP readers, migrating a long list,
  sorting a large key †, a mark after a backlog, a growing broadcast table, multidimensional arrays, and loops in `define`.
- Near the state limit, all keyed state spills to disk, so expiry, marks, failovers and `job resume` continue †. Hot standbys are dropped at 7/8 of the limit.
  A restore that cannot spill waits instead of ending its node, and `status` counts the disk space that a failover needs.
- A task with 1 GiB of state in memory gets a hot standby if another node has room. A failover with 2 GiB took 1.4 to 2.3 s instead of 12 s.
- A node whose heap is full restarts the job that holds the memory, and suspends half of its tasks there each time that recurs within 10 minutes.
- A suspended task keeps its cause when it moves, and one that ends its owner, as by a native crash, is suspended †. Sinks stay readable behind a blocked operator factory.
- A refused HTTP request to a job with hundreds of partitions could end all servers. A suspended or blocked partition stopped other partitions' producers.
- Slow links cause backpressure instead of failovers. Tasks stay off a minority that clients cannot reach, and one client moves only its own jobs' tasks †.
- A restarted cluster starts although its leader cannot write its journal. `read` and `job backup` work on full disks, and a trim frees space on every server.
- These no longer hang: `flush` and upgrades behind one broken link, `retire-producer` beside a repartitioning, a backup with a stalled upload,
  `cluster drain` after an interrupted restore, `job resume` of a task that blocks in a timer, and `postgresql-sink` in a socket write.
- A failing `joinBroadcast` row, and a JSON line whose record exceeds 1 MiB, become dead letters.
- A restored job accepts a new jar and tokens of 1b45a35. The state tools and the removal of a stage work on jobs of 1b45a35.
- `kafka-source` continues or stops after the loss of its state topic, bounds its memory while the job is stopped, and waits for a topic to be created again.
  `--skip-oversized` omits and reports values above 1 MiB. A superseded or refused connector no longer ends the running one.
- After a restore, `kafka-source --skip-deleted` continues exactly if retention has deleted records around the backup's cut. After a compaction, `--skip-unverified`
  continues without duplicates, but may omit records. Topics with hundreds of partitions and highly compressed records no longer stop it.
- With slow disks on all servers, logs no longer replace their members for minutes.
- A call that fills the heap suspends its task also after a move. The growth of a large key table no longer counts as an allocation of job code.
- Fast spilling no longer counts as a disk fault. An append that an overloaded journal has dropped is repeated at once †.
- A failed node is declared down also while the other servers lack CPU time. Tasks that leave an unfit or draining node prefer their hot standby.
- A restart of the servers, or an outage of a client of this release, no longer moves tasks off a healthy node.
- `postgresql-sink` follows widened, optional, removed and renamed fields, and applies upserts in their order.

### Fixed: reports and refusals

- A server without a controller no longer reports that a job is unknown. `status` no longer blames a waiting producer or the only healthy server.
- `gtflow_fault_tolerance` agrees with `status`. Failure messages escape control characters.
- `job abort` works from an upgrade's start, `--rename` beside `--retention`, `--idle 2d`, and `cluster start` after `cluster remove`.
- HTTP compares the repeats that it promises to compare, and accepts long cursors. A waiting page is neither stale nor empty.
- `send --follow` notices a rotated symbolic link. `retire-producer --idle` spares connected producers after a failover.
- A `cluster drain` or `cluster remove` that times out names the tasks that it waits for.
- A repeated `cluster drain` waits until the moved tasks are restored. `--keep` deletes the temporary files of killed backups.
- Commands print the JVM's warnings on stderr, instead of among their records. `state set` and `kafka-sink --key-field` accept map keys with invalid UTF-8.
- `state set` accepts map keys above 50,000 characters. A paused bootstrap broker delays the Kafka connectors by seconds instead of minutes.
- `producers` omits archived HTTP ids after a repartitioning.
- A job can be repartitioned and migrated more than 32 times, and an event-time job can be migrated. A Java producer may keep a source's former class name.
- A restored job accepts the resume token of another restore. Nodes restrict the permissions of a data directory of 1b45a35 themselves.
- The testkit finds state in a function's field, and accepts valid event-time upgrades.

### Costs

- The fleet job processed 2.24, 1.96 and 2.33 million events per CPU-second on 596a069d, against 2.46, 2.10 and 2.14 on 72fef351, with the same latency. Those are
  alternating runs of `gtflow bench --warmup 40 --duration 20` on 32 virtual AMD EPYC cores; the host was busy during the second pair.
- `sortByTime` released 2.4 million records in 39 s instead of 16 s, in one run each on a busy machine.
- A task with idle timeouts above 30 s polls its senders and checkpoints every 10 s. `saveBookmark` waits for a checkpoint.
- An old copy of a disk from before a full restart is rebuilt whole. Its journal stays as `journal.old-N` until you delete it.
- The scrub repeats after 20 s to an hour. By its limits, it reads about 2 MiB/s from each of a server's two journals, and up to 20 MiB/s above 8 GiB.
- Surplus servers of one machine neither vote nor store data, so they add no disk capacity, and such a cluster tolerates fewer failed processes.
- Above 90 machines a checkpoint takes up to four times the messages, and from about 175 on, checkpoint intervals grow to at most 500 ms. `max.fault.tolerance=499` triples the storage.
- A hot standby takes its task's memory and some CPU. With them, a restart of all nodes with 2 GiB of state took 17 s instead of 13 to 15 s.
- Each node reserves 16 MiB of its heap: less below 512 MiB, and a 256th above 4 GiB.
- After a long stall, a log tolerates one slow disk for up to 10 s instead of 1.5 s. A slow node is evacuated up to 10 s later while it takes over tasks, and up to 20 s later after an overload of most nodes.
- A repartitioning to equal counts does not fuse an ordered channel into `commitArrivalOrder` or a reduction; that suspended jobs which change a key there.
- Idle timers of a job with HTTP producers fire up to 25 s later after a node fails or restarts.
- Checkpoints and backups hold up to 128 input records (32 KiB) for each keyed input of a task, with which upgrades check key selectors.
- After a backward clock step, records that live through an outage of all nodes can expire late, by at most the step and the counted outage.
- A heap recovery takes one more full collection, and up to 2 s longer if the first job that it stops holds little. A hung spill disk is reported up to 1 s later.
- After `cluster finalize` or a restore, a job's first drain may wait for one pass over its keys.
- `producers`, `read --since`, repeated HTTP bodies and reads below a sink's end take a quorum round trip, and wait without a quorum. An empty page may take 2 s while a partition is unreachable.
- After a start or an election, a client's broken link is confirmed up to 3 s later.
- After a backward clock step, `read --since` can return older records, by up to an hour for each later outage of all nodes.
- `kafka-sink` takes three more round trips in each transaction. It creates its state topic with unclean elections disabled, so it waits while that topic's in-sync replicas are down.
- Without a controller, a new client starts up to 3 s later.
- A source that was added again before `cluster finalize` computes and stores the checksums of HTTP requests twice. There, a repeat from before that command needs `replay=true`.
- An upgrade that renames a key field and adds a nested field with its old name needs `--allow-regrouping`.

## Revision 72fef351

### Fixed: lost data and wrong results

**Cluster**

- Both halves of an even number of servers could commit during a removal. The controller now has [its own Raft implementation](../docs/internals/consensus.md).
- A wrong, empty, old or cloned disk, a reused address or a second cluster could [destroy a cluster](../docs/internals/identity.md).
- A flipped bit in a journal or the Raft store could lose a record, or the server's identity.
- Machines with adjacent identifiers shared a stripe group, and one node's lower `max.fault.tolerance` weakened its stripes.
- A worker that kept running while the servers were restored from copies corrupted their logs.
- After a restart, a server that had rejoined a segment with another shard index served its old shards instead of the repaired ones.
- `status` overstated the fault tolerance.
- One wrong clock deleted retained records and fired timers early.
- A cursor skipped records after all directories were restored from copies. Another cluster accepted a resume token.
- Retention after a repartitioning left a gap. Records in flight passed through both versions of an upgraded job. A corrupt jar ran.

**Jobs**

- The checker accepted [three kinds of graph](../docs/reference/channel-types.md#rules) that lose, reorder or duplicate records.
- A stop or a backlog split windows and expired live state. One timestamp in the future made all later records of its key late.
- Fused and unfused jobs differed for reused objects, failing key selectors, and keys that disagree with their source.
- A window result that threw turned the key's later records into dead letters.
- `reduceIdempotent` relied on `equals`, a delegating text codec added a length byte, and `String` keys with invalid UTF-8 shared their state.

**Clients and connectors**

- HTTP answered 200 for records that it had neither stored nor compared, and ignored misspelled query parameters.
- `send` and HTTP acknowledged UTF-16 and compressed input. `send` stored half of a line that was being written, and a killed `send` without
  an id stored lines twice when repeated. A late input mismatch stored some records.
- `read --cursor` lost the records that a failed pipe had not processed.
- `postgresql-sink` lost rows after a failover behind a pooler, or with `synchronous_commit=off`; accepted an unlogged cursor table; and changed values.
- `kafka-source` skipped records after Kafka truncated a log, and `--skip-deleted` duplicated some. It also lost records after its state topic was lost.
- `kafka-sink` wrote an empty `--key-field` as `"null"`, and reordered records without a key after a repartitioning.

### Fixed: outages

- The heap no longer limits retained history. Repair rebuilds only missing shards, and cannot fill a disk.
- Tasks leave a node with a full, read-only or hung disk, and a [slow node](../docs/internals/controller.md). Takeovers, retention changes and trims work on full disks.
- Failure detection no longer slows down as the cluster grows. A paused node could stay down after it resumed.
- `System.exit`, an oversized array or an allocation loop in job code suspends its task instead of ending nodes.
- Channels, HTTP and partial frames share one memory budget. Placement respects the state limit, and large maps no longer cause false failovers.
- Repartitioning works under a backlog, slow functions keep committing, and at-least-once rerouting ends.
- A suspended partition, a stalled upload or a gateway with a backlog no longer delays other producers. Idle producer ids are archived.
- A blocked log, a `noexec` temporary directory or a lack of file descriptors no longer stalls a node.
- Connectors tell transient failures from permanent ones. `kafka-source` survives compaction and an offline partition.

### Changed

- The fleet job written with plain records and strings takes less than half the CPU time. The fleet example takes 8 to 14% more on three servers, and 22% more on 400 processes.
- On a machine with many workers, small frames travel through its server.
- After a restart of all servers, the tasks of running workers recover from their logs.

### Added

- [Backup and restore](../docs/guides/backup.md), schema migration in `job upgrade`, rolling upgrades after this release, `state get`, `set` and `delete`, and `read --since`.
- [Event time](../docs/guides/event-time.md), with windows, joins and `examples/invoicing`; more value types in records; `postgresql-sink --upsert-key`.
- [Sources of JSON lines and CSV](../docs/guides/typed-sources.md), keyed by a field name.
- `salvage`, `producers`, `job abort`, `job upgrade --dry-run` and without a jar, `send --follow`, `read --exec`, bulk `retire-producer`, and the retention unit `y`.
- The node setting `zone`. Nodes and clients learn the current servers.
- Named and idle timers, `coProcessCommutative`, `addExactDecimal`, and outputs for dropped and held records.
- Disk, history and state sizes, and producers' lag, in `status` and the metrics.

## Revision 1b45a35

### Changed

[Performance](../docs/performance.md), [failover](../docs/reference/failover.md) and [scale](../docs/reference/scale.md) have the figures.

- Delimited lines are parsed a column at a time, large journal batches bypass the page cache, and a busy sink writes its
  records once, with a cheaper code for numeric text.
- Large clusters elect a controller and resume their logs sooner, and tasks leave a node that clients cannot reach 2 to 4 s earlier.
- A planned move copies a task's state before the task stops. Large state is snapshotted more often and restores faster.
- With up to 16 servers, tasks with a source keep `checkpoint.interval.ms` whatever the job's size.
- Checkpoint intervals grow while producers have a backlog, and a producer with a wide fan-out sends one batch per checkpoint.
- A large local cluster starts its workers a few at a time, and a silent worker's failover waits while other workers are late.
- Unordered records stay on their node while its receiver keeps up.
- A failover prefers nodes that already run the stage, and avoids nodes with broken links. A restarted node gets tasks sooner.
- A false suspicion extends only the suspected node's failure timeout.
- Failovers postpone rebalancing by at most a minute, unless they are large. Tasks that cannot commit move less often.
- Nodes touch their initial heap when they start, so resident memory begins near its final level. They return freed native memory every 10 s.
- `postgresql-sink` sends one array for each column, which is [faster](measurements-of-interfaces.md#clients-and-connectors).

### Added

- `--continue-from` [moves a sink connector](../docs/guides/connectors.md#replacing-a-job-table-or-topic) to another table or topic.
- `kafka-source --skip-deleted` continues after Kafka's retention. The earlier advice, a new `--name`, repeated records.
- `hot.standbys=true` keeps copies of large state on other nodes, for a faster failover.
- `--param gtflow.dead-letters.STAGE=true` [passes a record that suspends a task](../docs/guides/troubleshooting.md#pass-a-record-that-suspends-a-task).
- `status` shows nodes that a client cannot reach, and recent failovers.
- `KeyedContext.hasTimer` and `isResumePending`.
- The build runs on JDK 25 without `-Dquick`.

### Fixed

- A cursor of another or a rebuilt cluster was accepted, and skipped records. A sink connector did the same with another or a
  recreated table or topic. Both now fail; a position of an earlier release is protected once it has been saved again.
- A running `kafka-source` skipped the first records of a recreated topic, and repeated the others after a restart.
- `postgresql-sink` copied every row again after `search_path` changed. It now stops if `gtflow_cursors` is outside the path.
- `read --cursor` locks its cursor file against a second `read`, and syncs an output file before it saves the cursor.
- `String` keys that differed only in unpaired surrogates shared their state.
- A job with a schema of 30 or more levels could halt every node. It is now rejected.
- A repartitioning near a metadata size limit could not roll back, so the job stayed paused until it was deleted.
- A job with thousands of tasks for each node stalled the cluster. Growth beyond 768 tasks for each node is now refused.
- A deploy that exceeded the task limit left a job in the state `deploying`.
- `gtflow.dead-letters.STAGE` was refused for a stage name over 51 characters.
- An upgrade that exceeded a metadata or task limit stored its jar repeatedly and timed out. It now reports the limit.
- After an upgrade was abandoned, hot standbys and planned moves copied no state until the tasks restarted.
- A repartitioning that separated two fused keyed stages failed.
- An upgrade that removed one of two channels between the same stages lost its undelivered records. It is now refused.
- After an upgrade raised the `firstSequence` of `reorder`, keys below it failed.
- After a timer or resumption was dead-lettered, the key's state outlived its time to live.
- The dead letters of a key selector could overtake those of its operator.
- An undeclared checked exception, as Kotlin code throws, bypassed dead letters, and `status` did not name its stage.
- `JobTester.sendLines` skipped empty lines, which `Producer.sendLine` and Kafka deliver.
- A time to live or idle timeout near `Long.MAX_VALUE` ms failed every record.
- An upgrade that changed the `firstSequence` of `reorder` dropped, repeated or blocked the records of existing keys. A key now
  keeps its position once it has emitted a non-negative sequence with this release.
- After an upgrade shortened an idle timeout or a time to live, a key with new records still waited for its old deadline.
- A dead letter lost the content of a `byte[]`. Such a record is now stored as its encoding, in hexadecimal.
- An upgrade that added `StateExpiry` to a stage dropped its pending timers, and cleared the state of those keys.
- Of two codecs with one schema, `merge` decoded with the wrong one when unfused, and `getKey` returned the wrong type when fused.
- A window whose timer was dead-lettered never timed out again.
- After a failover, one key's resumptions could run ahead of all others.
- After a repartitioning, a reader with a cursor skipped deleted records instead of failing with `cursor_trimmed`.
- A transient read error could make a journal discard intact shards, and a failed directory sync went unnoticed.
- A corrupt TLS record ended a reader or connector instead of its connection.
- The retries of thousands of clients could keep overloaded servers from recovering.
- A `;` in an HTTP producer id ended the id, so different producers could lose records as repeats. Such a producer now has its
  whole id, with a new sequence; to continue the old sequence, use the part before the `;`.
- Producer ids with invalid UTF-8, or non-ASCII ones outside a UTF-8 locale, could name the same producer.
- A compressed or multipart HTTP body was acknowledged and stored as lines. It now gets 415.
- A reader or producer that opened just after an upgrade could be refused a new sink or source.
- After a partition healed, logs retransmitted their shards too slowly.
- A Kafka connector's state topic had the brokers' default replication factor, so one broker's power loss could duplicate
  output. New state topics copy the data topic's; raise that of existing ones. One that is not compacted is refused.
- `postgresql-sink` refuses an `UNLOGGED` table or partition, whose rows a crash would lose; use `ALTER TABLE ... SET LOGGED`. A paused
  instance no longer blocks its successor.
- Dead letters also cover oversized or unencodable output, failing key selectors and misrouted keys, and mark truncated text.
- A producer that restarted during a failover could fail with `producer_fenced` although it was the newest instance.
- In a cluster of hundreds of servers, a broken link between two nodes was reported too late.
- Committed output stays readable while job code blocks.
- A large map state is snapshotted in slices.
- A delayed repeat of a deploy could leave an empty job in state `deploying`.
- `demo`, `bench` and local clusters on random ports avoid the kernel's ephemeral range.

## 0.1.0

The first release. Every disk and wire format has version 1; see [architecture](../docs/internals/architecture.md#formats).
