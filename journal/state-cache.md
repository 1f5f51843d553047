# Keyed state as a cache of runs

## Problem

State was a replay log of slot-relative deltas, with a local spill file that no successor could use. With three heaps of 1 GiB, a kill stalled a deduplicating job for 34 s at
4.4 million ids and for 127 s at 6.5 million, because a restore replayed every key and spilled it again. Each snapshot rewrote cold keys, eviction ignored recency, and deleted
keys freed no memory. [docs/state.md](../docs/state.md) describes the result; this entry has the decisions above the runs.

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

The simulation detects five of the store's six mutations within 24 seeds. The run of `restore_omits_timer_index` was ended after seven minutes for all six, without a result.

## What remains, in order

1. Filters are for keys only, so a `get` of an absent entry of a large map reads a page of every run that has the key.
2. A migration copies the state. Converting on load needs the schema numbers of runs, which are all 0 so far.
3. A flush runs on the task's thread, and sorts all dirty keys at once.
4. Event-time stages with a `RestoreHandler` still visit every key after each restore.
5. One call that writes more than the memory, or a migration of one such key, cannot wait for its flush to be stored.
6. Inline runs, the pages that `RowDeltas` copies and the index cache are not evictable, and the last two are outside the state limit. Keys are counted by an estimate.
7. Hot standbys now help only broadcast tables, and can probably be deleted.
