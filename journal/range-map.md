# The range map, and readers of single partitions

**Problem.** A key's partition was `hash × count >>> 32`, computed at 19 sites. Splitting one busy partition needs unequal ranges.

## The map

`protocol.range.RangeMap` lists a group's tasks in hash order, each with its `HashRange` and its parents. Equal partitions are version 0
of such a map, with exactly the old boundaries, so no stored state moves. `TaskGroup.getRangeMap` is its only origin: routes carry it to
clients, and a task gets its own range from `TaskSpec.getHashRange`.

| Decision | Alternative | Why |
|---|---|---|
| A task's range never changes, and children get new partition numbers | A parent keeps its number and shrinks | A task id then states the hash range of every message, log and cursor offset that names it |
| `RangeLookup` multiplies for equal ranges, and otherwise searches the boundaries | Always search | Today's record path gains only one predictable branch |
| A group stores its `RangeLayout` only from its first change on | Always store it | Metadata of earlier releases needs no conversion |
| A `RangeStep` states its own precondition, and raises neither the job's version nor an epoch | A compare-and-set of the job or of the map's version | Changes of different ranges would conflict, standbys would be discarded, and operators' commands refused |
| `HashRange` is in `protocol` | In `api`, beside `Partitioner` | Storage and the controller do not depend on `api` |

The testkit still calls `Partitioner`, since it has only counts.

## Readers of single partitions

Followers of `read --partitions` 0, 1 and 2 got 4,551 of 6,000 records after a repartitioning to 6, without a warning. They kept their
numbers, so nobody read 3 to 5.

| Option | Verdict |
|---|---|
| Give each new partition to the reader of its first hash | Never stops, and the readers together get every record. But a key moves between readers, which breaks its order and their state silently |
| Filter records by their routing hash | Exact for any change, but a sink record stores no hash. It needs a new block format |
| Read the partitions inside the reader's range, and stop at one that crosses its boundary | Chosen |

That is the rule between generations; [range-cursors.md](range-cursors.md#readers-of-single-partitions) has the one for splits and merges. The cursor records the generation whose ranges the numbers denote. The error contains a cursor at the start of the new generation, since
the old readers' cursors cannot tell new readers which numbers they denote. A restart with the old cursor fails again, so a supervisor
cannot hide the error. A cursor of an earlier release takes the ranges of the last generation that it has reached.

The error exposed two places that dropped fetched records when a failure followed them: `SinkReader`, and the chunk of `read --cursor`.
A restart would have met the same error at the same point for ever, so both now deliver those records first.
