# Keyed state and the per-record path

The first operator chain cost 450 ns per fleet event, more than the 330 that the whole cluster may use. With 600 trucks
instead of 60,000 it cost 230, so half was cache misses: index, row and list cell, taken one after another for each record.

Figures are thread CPU time per event for the fused `parse`, `join` and `window` stages, without network or log: 60,000
trucks in 3 partitions, a checkpoint every 375,000 events, all versions interleaved on the same input in one JVM, mean of
two runs, JDK 17, a busy EPYC host. Differences below 5 ns are within the noise.

| Change, each on top of the kept ones above it | Processing ns | Checkpoint ns | Checkpoint bytes |
|---|---|---|---|
| Rows inline in one array, one lookup per record for all fused stages | 403 | 42 | 6.8 |
| **Buffer records before the first keyed stage and prefetch their rows**, hash bits in the index, a bit set of used slots, and a copy of the input class for each operator (9 ns of this, measured by removing it) | 235 | 20 | 6.8 |
| **A bit set of present cells**, so that `ListState.isEmpty` reads no object array | 234 | 20 | 6.8 |
| **Row differences by slot** instead of absolute fields by key | 222 | 17 | 2.6 |
| **A row's cache lines loaded together**, not in one pass per line | 228 | 17 | 2.6 |
| **Lines skip the codec** | 223 | 17 | 2.6 |
| The job stores the window's start instead of dividing twice (kept, but not in the rows below) | 218 | 17 | 2.6 |
| A private varint writer for differences (not kept: a second copy of that logic for 2 ns) | 223 | 15 | 2.6 |
| **Batches of about 400 records instead of 96** | 211 | 16 | 2.6 |

## Prefetching

Java has no prefetch instruction. A short loop of independent loads does the same, because the processor overlaps their
misses. The keys are known only after user code has parsed the records, so the first keyed stage holds them back. That
changes the interleaving of different channels, which the channel types leave open anyway; unfused stages do the same.
Batches of 8, 32 and 96 gave 255, 239 and 228 ns. Prefetching still takes a sixth of the chain's time.

## Differences

Counters and timestamps change by little, so a difference is one byte where the value is four to six, and a slot distance
is one byte where the key is eight. The obstacle is the rolling snapshot: a replay starts at the first entry of a pass,
and meets differences for keys that it has not seen. It may skip them, since the pass later binds each live key to its
slot with all its fields. The price is a second copy of each row in memory. In return an update is a plain store.

Value, list and map state keep absolute updates. List slices go from newest to oldest, so that no entry holds a whole list.

## Spilling

A list first spilled as soon as it had eight chunks. In a test with one disk limited to 10 operations a second, one late
plan then stopped a whole partition, with an almost empty heap. Lists now spill only when the node has used a quarter of
its state limit, and a task that waits 500 ms for its spill file is reported to the controller, which may move it.

Spilling stays synchronous. `peekFirst` returns its element, so a read must wait wherever it runs. Writes are never synced, so
the page cache already is a write-behind queue; a second, bounded one would block at the same point.

## Wrong guesses

| Guess | Result |
|---|---|
| 24 partitions, so that a task's state fits the second-level cache | 225 against 224 ns. The input and the young generation stream through the same cache |
| The bit set of present cells saves the 30 ns that a profile charged to `SlotArray.get` | 1 ns here. That profile was taken with the shared cache under far more pressure |
| Letting the compiler inline larger methods (`-XX:InlineSmallCode=8000`) removes the records' allocation | 219 against 224 ns. Events escape into the buffer and the waiting list anyway |
| `-XX:UseAVX=2`, `-XX:AllocatePrefetchStyle=0` | 219 and 218 against 228 ns in one run of separate processes, which does not justify a processor-specific flag |

## Second pass

The same comparison, but for one partition, with input in main memory and pauses between wake-ups as in a node. Each gain is
against the variant that ran beside it; the level varied from 160 to 200 ns with the host's load.

| Change | Gain, ns | Kept |
|---|---|---|
| [Column parsing](field-parsing.md#a-column-at-a-time) | 0-4 | Yes |
| No inlining of map and value state, record writers and batch steps. The first events all activate a plan, so that path was compiled as hot and used up the budget; even `new JoinedEvent` stayed a call | About 8 | Yes |
| Independent loads over a slice before its lengths are walked | 0-5 | Yes |
| Batches of about 770 records instead of 385 | 0-8 | Yes |
| No branch for an empty field, no pass for long keys if there are none, constant offsets in the row prefetch | 4 | Yes |
| Parser columns padded to different cache sets | 2 | Yes |
| **All of these** | **26-34** | |
| Loading the next slice during the present one | 0 | No |
| Prefetching 24, 64 or 160 rows at a time, to stay in the first-level cache | -4 to -9 | No |
| Hashing a key when its record is buffered | -7 | No |
| Predicting slots from the raw lines, so that stages call each other without a buffer | -5 to 4 | No |
| The same without the failing record in error messages, so that fewer records escape | 3 more | No |
| Row differences and varints without branches | -5 | No |
| Allocation prefetch options, `InlineSmallCode`, `LoopMaxUnroll`, trusted final fields | 0 | No |

A row's first use after a pause is expensive. In an isolated loop, loading random rows of a 3.5 MB table took 7 ns each without
pauses, 24 ns after a pause of 1 ms and 30 ns after 5 ms. Fewer and longer wake-ups help; sorting a tick's records by key would
gain only 6 to 12 ns more.

## Third pass: the cache misses

Timers inside the prefetcher gave 6 ns for loading the index entry, 5 for probing and 21 for loading the row's 3.6 cache lines.
None of these attempts lowered the sum, so we take it as this machine's limit for 60,000 keys in random order.

| Change | Gain, ns |
|---|---|
| Read the whole table in address order after each pause | -4 to -9; rows are slow again a millisecond later |
| Also load each row four records ahead, instead of in a loop of its own | -70 |
| Load a batch's rows in address order | -1 |
| One pass for each of a row's cache lines | -17 |
| Read the whole index for each batch; probe two entries without a branch | 0 |
| An index of half the size | -2 |
| Load the input ahead while its lengths are walked | 0-4; not kept |

## The limit

Removing the steps one after another, from the last:

| Step | ns |
|---|---|
| Loading, framing and parsing the lines | 56 |
| A `Text` for each line, and the job's checks | 12 |
| Creating and buffering events | 17 |
| Hashing keys and loading rows | 42 |
| Selecting the key | 10 |
| Join | 12 |
| Window and output | 22 |
| All | 171 |

No step dominates, so we prototyped the redesign: the join and the window written by hand as one loop over the parser's columns
and the raw rows, with no objects, no output and no waiting events. It took 90 ns where the chain took 158. That is the room that
remains, and it takes a columnar operator API in which a job's stages are merged by hand, records have no types and each stage
cannot be split off. We kept the readable job.

## Uncommitted changes

While checkpoints were in flight, changes accumulated without limit, and the next section held all of them, a snapshot slice of the same
size, and the copies made as its buffer doubled. Filling 512 MiB heaps with 1 kB values ended one or two of three servers in two of three runs.
With 8 GiB heaps, allocations of 300 MB coincided with pauses that made the controller move the task twice.

A task now checkpoints and pauses when its node has 1/40 of the heap uncommitted. No node exited in two runs, and the task on 8 GiB did not move in one.
A fixed 8 MiB for each task was rejected untried: a job that overwrites a larger set of values would checkpoint it many times in an interval.
Row fields [were counted later](bug-uncounted-row-changes.md).
