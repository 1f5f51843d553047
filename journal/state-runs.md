# Runs in the striped log

## The problem

A restore replayed all state, so a kill stalled a deduplicating job for 127 s at 6.5 million ids. The target is 1 billion remembered events on three servers with 1 GiB of memory and 25 GB of disk each, at
1.5 million events/s and 2 µs of CPU an event. [The cache](state-cache.md) is the upper half; this is the store under it. [The manual](../docs/internals/runs.md) describes the result.

| Limit | Arithmetic | Result |
|---|---|---|
| Bytes of an entry | A header, 2 changed bytes of the time, an 8-byte id and a 1-byte value: 12 | 12, and its share of the key and index |
| Disk, with sinks and checkpoints | Under 22 bytes an entry | Peaks of 20.0 |
| Bytes written for an event, each copy | 12 if nothing were ever merged | 86: 20 flushed, 66 merged |
| Page reads for an event | 2% of the events load a key, and 0.8% look up an old entry: 0.028 | 0.028 |
| CPU of a merge | Copying and checksumming 66 bytes: about 20 ns | 119 ns an event |

## Method

`RunStoreBenchmark`, in the runtime's tests, runs one store with its logs in memory and in virtual time. `maps 83000` is a twelfth of the target, with flushes of 4 MiB and heads of 80 bytes. Its times
include the simulated log, and exclude disks and sockets. They are single runs on three cores of a shared virtual machine with a load of 30 to 45, so they are good to about 30%. The counts are exact.

| Workload, third period | Flush, ns | Merges, ns | Look-ups, ns | Merged for each flushed byte | Peak bytes a live entry | Pages an event |
|---|---|---|---|---|---|---|
| `maps 83000` | 79 | 119 | 204 | 3.4 | 20.0 | 0.028 |
| `values 5000000 0`: 16-byte ids | 285 | 504 | 702 for a new id; 5,087 for a stored one | 2.7 | 46.8 | 0.96 |
| `values 1000000 1000` | 1,065 | 4,520 | 1,238; 5,517 | 4.3 | 1,585 | 1.03 |

Ids miss the goal of two bytes a live byte for each copy: an id takes 22.4 bytes with its hash, lengths and filter, and that store of 100 MB is only three sweeps large.

## Decisions

**Freeing space in logs that are trimmed only at the start.**

| Option | Why not |
|---|---|
| One log, with holes | Marks, audits, repair and backups all assume one range |
| A log for each run | A metadata commit and a takeover for each run |
| A log for each level, and a full merge into the last | Twice the state during that merge: 24 GB plus the upper levels |
| **A log for each level, and sweeps by hash** | Chosen. A run is sorted by hash, so a cycle through the hashes consumes the base in the order in which it was written |

References carry hash ranges for splits anyway, so a sweep only narrows them, and a failover needs no other record of a merge in progress.

**Small state** stays in the manifest. Four hundred tasks with little state then have no further log, metadata commit or takeover round, and there is no second snapshot path.

**Shards go directly into extents.** Journal files mix logs, and are compacted only when half is garbage, which would double the space; moving shards out afterwards would double the writes. The first idea was to
write only the extent and to count an entry as durable once the marks were. On paper that loses data: a takeover would end the log below a durable index that a minority had recorded, and a later takeover would
apply that minority's trim index to new entries. So the journal gets an empty placeholder after the extent, and the protocol is unchanged. The seal must be checked again between the two writes.

**A run is a byte stream in equal entries.** The stripe's shape is unknown when a page is written, and changes when a segment is copied, so pages cannot be aligned with shards. A page that spans two shards takes two
reads: 4 to 12 KiB in 128 KiB is 3 to 9% of them. Values of any size need no special case.

**Range tombstones are a bit on each record**, which covers the gap to the key's next record. A seek then needs only the page that it lands in, and a key, a column and a range of subkeys are one mechanism.

**Reads block the task.** An asynchronous batch would need its runs pinned against trims, and would race with flushes. Cursors instead seek again whenever the references have changed.

## What each change gained

| Change | Before | After |
|---|---|---|
| A merge copies spans of similar records, and skips them in a search without comparing each | Merges 240 to 260 ns an event | 119 to 122, for 15% more bytes |
| Bounds of each key's subkeys in the index | 0.068 pages an event; 25 µs a look-up of an old entry | 0.028; 11 µs; 0.7 more bytes flushed |
| Sweeps from 30% and unpaced from 50% of the base, instead of 40% and 60% | Peaks of 19.7 to 21.6 bytes; 57 merged | 19.7 to 20.0; 66 |

A Bloom filter of subkey prefixes was the first plan for old entries. It cannot answer for range tombstones, and every run has one for every key of the fleet job.

## On real processes

Three servers, the load generator and the checker shared three cores: `gtflow bench --preset routine --trucks 60000`, so 60 million events were remembered. Every run was exact. These show that it works, and not its speed.

| Run | Result |
|---|---|
| 300,000 events/s, before the bounds | 38 bytes of runs written for an event, each copy. Threads, in ns an event: merges 125, range reads 345, extents and scrub 163, tasks 1,860 |
| 200,000 events/s; 3 partitions become 6 | The command took 8.1 s, of which 3.1 to 4.7 s replayed the tails. All six tasks then copied their runs at once, which delayed events by 9 s; they now pause between sweeps. Disk use rose from 4.4 to 6.2 GB, and fell to 3.4 within 35 s |
| 150,000 events/s and 50,000 trucks; a server and its disk are lost | The longest latency was 1.1 s. On an empty disk, it had 830 MB again 4 s after its start command had returned; latency reached 3.0 s meanwhile |

## Failures and wrong guesses

- The first estimate of garbage assumed uniform hashes and average keys. The model test found deleted state that was never freed: one large key among small ones, and a child whose range had no key of an inherited inline run.
- The range reader served its whole queue in one action, so simulated reads never overlapped. A batch of up to 64 keys took 30 ms, at 1 ms a read.
- Retaining 512 bytes of recent pages made a simulated job look stalled: it removed a map's first entry again and again, and each call read the same five pages.
- Tiny pages made a partition of each few pages, and a simulated node with large top indexes exceeded its state limit. A partition now has at least 16 pages, which also bounds the top index for long keys.
- A finished read kept its pages until its hedging deadline: 20 MiB in a failover, which ended nodes with heaps of 128 MiB.
- A third log in the storage simulation exposed an older fault: with very small journal files, compaction copied the same shards for ever.

## What remains, in order

1. [The large target](large-target.md#what-remains-in-order) has its own list.
2. After a repartitioning, much of the old runs is freed only near the end of the copy, so the disks need room for both. Free whole runs out of order.
3. Share runs in migrations, by converting entries on load; they carry a schema number, which nothing sets yet. Likewise for chains without a source or sink, whose tasks are deleted at once.
4. The cache does not use entries' expiry yet. `dropColumn` would free a removed state without visiting its keys.
5. A backup also copies runs that the last manifest no longer needs.
6. A server writes one extent at a time, with two syncs, on the thread that also scrubs. Hundreds of busy logs on one server would need more threads; simulated nodes with dozens of tasks and tiny runs already wait for it.
7. What a failed owner wrote stays until the runs before it are trimmed, so a task that fails in every merge grows its log by one run each time.
