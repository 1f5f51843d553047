# Auditing the promises from outside

The simulation runs the protocol classes, but not sockets, disks, threads or process start-up, and it was
written together with the protocols. This audit was made by a model that wrote no product code. It used the
public client, the commands and HTTP, recorded what producers and live readers saw while nodes failed, and
checked that history against each [promise](../docs/reference/guarantees.md).

## How to record a history

| Option | Result |
|---|---|
| Write all input and output to files, and compare afterwards | Not built: an hour of the peak load is 460 GB |
| Compare counts or sums | Not built: a swap, or a loss with a duplicate, would pass |
| **Compute each expected record before its line is sent, and match it on arrival** | Chosen. Only outstanding records are in memory, and each match is also a latency. Generating and modelling cost 1.3 us per event on a busy machine |

A checksum of each sink partition as the live reader saw it, compared with a second read at the end, detects a
rollback. Partitions on one machine use a TCP proxy, because network namespaces need root.

To see that the tests can fail, three bugs were compiled into the nodes, one at a time:

| Bug | Partition, then destruction of the minority | Random kills and pauses |
|---|---|---|
| A source acknowledges before its checkpoint is durable | Detected | Not run |
| A sink exposes records before they are durable | Detected | Not run |
| A channel releases output before it is durable | Missed: the isolated sender reaches no survivor | Detected |

## First audit

No run produced a wrong, missing, repeated, reordered or changed record. Every finding concerned progress.

Two clusters of 2-core virtual machines ran the same 480 s of faults, each with 24,046,893 events at 50,000
events/s and `archive=true`. The table gives the age that the oldest unread record reached, in seconds,
sampled each second. The network was a tunnel, slower than a physical one.

| Fault | 5 machines, TLS, unfused | 9 machines |
|---|---|---|
| Power loss of one machine; unsynced writes vanish | under 1.5 | under 1.5 |
| Power loss of all, started again after 5 s | 19.8 | 11.6 |
| The same, and again during recovery; last start after 13 s | 19.5 | 18.7 |
| A minority cut off for 18 s; clients reach both sides | **12.8** | **18.8** |
| One-way partition of a minority | 5.0 | 5.8 |
| No majority for 20 s | 23.2 | 23.0 |
| Clocks stepped by an hour, in opposite directions | under 1.5 | under 1.5 |
| One disk at 10 IOPS for 25 s | **23.4** | under 1.5 |
| One disk full, then all for 23 s, then freed | 1.6 | 10.8 |
| A minority wiped at once | under 1.5; 2.5 at its return | under 1.5 |
| After repair, another minority cut off and wiped | 6.4 | 6.4 |

| Finding | Cause | Outcome |
|---|---|---|
| Clients stalled until the partition healed, although tasks had moved after 2.2 s | They waited for route changes at servers of the minority, which answered "no change" | A server without a controller refuses route requests. The same fault then took 2.5 s |
| One slow disk stopped a partition, and `status` blamed user code | Events waiting for a plan were spilled on the task's thread, with an almost empty heap | Lists spill only when memory is scarce, and a task that waits for its disk is reported and moved |
| Two followers that could not reach each other cost 18-22 s | Channels did not report silent receivers | They do now |
| Losing the controller and three more silently cost 5.5 s | The new controller waited a second timeout, and assigned a task to a silent server | It probes servers that ignored the election |
| Reading to the end hung while user code did not return | Reads run on the task's thread | Kept as a stated limit. The test now stops the job first, with its assertions unchanged |
| Two wiped servers of three, with the third down, found a new cluster | They cannot tell this from a first start | Beyond the tolerance; stated. The third refuses to join and keeps its data |

- The partition tests on one machine passed despite the first finding: with five servers a client leaves the
  minority within 30 s. Printing every wait, not only asserting the limit, is what exposed the third.
- The test of a stopped reader failed once, on a shared machine with a load average of 180: its 80 MB/s of archived
  input fell 45 s behind while journal writes took up to 0.8 s. It passed unchanged on two idle machines.
- Power loss of all nine machines, 2 s after starting `job repartition` and 1.5 s after starting `job upgrade`:
  both commands completed, the output was exact, and the oldest record reached 10.3 s and 9.1 s.
