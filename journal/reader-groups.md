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
