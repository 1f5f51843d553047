# An independent history check of consumers and automatic scaling

**The tester was a language model** that wrote none of the checked code. It took the promises from the manual, and read code only to find triggers. Its scripts are not in this repository.

**Problem.** Chained jobs, reader groups, the Kafka port, queries, automatic partitions by default and changes of the state's storage landed side by side after `99affc4f`, and only their authors had tested them.

## Promises

| Feature | Promise that was compared with the clients' records |
|---|---|
| Splits and merges, also automatic ones and those of unfused jobs | Each sink has each acknowledged record once, in its key's order, and directly after a `flush` |
| Overlapped reads, maps, lists, large values, migrations | Every read equals a model's. Timers fire once, and not early |
| Kafka port | An acknowledged record is stored once and in order, through retries, node failures, range changes, stops and upgrades |
| Chained jobs | The consumer gets each record once, in order, with its marks. No retention or trim deletes what it has not read. It stops instead of skipping after a restore of either job |
| Reader groups | No gap within a key. No record is in two successful commits, or in none that was begun. A key's next member gets it only after the previous one has begun its commit |
| Readers of partitions and hash ranges | Together they get each record once, and each key from one reader, without stopping at a merge |
| Queries | An answer has all that a reader saw or an earlier query returned, and is never taken back: its random number equals that of the sink's record |

## Method

Three or five node processes shared three cores with the clients. About every 15 s, a minority was killed, terminated, paused, cut off or wiped, or all nodes were killed.
Meanwhile clients split and merged random ranges of both jobs, and commands repartitioned, aborted, upgraded, migrated, stopped, backed up and restored them.
The builds were from `bebc9001` to `912a8d90`.

| History | Runs | Inputs | Result |
|---|---|---|---|
| Java, HTTP and Kafka producers feed a job with four sinks that a second job reads, one of them with a retention of 5 s unless the run restores. Three or four groups have Java and HTTP members that join, leave, sleep and vanish, and one trims its sink. Partition readers and queries run beside them | 8 | 1,070,000 | Exact, through 680 requested range changes. One run was unfused, and two had automatic splits of both jobs |
| Random operations on all kinds of state, with up to 237 MiB on heaps of 192 MiB. One run was unfused, two had `prefetch` and ascending map keys, and one began on revision 9acb93c8 | 3 | 580,000 | Exact |
| Commands on one node: a consumer and a group on sinks of revision 9acb93c8; an upstream job that is restored from an older backup or deployed again; a restored consumer whose records are deleted; resets and restores of groups; librdkafka through a stop of 30 s, a restore and a new deployment | 9 sequences | | As documented, apart from the findings |

The first checker reported gaps, repeats and disorder when its client divided keys wrongly, and a record that was dropped from its input. The second reported a dropped, a repeated and a reordered record.
Only the last run required a begun commit of each record. Earlier ones required its delivery, and counted those without a confirmed commit: 409 in one run, and otherwise none.

Seven more histories followed, three of them on `446d128b` and two on `41eeaed5`. All were exact.

## Findings

None was a lost, repeated, reordered or wrong record.

| Finding | State |
|---|---|
| Queries failed at once with `task_not_processing` while a migration imported the state, although clients are to retry. The simulation accepts that code at any time | Fixed, with a test. The simulation still accepts it |
| A consumer is suspended by records from when its sink had another key | A known issue |
| A running librdkafka producer fails for good if its job is restored to before its last batches | Now in the manual. The error is right, since acknowledged records are gone |
| A group that is reset to `start` does not fail if a trim precedes its first read | Now in the manual. A fixed position could be deleted before a member starts |

An automatic job split nothing in one run, because other processes saturated the cores, as `status` said.

## Changed tests

A second reading covered every line that was removed from a test or a simulation check between `99affc4f` and `912a8d90`.

| Change | As strict as before? |
|---|---|
| `checkMemoryBudget` allows one large shard | **No**: any large frame relaxed it for the process's life. It now applies only while a journal has that shard queued |
| `PartitionReaders` checks each offset once, instead of consecutive offsets | **No**: it had lost the order. Each reader's offsets must now ascend, and each key's order must equal that of the whole sink. It detects the mutation `partition_readers_share_a_key` |
| `RangeReaderTest` | **No** in one test, which no longer trimmed with the first reader's cursor alone. That is back. The others require more |
| `Administrator` repeats a refused repartitioning | **No**: it accepted that refusal for any job. Now only for one with a consumer |
| `ReaderProtocolTest`, `PartitionReaderTest` | Yes. The stop that they expected is now needed only without stored keys, which `SinkKeyTest` covers, though not through the command |
| `Workload.finishInput` suspends group members | Yes. Only joins and failures of members stop; polls and commits go on |
| `BookmarkClient` only reads without input | Yes. A bookmark is input, and no limit changed |
| The simulator resumes a blocked action after its charged time | Yes. It removes only schedules in which a thread's clock went back |
| `RelayTest.countLiveCalls` | Yes. It requires at least one instance, so a wrong class name fails |
| `StateQueryTest` waits 2 s before it counts syncs | Yes. It still fails with the confirmation that writes |
| `kcat -E`, and 30 s for kafkajs to connect | The assertions are the same. They do not show that either client outlasts failures with its defaults |
| The simulated Kafka client begins no batch of a forgotten stream at the wrap | A new check with a gap, which [kafka-port.md](kafka-port.md) states. That case gives an error, not a loss |
| `StateRewrite` accepts `overloaded` | Slightly less: its read is now a query, which may be refused. The state's checks are the same |
| `RepartitionTest` | Yes. It selects the changes that still replace all tasks |
| `LargeMigrationTest` | Yes. The old case continues, and a refused value must now be found without a pause |
| `NodeFaultTest` has three fixed partitions | Yes. It passed with automatic ones on 8 of 8 seeds, and with fixed ones on 5 of 6. Seed 4 had a `resume` that returned without the error, probably before the record was sent again |
| `LoadTest`, `RangePolicyTest`, `CheckpointScheduleTest` | They follow changed policies. An added node now has 6 s instead of 2 s, and must then have an even load |

## Not covered

- Automatic merges, hot keys, splits by size, added nodes, and CPU limits.
- Disks that lose unsynced writes: the processes were only killed.
- Kafka clients other than Java's under node faults, binary Kafka records, and TLS.
- Queries of large collections, whose answers no model checked on real processes.
