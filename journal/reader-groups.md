# Reader groups

**Problem.** Several processes could share a sink only through Kafka, or with `--partitions` and a cursor file each. That fixes their number, and nobody takes over a dead one's keys.

## Where the cursors are

| Option | Verdict |
|---|---|
| Raft | Each commit would be a write to the controller, which today is written to only on deploys and failures |
| Each sink partition stores its groups' offsets | Membership needs one owner anyway, and a finished partition's logs are deleted |
| A task group of its own | It must be added to running jobs, and to backups, routes, placement and status |
| A section of the job's first relay task | Chosen. Every job has it, also one of an earlier release. A backup's cut includes it, so a restored group is never ahead of its sink |

The coordinator (`server.group`) treats cursors as text. It answers once its state is durable and its epoch is confirmed, and writes at most every 20 ms.
It counts ticks instead of time, and none while its log stalls, so that its own pause or failover expires nobody.

## Slices

A group is a list of **slices**: a hash range, a cursor and a lease. Member *i* of *n* gets the *i*-th equal range, so as many members as equal partitions filter nothing.
Members have no state, so moving more ranges than necessary costs only one commit.

| Decision | Why |
|---|---|
| A slice is cut by copying its cursor | A cursor is valid for any part of its range ([range-cursors.md](range-cursors.md)) |
| A member joins two slices when both have the same position in every partition across their boundary | Otherwise going from 1 to 10 members would leave 32 slices, each with a reader. Followers agree whenever they have caught up. Until then, cuts stop at 16 slices more than twice the members |
| One request joins, renews, commits and revokes | An HTTP member then needs no session on a node: its receipt is the next request |
| Slices are revoked only in a request that says that the member holds no uncommitted record | Planned changes repeat nothing, and need no second round |
| Lease ids are random | A counter could repeat after a restore of older disks |
| A sequence is stored only with a change | Idle members cause no writes. A delayed repeat could then look new after a failover, so only a request that names the present epoch revokes |
| A member returns records only within its timeout after the start of an answered request | The coordinator's timeout starts later, so two members never both get new records of a key |

## Where a key changes its slice

Hashes do not always keep a key in one slice, so `SliceReaders` holds records until other slices have committed theirs.

| Case | Rule |
|---|---|
| A new generation, which may regroup keys or move an unfused sink's | No slice passes a record of it before all have finished the earlier ones |
| Records without hashes in a shared partition | The slice with the partition's first hash gets them, once the others have finished its predecessors. The others skip them once that slice has committed them |

The first design let a member's own slices wait only for each other's deliveries. An HTTP page can be cut short after it was read, which would undo such a delivery, so only commits count.

## Speed

Wall time in seconds of one client process, start-up included, as the range of three alternating runs. The sink is the word count's, with 3 partitions. Three nodes and the client shared three cores of a busy AMD EPYC virtual machine.

| Reader | 400 records, with a cursor | As a group | 3,000,000 records, with a cursor | As a group |
|---|---|---|---|---|
| `read >> FILE` | 0.9 to 1.3 | 0.9 to 1.2 | 1.8 to 2.3 | 1.8 to 2.4 |
| Java, `toJson` | 1.3 to 1.4 | 1.3 to 1.4 | 1.6 to 2.2 | 1.8 to 1.9 |
| HTTP from Python | 0.2 | 0.2 to 0.4 | 0.9 to 1.0 | 1.1 to 1.2 |

Members in one warm JVM read the large sink in these times, three runs each (one for a single sleeping member):

| Members | 1 | 3 | 6 | 24 |
|---|---|---|---|---|
| Each sleeps 5 µs for a record | 15.4 | 5.3 to 5.4 | 2.8 to 2.9 | 1.3 to 1.5 |
| They only count | 0.3 to 0.6 | 0.4 to 0.6 | 0.7 to 0.8 | 1.9 |

**The worst gap was a slow member.** A poll returned whole blocks. An HTTP member that took 100 µs for a record got 133,654 of them, timed out, and got the same again, so it never committed.
A fixed small limit would cost a fast member one commit for every few hundred records. `PollSize` starts at 100, grows at most eightfold, and follows the member's speed:
that member now gets 100, 800, 6,400, 17,066 and then 19,504 records. The growth costs a fast HTTP member four more requests. For HTTP the coordinator measures the time, since two requests may reach nodes with different clocks.

Members that share a partition each fetch and decompress all of it, so 24 members use about ten times the CPU time of one. Selecting records without a branch did not measurably change that (2.0 to 4.4 s before, 2.5 to 2.9 s after).

## Failures on real processes

Four `read --group --follow --exec` processes followed 2,000 records a second, in one run. All 234,400 records arrived in order, and no fault happened to hit an uncommitted one.

| Event | Longest time from sending to the output, in seconds |
|---|---|
| None; a member joins, or gets SIGTERM | 0.4 to 0.5 |
| A member is killed (three times), or paused for 10 s | 6.3 to 6.4 |
| The coordinator's node is killed; together with a member | 0.5; 6.7 |
| A repartitioning from 2 to 5; an upgrade | 0.7; 0.6 |

Five members also read 1,200,000 records exactly and in order, of which revision 9acb93c8 had written half, without hashes and in two generations.

## What remains

1. Shares are equal hash ranges, so a hot key or a slow member is not balanced.
2. A group holds back no retention. `SinkHolds` could do that, as it does for consuming jobs.
3. The random simulation has no HTTP member and no group on a sink with a retention, and none of 43 runs with a group reached records without hashes in a shared partition. `ReaderGroupTest` and `ReaderGroupInterfacesTest` cover those, with a trim in place of the retention.
4. Producers that supply keys could send their hashes, so that members can share such a partition.
