# Keyed state as a cache of runs

## Problem

State was a replay log of slot-relative deltas, with a local spill file that no successor could use. With three heaps of 1 GiB, a kill stalled a deduplicating job for 34 s at
4.4 million ids and for 127 s at 6.5 million, because a restore replayed every key and spilled it again. Each snapshot rewrote cold keys, eviction ignored recency, and deleted
keys freed no memory. [docs/guides/state.md](../docs/guides/state.md) describes the result; this entry has the decisions above the runs.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| What is one entry of a run? | One head for each key with all its small state, and one entry for each element of a large collection | One entry for each column: a miss would be several lookups, and the filters are for keys |
| How does a replay avoid reads? | A key's first update after a flush is full. Rows already did that when they bound a slot | Merge operands on unloaded keys: every column would need a partial form. Loading while replaying is what made restores slow |
| When is the tail applied? | At the end of the log, so a standby holds only bytes | At once: only the last manifest's runs exist, and a standby would keep every key that it ever saw |
| Which changes does a manifest cover? | Flags on sections: one starts a flush, a later one ends it | Flush numbers: a lost flush's number is used again by the next owner |
| Large maps, lists and ordered maps | One class of sorted pages above the stored entries, in a second column. Small ones keep their packed arrays, so a hit runs the earlier code | A stored part for both hash buckets and list chunks: three mechanisms, and no range deletion |
| Map writes | A put reads nothing, and the size becomes an upper bound. A removal scans for a first entry only if the map may be empty | Looking each put up for an exact size: 14 million puts into one map did not end in 200 s |
| Timers | An exact index: a flush deletes a key's old entry and writes its new one | Entries as mere hints: an idle timer would add one for each key and flush, for as long as its timeout |
| Recency | CLOCK, on the bits that a section already has for the selected slots | A list or a time for each key costs a write for each record |
| Who evicts? | Stores of at least half the largest one's size; all of them when the excess is urgent | Equal shares: among hundreds of small tasks, every medium one would be above its share |
| A blocking read in the simulation | The action runs on another thread while the simulator waits. Only loops with stored runs do that | Running the simulator inside the blocked action: an outer read could not end before an inner one |
| Logs of earlier releases | Applied at once, with flushes. Later sections are applied on top until a trim has removed the old ones | Replaying into the old store and copying would have kept the spillers |
| What the controller is told | Only the bytes that cannot be evicted | The cache's size would make every full node look unable to take a task |

## Faults found on the way

- A key whose timer entry was consumed was flushed without being in the log. That flush could move a collection out of its head; if it was then lost, the replay had only
  the new bounds. Such a key now rewrites only its timer entries. `StoreModelTest` found it.
- Trimming the log before an import looked harmless, but an earlier epoch may have completed that import, and the job may switch to it at any moment.
- An import that an upgrade of gtflow had interrupted left old sections before the new import's, since a trim needs one more append and the task restarted first.
  The import now makes that append before it reports success.
- A replay counted its own tail and unstored flushes as growth, so on a full node it flushed every 16 KiB, and a restore of 1,000-byte values with heaps of 256 MiB
  did not end in 120 s. It now flushes at 1/32 of the limit at least, and an owner keeps its tail under an eighth of the limit.
- The first version stopped being blind for all keys once a replay had evicted one. A filter of the evicted keys now limits the lookups to those.

`stored-formats/keyed-state-3.gz` has twelve logs that `StoreModel` wrote with the spilling store of 53b5bad8, whose sections are those of 9acb93c8 plus an ordered map.

## Measurements

Three servers with heaps of 512 MiB and the load share three cores of a busy machine. The job deduplicates random ids, each with an idle timer. Each figure is one run.

| Version | Ids | Stall after a kill |
|---|---|---|
| Flushes only by the log's size and by memory | 4.1 million; 20 million | **18.4 s**; 0.4 s |
| Also after 131,072 new keys, and with the filter of evicted keys | 4.1 million; 10 million | 0.9 s; 0.4 s |