- 220,000 mutated lines found no difference between the job's parser and the reference model's.

## Connectors

Each connector ran as a process for 110 s at 30,000 events/s. Twice over, it was killed; a node was killed; it was
paused, replaced and continued; and the other system was killed. PostgreSQL then held exactly the 309,763 billing
records. All 335,969 segments came back through Kafka into a second job once each, in each truck's order. Every
replaced instance exited with an error that named the cause.

## Second audit

After the fixes and the speed work, nine 2-core machines ran the job unfused over TLS. All 20,547,780 events were
reflected exactly, and no record changed.

| Fault | Oldest unread record, s |
|---|---|
| Power loss of one machine | under 1.5 |
| One disk at 10 IOPS for 25 s; `status` named it | under 1.5 |
| Four cut off; clients reach both sides | 3.2 |
| One owner cut off from the clients only, for 35 s | 14.9 |
| Power loss of all 3 s into a repartitioning, started again after 3 s | 15.0 |
| The same during an upgrade | 16.3 |
| One-way partition of four | 3.1 |
| No majority for 10 s | 13.3 |
| Clocks stepped by an hour, in opposite directions | under 1.5 |
| All disks full for 23 s; `status` named them | 3.9 |
| Four wiped at once, and their return | under 1.5 |
| After repair, four others cut off and wiped | 6.2 |

The last row did not improve, although the controller now probes silent servers at once; its cause is not known.
Output continued on full disks, presumably in recycled journal files, so this run did not exercise the resumption
after space is freed. The first audit's nine machines did.

The 44 tests of this audit on real processes ran again on idle 8-core machines, and 43 passed. The one with 25 machines failed
before any fault: nodes could not bind their ports, probably because that machine takes ephemeral ports from the
same range. It passed unchanged on a machine with the default range: output waited 3.5 s after each loss of 12.

## Stall trials

On an 8-core machine, the failed node's keys stalled for a median of 1.44 s after a kill and 2.44 s after a pause;
[later work](takeover-time.md) shortened the first. An earlier set of 20 kills and 20 pauses ran side by side on a
32-core machine whose load average was 55 to 125. Their medians were 1.8 s and 3.7 s for the failed node's keys,
and their worst trials 11.7 s and 11.4 s. Both clusters fell behind at the same instants, so those trials measured
the machine; the last three kills took 0.6 to 0.9 s.

On the 8-core machine, the cluster used about 1.1 cores when warm, and 1.7 to 2.3 for the 10 s after a node's return.
One of the two worst kills began with the output already 1.7 s behind. Not tried:
delaying the return of tasks to a new JVM, moving them one at a time, and standby owners.

## One hour at the peak load

`bin/gtflow bench --warmup 5 --duration 3600 --fault random --fault-interval 45` ran on commit `175c724`, which
predates the last fixes and speed work. Through 25 kills, 27 restarts and 28 pauses, all 68,087,839 records of
5,409,046,396 events were exact, and a second read found them unchanged.

| Quarter hour | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Median stall after a kill or restart, ms | 842 | 708 | 712 | 712 |
| Longest latency, s | 15.6 | 4.8 | 2.6 | 2.7 |
| Most resident memory, MiB | 1,065 | 967 | 969 | 918 |
| Most open files | 191 | 193 | 191 | 195 |

At the end each server held 163 to 198 MiB of checkpoint journal, and 1.7 to 1.8 GiB of sink records. The cluster was
up to 15.6 s behind during the first 150 s, while the shared machine's load average was about 150; that sets the
run's `billing` p99 of 10 s. Each JVM restarted every few minutes, so this run would not show a slow leak in one process.

## Port conflicts in the fault tests

The whole suite passed on 176ab5b. In the next run, after the change to the start-up quorum, two tests ended because a node
could not bind its HTTP port (`Address already in use`), as one had in an earlier run; all others passed. The likely cause is that
those machines give outgoing connections ports within the launcher's range, which assumes Linux's default of 32768 and up. That
was not verified. The launcher should read `ip_local_port_range`.

## Design review, and assumptions about other software

