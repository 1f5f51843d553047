# The independent history check of version 0.2.0

**The tester was a language model** that wrote none of the checked code, apart from the one fix below. It reused the clients and models of the [earlier](history-check-ranges.md) [checks](history-check-consumers.md). Its scripts are not in this repository.

**Problem.** After `7718f49b`, the classes of tasks, chains and the state store were refactored. Task-level state got typed keys, backlogs began to displace cached keys, hedged reads got a budget, and a client's broken link got a longer wait.

**Result.** No history had a lost, repeated, reordered or wrong record. Eleven ran on `83dd072c`, and two more, with 252,000 inputs and 431 range changes, on `5201b545`, after the last fixes.

## Promises

| Promise | What the clients' records were compared with |
|---|---|
| Acknowledged input is reflected exactly once | Each sink has each acknowledged record once, also directly after a `flush`, through Java, `send`, HTTP and the Kafka port |
| Ordered channels keep each key's order | Each key's sequence numbers, in every reader, group and chained job |
| Readers see only committed output | Followers, old cursors and queries agree with the final sink, including each record's random number |
| Progress resumes within 30 s | The time until Java and HTTP producers and a reader advanced after each fault |
| Superseded epochs are rejected | Only indirectly: paused and isolated owners returned, and the output stayed exact |
| State and timers survive every change | A digest of every read equals a model's. Timers fire once, and not early |
| Event-time results equal a batch computation | Every operator's sink holds exactly the results that the marks have made due |
| Idle timers do not mistake waiting input for silence | Each key has one session while its client is cut off from a server |
| Data and backups of earlier releases open whole | The same checks, continued across the installation with the old cursors and resume tokens |

## Method

Three or five node processes shared three to six busy cores with the clients. About every 15 s, a minority was killed, terminated, paused, wiped, or cut off from its peers or the clients, or all nodes were killed.
Meanwhile a client split and merged random ranges, and commands repartitioned, aborted, upgraded, migrated, stopped, backed up and restored the jobs.

The checks can fail. The state model and the sink readers each reported a record that was dropped, repeated or reordered in their input. Pausing a client for 12 s split exactly its 24 sessions.

| History | Inputs on `b847590c` to `bba8a45c` | Inputs on `83dd072c` |
|---|---|---|
| All kinds of state, begun on 9acb93c8, with kills during the conversion and then a migration. The last run also restored that release's backup, and reached 459 MiB on heaps of 160 MiB | 112,000; 209,000 | 449,000 |
| The same, begun on `7718f49b` during range changes, and a restore of its backup | 211,000 | |
| A backlog of tens of megabytes behind a slow stage, while the state exceeds the caches and repartitionings fuse and separate stages | 146,000; 233,000 | 111,000 |
| Five servers, of which up to two pause or fail. The earlier run rebuilt over 11,000 ranges of coded runs | 310,000 | 137,000 |
| Unfused stages with dead letters, migrations and aborts | | 125,000 |
| Two chained jobs with Kafka producers, groups, partition readers, queries and upgrades. Variants: unfused, throwing code, five servers in cells, automatic splits, restores | 133,000; 130,000; 128,000 | 188,000; 140,000; 127,000 |
| Event time, begun on 9acb93c8 | 55,000 | 54,000 |
| Event time, begun on `7718f49b` | 36,000 | |
| Event time with padded records on small heaps | 91,000 | 57,000 |
| Sessions of 20 or 41 clients, one of them cut off from a server for 15 or 45 s | 107,000; 178,000; 150,000 | 218,000 |
| `gtflow bench` with TLS and 200,000 trucks, through kills, a cold restart, a lost disk and a pause | 8,360,000 | 7,240,000 |

On `83dd072c`, the client made over 1,100 range changes, and the longest wait for progress was 23 s.
Ten sequences of commands on chained jobs, groups and cursors ran on `bba8a45c`, and found nothing new.

## Findings

| Finding | State |
|---|---|
| One of 41 producers, cut off from one server, waited 31.1 s, since the wait before a move could itself take 30 s | [Fixed](bug-client-empties-a-node.md#one-of-many-clients) in `7da3838c`, with a test. It now waits 21 s |
| A migration of 300 MiB or more did not begin while ranges changed every second or two. One command ended 33 s after the changes were stopped; another, on `83dd072c`, reached the tester's timeout of 240 s | A known issue. Each child starts its check of values again. `ValueCheckPoller` could hold range changes, as `JobCutter` does; that is untried |
| An HTTP request to an overloaded job got no answer for 100 s, while the source's ranges changed every 6 to 20 s. On one node, it waited over 110 s with repartitionings, and 24 s without | A known issue. Probably each change puts the request behind the Java producers' resent backlog |
| `flush` printed -1,943 waiting records during a split, and twice none. The sinks were right | A known issue, with a test. The event-time check ended at the first two; it now repeats the flush for those counts |
| A chained job's tasks cannot restore checkpoints of `7718f49b`, since `e08ce627` added a field to their positions | Left: no release has chained jobs. The tasks are suspended with `MalformedDataException` |
| The earlier `gtflow bench` stalled for about 50 s after a cold restart and a pause, while a build and another history left its three nodes under one core | The known issue of saturated cores. On `83dd072c`, with more cores, a cold restart took 12 s |

## Changed tests

A second reading covered every line that was removed from a test, a simulation check or a list of mutations between `7718f49b` and `e5891821`. None became less strict, and no mutation was removed.

| Change | Why it is as strict |
|---|---|
| `BackupTest.aRepeatContinuesAnInterruptedRestore` interrupts after half of the logs instead of 500 ms | It still requires that the job is deploying then, and the same records afterward |
| `ChainedClusterTest` no longer expects a failure for records from when a sink had another key | It requires the suspension's message, and that its remedy works. The suspension itself is now documented behavior |
| `SourceInputTest` no longer expects a refusal of decoded records | They are now replayed, and it checks the results |
| `QueryClients`, `StateRewrite`, `PartitionReaders` | They accept fewer errors, and the readers no disorder |
| `RunPlan` draws no wide cluster with continuous range changes | That fault is new |
| `GroupMembers` restarts a member whose job is unknown | Only on empty or foreign volumes. Any other failure to start is now a violation |
| `Administrator` awaits a restored job's unfinished repartitioning | It accepts no further error. It only sends no change that would rightly be refused meanwhile |
| `OverlayTest`, `NodeFaultTest`, `RangePolicyTest` | They keep their cases, and add some |
| `PartitionTest` expects a move after 20 s instead of 30 s | It belongs to the fix above, and had another reader |

## Not covered

- Disks that lose unsynced writes, and wrong clocks: the processes were only killed.
- More than five servers, state above 459 MiB, and automatic merges.
- Chained sources that need their key selector, Kafka clients other than Java's, and the connectors.