The two changes were made together, so their separate gains are unknown. That job takes 12 to 15 µs of CPU for each record, and 8 to 11 bytes of disk for each live byte, which **misses** the target of 6.

| Other workloads on those cores, one run each | Result |
|---|---|
| Values of 1,000 bytes, 1.2 to 2 times a heap of 256 MiB | Four kills stall for 0.6 to 1.0 s; 14,000 to 20,000 records/s with uniform keys, and 5.1 to 6.1 bytes of disk for each live byte |
| Map entries of 1,000 bytes, twice a heap of 256 MiB, before puts stopped reading | A kill stalls for 0.9 s and a restart of all servers for 5.1 s, but only **3,900 to 7,300 records/s** |
| The fleet job with 60 million remembered events, at 250,000 events/s, which saturates the cores | A kill stalls for **4.3 to 4.9 s**; 148,000 events for each CPU second |
| Prefetching the pages of a batch's ordered maps, in a microbenchmark, three runs each | 1,539 to 1,945 ns for each record before, 1,085 to 1,175 ns after |

## Bugs that the first version had

| Symptom | Cause | Fix, and its test in `StoreBoundsTest` |
|---|---|---|
| Disks grew by 2 to 12 KB/s without input, in 4 of 996 seeds | Every section repeated the column names, 2 KB in an event-time job. They counted as a tail above the inline size, whose idle flush wrote them again. A merge that never converges was the first guess, but no merge ran | Names are written once after each flush, and only changed keys make an idle flush due |
| 6.0 MB of state under a limit of 1.5 MiB | A replay applied its whole tail in one action, so none of its 60 flushes could be stored. The tail was long because only input, and not timers, waited for a backlog, and nothing waited for a single slow flush | The replay runs in steps; the tail has a bound; timers wait too |
| One mark behind 600 MB gave no result in 90 s | Lists read 1 KiB ahead, which was one record, and each read opened a cursor in every run of the key: 83% of the task's time was waiting for pages | The read-ahead grows fourfold and survives flushes, and a key's cursor requests several pages. Together: 13 s, in one run on busy cores |
| A job paused for good at a limit of 0.5 MiB | Three tasks each pinned a broadcast table of 28 KB in 337 KB | See below |
| Two records reached a sink after `flush` | The check was wrong. A task moved after the flush and repeated them, as an at-least-once sink allows | The check now allows exactly the repeats that were first read after the flush |

## Broadcast tables

Packing the rows would have gained about a factor of two, and kept the pause. One ordered map for the whole table would have been the most compact, but its scans have no cache. So each table key is a
reserved key with an ordered map of its versions, which gets eviction, filters and warm-up for nothing. The table's key depends on job code, so an upgrade checks all rows; `UpdatePass` records that, and also
stopped `reorder` and the event-time stages from visiting every key after each restore. The speed of the join was not measured again. Nothing large is pinned any more, so hot standbys were deleted.

## Expiry of values and entries

| Option | Verdict |
|---|---|
| The runs' own expiry, applied by merges | Cheapest, and not built. It needs a checkpointed clock that outages and backlogs do not advance, a head expires only if all of its columns do, and key counts become estimates. Only removed columns use that field so far |
| Generations in an ordered map, deleted by range | No reads at expiry, but a `get` probes each generation, and entries live up to a generation too long |
| An idle timer, and for a map a queue in an ordered map | Chosen. It is exact, has the guarantees of idle timers, works in event time, and leaves the stored values as they are. Each expiring entry costs a read; its speed was not measured |

## Migrations in place

The old task's tail has row deltas in the old layout, so it cannot be converted. A store with the old schemas therefore replays it and flushes it in memory, and the new store takes that run as its own flush.
Columns keep their ids, so a rename changes no entry. A value that lay in a row moves to its column's encoded form, since its layout follows from the schema.