A model that wrote no product code followed one record from producer to reader, and compared each assumption with the
sources of Netty 4.2.21, MicroRaft 0.9 and kafka-clients 4.4.0. Reading found five ways to lose or repeat data that two audits
under faults had missed. Each needs a combination that no workload had: retention with repartitioning, an unusual
producer id, several brokers, or a failing `open`.

| Finding | How it was shown | Fix |
|---|---|---|
| After a repartitioning, a saved cursor skipped deleted records without `cursor_trimmed` | Reproduced: 40,387 of 599,991 records, exit code 0 | `90ae3cc` |
| Netty's query decoder ends a value at `;`, so the HTTP producers `gw;1` and `gw;2` were one | Reproduced: two 200s, one record | `edf73f1` |
| A Kafka connector's state topic had the brokers' default of one replica, so its cursor could be lost while its records survived | Reading | `a32b08a` |
| Any failed read, such as at the limit of open files, counted as corruption, and compaction replaced the intact shard by a tombstone | Reading, then a test | `650b026` |
| After a rename whose directory sync failed, the retry never synced the directory | Reading | `650b026` |
| A corrupt TLS record on an established connection counted as a rejected certificate, which ends a reader | Reading | `3373187` |
| `SslHandler`'s own handshake timer only closes the channel, so a paused peer looked like a killed one | Netty's source | `3373187` |
| A reconnecting Kafka connector could take the ownership back from its successor | Reading | `a32b08a` |

These assumptions held:

| Software | Assumption |
|---|---|
| Netty | Epoll errors name their errno; a failed write with a void promise reaches `exceptionCaught`; `TCP_NODELAY` is the default; a request that is cut off gets no `LastHttpContent`; `FlowControlHandler` holds pipelined requests; `delayNanos` takes `System.nanoTime()` |
| MicroRaft | A vote or an append is stored in the task that answers it; a snapshot is stored before the log is truncated; exceptions in its tasks are only logged, so the state machine must halt by itself |
| Kafka | A send that fails before it is queued still fails its transaction |

### PostgreSQL, Kafka and the file system

Another model compared the connectors and the disk code with the PostgreSQL 15 manual, Linux man-pages, and the sources of
pgjdbc 42.7.15, kafka-clients 4.4.0 and OpenJDK 17. It did not read the sources of the kernel, the Kafka broker or the PostgreSQL
server. PostgreSQL and the order of syncs were also tested by power loss. These assumptions did not hold at the time of the review:

