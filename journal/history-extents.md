# History in extents

## Problem

A server kept about 400 bytes of heap for every shard, and read every batch's metadata at start. With a heap of 384 MiB a sink stalled at
247,594 shards and 41 MiB on disk. The fleet job adds about 165,000 a day.

## Options

Only the chosen one was built.

| Option | Why not |
|---|---|
| Larger blocks | It divides the growth by a constant, and delays trimming |
| Index runs in memory, one for each segment and journal file | A year is about 190,000 files, each with up to 100 logs |
| An index on disk that points into journal files | It writes data once. But each file's live bytes must then be persisted, files with mixed retention need compaction that updates the index, and the manifest grows |
| Hard links from each segment to shared files | The file system counts references, but one retained sink pins its neighbours, and a copied directory multiplies in size |
| **Copy old shards into extents of one segment** | Chosen. Lookup is arithmetic, trimming is unlinking, and repair can write them directly |

The price is that retained bytes are read once and written twice. That is nothing for the fleet job's sinks. An archive that is kept longer than
its last 65,536 blocks doubles its disk writes, which a short benchmark does not show and which was not measured. Writing a busy sink's blocks directly into extents would remove that.

An extent has 256 entries rather than more, because up to one extent for each segment outlives its trim. Only entries below the durable index move, so
extents take no part in seals or proofs of absence, and need no manifest: the audit finds a missing one.

**Wrong guess:** that a limit on shards also bounds start-up. A slow sink writes one batch for each block, and each costs a random read on a cold disk, so batches have their own limit.
`FileDisk` also listed every file at start, to sync the directories.

## Results

`LongHistoryTest` with `-Dgtflow.entryCount=60000000`, one journal on real files with a heap of 384 MiB and a warm page cache; one run, before the limit on batches:

| Entries | Start | Indexed shards | Heap of the test's JVM |
|---|---|---|---|
| 600,000 | 245 ms, with class loading | 32,000 | 25 MiB |
| 6 million | 25 ms | 32,000 | 44 MiB |
| 60 million, in 229 directories | 39 ms | 32,000 | 45 MiB |

Three processes with heaps of 384 MiB on a busy machine, and a job that emits one block for each record; one run. All 801,800 records were read afterwards.

| Blocks | Heap after a collection | Raft store | From the start of all to an acknowledgment | From one kill to an acknowledgment |
|---|---|---|---|---|
| 4,000 | 13-14 MiB | 4 kB | 8.5 s | 0.8 s |
| 40,000 | 25-26 MiB | 6 kB | 9.0 s | 1.2 s |
| 400,000 | 28-48 MiB | 9 kB | 12.9 s | 1.1 s |

## What else grows

| Item | Growth | Bound |
|---|---|---|
| Extent directories, in memory | One for each segment and 262,144 entries | The disk |
| A sink's block ranges | One for each failover that abandons a block | A checkpoint repeats 8; only snapshots have all, at about 8 bytes each. Trimming drops them |
| A sink's history runs, which verify cursors | One for each epoch that writes | Only in snapshots, at about 10 bytes each. Trimming drops them |
| Segments of a log | One for each takeover | Merged above 32 |
| Abandoned segments, and entries beyond a closed segment's end | Failed writes and takeovers | Deleted |
| Marks of logs | Deploys and repartitionings | Deleted with the task |
| An audit or a scrub | Linear in the history | In the background, in steps of bounded size |