The first version checked only 4,096 keys, and its time above is with that sample. A constructor that refused a rarer value then passed the upgrade, and failed the task later (`LargeMigrationTest`). All values are now read
during the pause, which was not timed again. To check them in the background, the old tasks would have to load the new jar, scan while they run, and then recheck what they wrote meanwhile. Conversions that can fail by their
schemas still copy. Merges do not convert, so the list of migrations only grows.

| One run each, three servers on three busy cores | Result |
|---|---|
| 596,000 rows of 96 fields get another one, with heaps of 384 MiB and one server down | The command took 9.8 s as a copy, and 3.0 s in place |
| A stage with 250 MB of map entries is renamed, with heaps of 128 MiB | The command took 3.5 s, and the longest latency was 2.1 s. Before that, job code interrupted its own thread around 2,500 reads, without effect |

The simulation detects the mutations of the timer index (seed 20), of broadcast rows in a restore, an import and a migration, of the conversion on load, of expiry and of `deduplicateWithin`.
It missed a migration that omits its tail for 110 s, so `InPlaceMigrationTest` checks that one.

## Sizes

The copies of changed rows doubled a small table without being counted, and neither were the arrays that deleted keys leave. Both now count. In the runs with 96 fields above, full collections
on the busier server fell from 43 to 12, together with the migration in place.

## Three million trucks

With a million keys in a task, the whole first updates after a flush exceeded the 64 MiB that start the next one. Most updates were therefore whole, and the flush wrote each head again. A rewritten head now counts
fourfold toward the tail's size. Three smaller changes came from a profile: a bit set answers whether a key has a timer (4.6% of the task), the section buffer is kept (3.7%), and the rows' copies reuse one buffer.

    gtflow bench --trucks 3000000 --window-ms 500000 --gateways 6 --set jvm.options=-Xmx4g --warmup 42 --duration 28

| Three alternating exact runs, 32-core AMD EPYC | ns an event, with the JIT compiler | Disk bytes an event | p99 of acknowledgments |
|---|---|---|---|
| `95f475eb` | 1,517, 1,547, 1,580 | 114, 151, 143 | 13.0 s (the host withheld CPU time), 1.7 s, 1.8 s |
| `5ea00852`, with all four changes | 1,322, 1,307, 1,348 | 106, 100, 121 | 1.4 s each |

That **misses** the target of 600 ns. The first change alone took one node with a million keys from 136 to 68 disk bytes an event, in one run each; the others were not timed apart. It allows a tail of up to twice
the heads. With a million keys in one task and three servers on three busy cores, three kills stalled it for 4.0 to 5.2 s before and 3.9 to 4.4 s after, so no price showed. Both miss the target of 3 s. After the first change, a task spent 15% in flushes, 38% in sections and 16% selecting and copying rows: each reads rows that have left the processor's cache.

`BatchRows` now encodes a batch's deltas while its rows are still there. In local profiles, copying rows and writing sections fell from 4.1 to 3.4 times the parser's time. On the idle machine that did **not** show:

| Two alternating exact runs of the command above, with `--partitions 3` | ns an event | Disk bytes an event | p99 of acknowledgments |
|---|---|---|---|
| `9acb93c8` | 838, 869 | 55, 56 | 0.35 to 0.40 s |
| `bebc9001` | 1,273, 1,311 | 175, 175 | 1.0 s |

**That was a regression.** Its cause is the cycle: about every 13 s a task writes each head three times, as a whole update, in the flush and in a sweep. Batch deltas have a longer slot number, and repeat for hot keys, which may shorten that cycle.

The commit "Flush a large table of rows a third as often" allowed a tail of five times the heads, and the next one removed it. With one task and one copy on three busy cores, it took 950 ns and 26 disk bytes an event, instead of
1,080 and 47, in one run each. But with three servers there, a kill had no output for the 5 s until the node's return, and 13 s in all. The short tail had output after 5.2 and 6.0 s, although that return then stalled it for 12 and 17 s.
Those cores were saturated, so the price needs a run on idle ones.