| Assumption | Actual behaviour, and source | Fix |
|---|---|---|
| A paused connector holds no row lock, because it uses one statement | An extended query commits at the separate Sync message (manual, "Message Flow"; pgjdbc's `QueryExecutorImpl`). Reproduced with a protocol client that withheld Sync: the row stayed locked, despite `idle_in_transaction_session_timeout`. A successor would wait until that connection ends | `preferQueryMode=simple` |
| `CREATE TABLE IF NOT EXISTS` is safe for two connectors with one target table | Reproduced in SQL: the second fails with 23505, which ends a connector | Continue if the table then exists |
| SQLSTATE 08006 is transient | pgjdbc also uses it for a failed TLS handshake, a wrong host name and a missing root certificate (`MakeSSL`, `LibPQFactory`), so these are retried | Document it |
| Rows and cursor are equally durable | A crash truncates an existing `UNLOGGED` target table (manual, "CREATE TABLE"), but keeps the cursor | Reject such a table |
| The state topic is as durable as the data topic | `unclean.leader.election.enable` can lose data (`TopicConfig`) and is not copied. This matters if the brokers enable it and the data topic disables it | Copy it |
| A directory that exists is durable | Its parent needs a sync (fsync(2)). If that fails in `FileDisk.createDirectories`, the retry skips it | Delete the new directory on failure |
| A failed rename changed nothing | Not on NFS (rename(2), "Bugs") | Require a local file system |

Of these fixes, only the unlogged table has a test of its own.

These held:

| Software | Assumption | Source |
|---|---|---|
| PostgreSQL | An `INSERT` in `WITH` runs exactly once, even if nothing reads it | "WITH Queries" |
| | An `UPDATE` that waited for a row lock evaluates `epoch = ?` again; a serialization failure is 40001 | "Transaction Isolation" |
| | `ON CONFLICT DO UPDATE` is atomic, and returns no row if its `WHERE` is false | "INSERT" |
| | Asynchronous commit loses only the last whole transactions, so rows and cursor agree | "Asynchronous Commit" |
| | Classes 08, 40, 53 and 57 are connection, rollback, resource and operator errors; 25006 is a read-only transaction | "Error Codes" |
| | `json_to_recordset` uses each column type's input function; `text` cannot hold U+0000 | "JSON Functions and Operators", "JSON Types" |
| | `to_regclass` returns null for a missing table; `pg_advisory_xact_lock` is exclusive and lasts for the transaction | "Functions and Operators" |
| pgjdbc | Auto-commit is the default; `setObject` accepts a `UUID`; `socketTimeout` is in seconds, and covers reads only | `PgConnection`, `PgPreparedStatement`, `PGProperty` |
| | A refused connection is 08001, an I/O error 08006, and a missing password 08004 | `ConnectionFactoryImpl`, `QueryExecutorImpl` |
| Kafka | `initTransactions` completes or aborts the predecessor's transaction; `commitTransaction` throws if a send failed; a commit that timed out may have succeeded | `KafkaProducer` |
| | A user's properties cannot weaken `acks=all` or idempotence of a transactional producer | `ProducerConfig` |
| | `endOffsets` is the high watermark under `read_uncommitted`, and otherwise the last stable offset; markers and aborted records leave offset gaps | `KafkaConsumer` |
| | Detected log truncation is an `OffsetOutOfRangeException`; compaction keeps each key's latest value | `LogTruncationException`, `TopicConfig` |
| OpenJDK | On Linux `force(false)` is `fdatasync` and `force(true)` is `fsync`; failures throw | `FileDispatcherImpl.c` |
| | `ATOMIC_MOVE` is one `rename`; `DIRECT` is `O_DIRECT`, and needs aligned buffers | `UnixCopyFile`, `UnixChannelFactory`, `IOUtil` |
| Linux | `fdatasync` covers the file's size and the device's cache, but not its directory entry | fsync(2) |
| | `rename` replaces its target atomically | rename(2) |
| | An `O_DIRECT` write still needs a sync; `open` fails where the flag is unsupported | open(2) |
| | A failed sync must not be retried without writing the data again | PostgreSQL's manual, `data_sync_retry` |

The journal mixes `O_DIRECT` and buffered I/O on one file. open(2) advises against that, and leaves coherence to the file system.

## Third audit

[Fault tests](../docs/internals/fault-tests.md) has the results for `b087c01`. On that commit the 75 tests of `-Pfaults` also passed, on
six cores; the longest wait was 17.0 s, while 12 of 25 JVMs started at once. A rehearsal on `f38c106` was exact too, and
changed two things:

| Observation | Cause | Outcome |
|---|---|---|
| The silent loss of four of nine machines again cost 6.5 s, although every task was restored after about 3 s | A reader's two route polls wait at adjacent servers. If both are lost, it notices nothing until its own long poll times out | `ce95b81`; 3.5 s afterwards |
| Output again continued on full disks | A journal deletes its spare files, which frees space | The fault now keeps filling the disk. Output stopped, and resumed within 4 s of the space being freed |

- After each broker's power loss, the Kafka topic's reader waited about 30 s, while the other paths were at most 13.5 s behind. The
  sink logged no retry. Probably the audit's own consumer waited for its default request timeout on a connection that was never
  closed; that was not verified.
- Reading the speed work as it landed found one more hole: retention could search a sink's blocks during a restore, which
  renumbers them (`437d2cd`).
- The column parser agreed with regular expressions and `BigDecimal` on 24 million lines of random formats and delimiters.
- A cluster written by `45ba306` continued under `b087c01` with the same producer and cursor, exactly.
- The first trial of the soak test fell 35 s behind: it shared four cores with simulations, and got 0.6 million events/s.
- The simulation's check of node removal was replaced. It is as strict: the simulator itself decides whether a refusal is right,
  and the repeated request must succeed. `UserCodeFailureTest` became stricter: it reads without stopping the job.
- Of 11,000 simulation seeds, none gave wrong output. In one, a restarted producer was wrongly fenced, which `7791265` fixed.
- Two fixes followed `b087c01`: `7791265` and `95c3f8c`. On the latter, the 24 process tests of partitions, pauses, operations
  and producers passed again. The separate machines and the soak were not repeated.

## One hour with a node that is never killed

`SoakTest` saves a class histogram of that node every 30 s. Between minutes 10 and 52, the only counts that kept growing were
those of the journal's index, from 1,433 to 6,141 shards, because the sinks had no retention. Segment metadata and the failover
history levelled off at their bounds. Resident memory rose by 26 MiB while the live heap stayed level; that was not attributed.

## Repeat on real machines

The fleet part of the audit was repeated on `bef38ea` with 3, 5 (TLS) and 9 (TLS, unfused) servers: power loss of all, also
during a repartitioning and an upgrade, partitions, and full and wiped disks. All output was exact, and the longest wait was
19.9 s, with disks full for 20 s. After 10 s without a majority, 3 servers needed 5 to 6 s more than the election; the cause is
not known. HTTP and the connectors were not repeated.

## Second review

The auditor read `45ba306..c47d348`, and then the product code of the runtime, storage, client, controller, connectors and API.

The unexplained 5 to 6 s above had a cause in storage. That run's logs showed tasks committing in bursts 1.7 s apart, which is
`SegmentWriter`'s longest retransmission interval. It doubled that interval even when it had skipped the retransmission because
256 KiB were already queued for the peer, so a backlog drained at 256 KiB per peer per 1.6 s. No test could show this: the simulator
reported every send queue as empty, and the test proxy delivered the bytes that it had held. `ConnectionLossTest` drops them, and
waited 6.0 s before `4e93cdd` and 2.3 s after it.

| Other finding, all by reading | Kind | Fix |
|---|---|---|
| An upgrade that added `StateExpiry` to a stage dropped its timers and state | Wrong answer | `04f2a8e` |
| A key that contained a map was encoded in iteration order, so equal keys had separate state | Wrong answer | `04f2a8e` |
| After a window's timer was dead-lettered, its key never got another | Wrong answer | `04f2a8e` |
| `getKey` returned another fused stage's key object; `merge` decoded with its first flow's codec | Wrong answer | `ed926c3` |
| After a restore, one key's resumptions ran before those of all other keys | Stall | `01c2b2d` |
| Abandoned flushes, the timeouts of blocked tasks, and endpoint searches had no bound | Growth | `3409442`, `6261ef1` |

The four wrong answers were in features that the fleet job does not use, so no fault test could find them. The review missed
several others of that kind, which were found by writing new jobs and requests: a `Key<Text>` whose codec was ignored
(`ba0cd5a`), producer ids with invalid UTF-8 and compressed HTTP bodies (`fa0ea8e`), and three in upgrades and dead letters
(`5ae693d`). The API outside the fleet job remains the least tested part.

Not changed:

- A task that a repartitioning retired keeps its keyed state in its log, and reads it at each failover.
- "Call the task's present owner and retry" was written in `ArtifactClient`, `StateTransfer` and `JobFlusher`. It later became `OwnerCalls`.
- `SinkWriter` is `ChainOutput` with one argument less. Merging them would change the code that runs for every sink record, and give
  sinks a partition argument that they must ignore.

## Fourth audit

[Fault tests](../docs/internals/fault-tests.md) has the results. `mvn verify -Pfaults` ran on `19ea79b`, on four cores: 859 tests passed and 2 failed.

| Failure | Cause | Outcome |
|---|---|---|
| A terminated `read` gave no warning | A race in the test: a first batch that fits the pipe lets `read` exit with an exact cursor | `f4841cb` uses records larger than the pipe |
| With 25 machines, output waited over 30 s while 12 JVMs started | The auditor had just started five simulation threads and another cluster on those cores. `nice` had no effect, because Linux's autogroups share the processor by terminal session | The test is unchanged; see below |

That test also missed a limit on three idle cores. On an idle 8-core machine, `ecef2ba` and the earlier `c47d348` alternated four
times each, and all eight runs passed, with longest waits of 4.5 and 5.6 s. In the failed run, restores took up to 15 s, and the controller
kept moving tasks, which added load.

- In the soak, the heap's resident size never changed. Between minutes 7 and 55, `/proc/PID/smaps` showed 6 MiB more compiled code
  and 3 MiB more other native memory, both level from minute 43. The journal's index grew from 1,299 to 6,747 shards after minute 10.
- On `cb5b209`, which has the two controller fixes that followed, `mvn verify`, `PartitionTest` and `ConnectionLossTest` passed.
- On `3814b2b`, which has the same Java code, all 65 tests of the fault scenarios, `BenchCommandTest`, `RecordInterfacesTest` and `ChannelCostTest`
  passed on idle 8-core machines. So did a soak of 24 minutes: 2,160,574,602 events were exact through 21 kills and 26 pauses.
- All 41 deliberate bugs were detected on `ecef2ba`.
- A cluster and a job of `c47d348` were killed and continued under the new code, on JDK 17 and 25, with the same output as an uninterrupted job.
- The rewritten column parser agreed with regular expressions and `BigDecimal` on 12 million random lines.

On real machines:

| Observation | Cause |
|---|---|
| After 10 s without a majority, three servers elected a controller in 0.8 s, and output was current 2 to 3 s later | It had been 5 to 6 s. The long case does not occur in every run of the old code, so `ConnectionLossTest` is the better evidence of the fix |
| The Kafka topic's reader was 15.4 s behind after a broker's power loss, and 33.5 s in the third audit | The audit's own consumer now has a request timeout of 5 s, not 30 s. Its producer waited 11.8 s for Kafka alone |
| With one disk at 10 IOPS, each moved task took 2.3 to 2.5 s to restore | That matches `LogRecovery`, which deliberately waits 2 s for a member that the new owner does not yet suspect. Rebalancing does not wait for a slow disk to recover |
| After the silent loss of two of five machines, the HTTP reader was 10.5 s behind, and the other paths at most 3.5 s | The audit's HTTP client tries the servers in order with a timeout of 5 s, and the two were adjacent |

## Fifth audit

[Fault tests](../docs/internals/fault-tests.md) has the results for `e794258`. No test failed, and none was repeated.

Reading the product changes of `29bc2e3..e794258` found one defect. `bf5751d` kept stalled tasks in place while most *nodes*
reported stalls, so a faulty machine that hosted most nodes would never have lost its tasks. `e794258` also requires most machines.
One guess was wrong: that refusing unpaired surrogates would break `status` for an error message that is cut within a pair. Wire
messages have their own string encoding, and a job that failed on 600 emoji was reported normally.

| Observation | Cause |
|---|---|
| After power loss of all, nine machines were 19.8 s behind, and 10.9 s in the fourth audit | They had one core each, not two. In two alternating pairs on those machines, the slowest record took 21.5 and 20.4 s with `29bc2e3`, and 20.1 and 20.8 s with `e794258` |
| Of eight `job repartition` and `job upgrade` commands, started up to 2 s before the power loss, only one had restarted any task by then | The commands start slowly on small machines. The others ran after the restart, which is the slowest case but interrupts nothing. Earlier audits used such fixed delays too, and did not record this check. A further run cut the power as soon as a node logged the change's first restarts, or a repartitioning's new tasks |
| The HTTPS sender waited up to 10.9 s when two of five machines were cut off, and 3.0 s in the fourth audit | This matches the audit client's two timeouts of 5 s at adjacent servers |
| After one broker's power loss, the Kafka topic's reader was 22.1 s behind, and at most 15.4 s in the fourth audit | Not isolated. The sink now describes its topic in each transaction, but logged no retry. The brokers had one core each, and Kafka's own producer lagged throughout those 22 s |
| A slow disk cost 5.6 s on nine machines | Rebalancing moved three tasks to that node in the fault's first 4 s, and each took over 5 s to restore |
| Three machines continued on full disks, although each logged that its journal could not be written | Not verified; at half the earlier rate, the allocated journal files probably lasted for the 20 s |

Every node that a controller declared down had been cut off or had lost power. Power loss while an upgrade stores its jar was not
confirmed on real machines.

In the soak, the median stall after a kill rose by 13% from the first quarter to the last, and the live heap by 3 MiB. Both are within
the test's limit, and neither was attributed. Two of the 66 pauses cost over 4 s, and the others at most 2.9 s.
