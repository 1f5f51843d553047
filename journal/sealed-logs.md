# One owner for the logs of finished tasks

**Problem.** A replaced task stayed for good, because it served its sinks, owned the runs that its children shared, and kept a source's bookmarks and samples.
35 repartitionings turned 16 tasks into 544. With automatic splits, a job would reach the task limit within days.

| Option | Verdict |
|---|---|
| Run retired tasks on one shared loop | Saves threads, but not assignments, epochs or route entries, which are what reach the limit |
| Copy old records into the child's log | The pause or the disk traffic grows with the retained history |
| One task keeps the descriptions of all sealed sinks in its own log | One log less for each range. But it needs a new stored format, a conversion of the retired partitions of format level 3, and a second path in backups and in `salvage` |
| One task owns the finished tasks' logs as they are | Chosen |

## Ownership

A `LogId` names its task, and everything that fences, repairs, exports or deletes a log asks the metadata for that task's assignment. So a finished task keeps a **derived**
assignment: the node of the job's `SEALED_LOGS` task, and the sum of its own last epoch and that task's (`SealedRange.computeEpoch`). The sum is above every earlier writer's epoch
and rises with each failover, so storage, backups and restores did not change. Raising the owner's epoch for each new range instead would have reopened all logs each time.

`SealedLogService` replays only the sink sections of each checkpoint log, eight logs at a time, and then writes a snapshot of those, which frees the keyed state. Records from 4 KiB on
become a block, since each tail would otherwise hold up to 256 KiB of memory.

| A range is deleted when | Otherwise |
|---|---|
| Retention or trims have hidden all records of each of its sinks | Lost output |
| No task with an owner and an overlapping range refers to its runs (`SharedRunTrimmer`) | Lost state |
| No backup pins its logs, and it has had this owner for 5 s, in which pins are renewed | A backup of a job that keeps splitting would never finish |

The metadata then keeps only the last deleted range of each hash, with its end offset. Without that, a reader that had finished an idle partition before it was split and deleted could not
be told from one that has lost records ([range-cursors.md](range-cursors.md)).

Bookmarks pass to the child with hash 0, and a sample to the child with its parent's first hash. The groups that a migration replaces are sealed too (`GroupSealer`), 10 s later, so that each
task first drops its own state. Only a source's generations from format level 3 keep their tasks, until the next such change imports their producers' positions.

## Sizes

`RangeLeftoverTest` splits and merges four partitions of a stateful job in turn, with a Java producer, an HTTP producer and a follower, and measures once a retention of 20 s has passed.

| After | Tasks | Logs | Layout, bytes | Cursor, characters | Resume token, characters |
|---|---|---|---|---|---|
| 10 changes | 9 | 9 | 110 | 156 | 110 |
| 110 | 9 | 9 | 124 | 168 | 108 |
| 1,010 | 9 | 9 | 125 | 167 | 116 |

The rest of the growth is in the digits of partition numbers and offsets. The first change adds the one task.

## What remains

- A sink without a retention keeps every range that has a record. 1,000 changes left 1,089 ranges, with a log each and a layout of 13 kB, which each reader gets with every change of the routes. Producers get only the range maps.
  After a restart of their owner, reading them all took 2.2 s of simulated time. Appending small ranges to their neighbors' logs would bound that.
- One node serves all of a job's history. The derived assignment would work with several partitions, chosen by the range's first hash.
- A generation without records still has its plan in the job's definition.