A later profile of three servers, without the JIT compiler's share, had 32% in batches, 46% in that cycle (estimated from flushes, whole updates, merges and their share of the bytes), and the rest in deltas and output. A longer tail is thus the only
small change that helps, and it costs replay time. Half of a replay was two cache misses for each batch delta, one after the other; `DeltaBatch` now overlaps them.

| Replay of a million keys, in a microbenchmark on busy cores; three runs each | Before | With `DeltaBatch` |
|---|---|---|
| A tail of 202 MB, as before | 2.0 to 2.5 s | 1.3 to 1.4 s |
| A tail of 321 MB | 2.8 to 3.1 s | 2.1 to 2.2 s |

That gain pays for a tail of about three times the heads, which `FlushSchedule` now allows above 16 MiB of them while the node has free memory.

    gtflow bench --trucks 1000000 --window-ms 625000 --gateways 1 --rate 400000 --partitions 1 --set jvm.options=-Xmx4g --warmup 75 --duration 70

| One exact run each; three servers and the load on two busy cores | ns an event | Disk bytes an event | Time between flushes | p99 of acknowledgments |
|---|---|---|---|---|
| `9acb93c8` | 1,159 | 62 | | 0.35 s |
| A tail of twice the heads | 1,400 | 142 | 21 s | 1.0 s |
| Three times, as now | 1,277 | 114 | 40 s | 0.9 s |
| Four times, while the load generator ran 15% slower | 1,331 | 80 | 48 s | 2.4 s |

**Half of the regression remains.** Between flushes the cluster takes about 900 ns an event on these cores, so even an endless tail would miss the target of 600.
Loading only a delta's own cache lines, instead of its row's, gained nothing.

The price in failover time is uncertain. On those two cores, which a failover saturates, two kills at 250,000 events/s stalled the keys for 9.3 and 9.6 s before both changes, and for **9.4 and 12.4 s** after them; the output was exact.
Each run also had one failover of a healthy node, and after the changes one return stalled for 9.4 s instead of 1.2 s. If idle cores confirm a price, deleting `LARGE_TABLE_WEIGHT` restores the short tail and keeps the faster replay.

## Large values

With values of 1,000 bytes, a record takes 54 to 62 µs on busy cores. The task has 24% of that, main loops 18%, JIT compilers 17%, extents 14%, the collector 14%, and merges with their reads 7%.

| Option | Result |
|---|---|
| Upper levels of 65% instead of 40% for large entries, in `97fe1849`, since removed | Merges wrote 2.7 to 2.8 times the flushes instead of 3.2 to 3.4 in `RunStoreBenchmark`. But a copy peaked at 2.0 bytes for each live one instead of 1.5 to 1.7, and a cluster saved no CPU time: 58 against 54 µs, one run each |
| Values apart from their keys | Not built. On paper, cleaning a log in order at that space writes each byte 1.45 times instead of 4.3, which saves about a fifth of the CPU time. Each miss then reads a second page, unless the keys fit in memory |
| A timer's entry with the key's fingerprint instead of the key | Not built. On paper it takes an id from 7.9 to 5.7 disk bytes for each live one, but needs lookups by hash, and must survive collisions |
| No whole load of a map with large values; no parsing of the mount table for each extent | They were 6% and 1.6% of their profiles. Not measured again |

A third of Flink's CPU time therefore needs a cheaper path for each byte, and not only fewer bytes.

## What remains, in order

1. Large tables of rows: a flush of nearly all keys could replace the base, and first updates could refer to the stored head. Time the failover of a million keys on idle cores.
2. A flush runs on the task's thread, and sorts all dirty keys at once: about 0.8 s for a million keys.
3. One call that writes more than the memory cannot wait for its flush to be stored.
4. Placement and `status` still weigh the state that cannot be evicted (`StateCapacity`), which is now tiny. That code can probably go.
5. Small state costs 21 ns an event more than in 9acb93c8, and the interval join is not profiled.

[The memory budget](memory-budget.md) and [the check of migrations](migration-check.md) have their own lists.
