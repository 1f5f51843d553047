# Keeping journal damage local

## Problem

Two single bit flips were enough to lose data or the cluster in release 0.1.0.

- A flip in the last batch looked like a torn write. The server dropped the batch, then stated that it had never stored
  the entry, and a takeover reused an acknowledged offset.
- A flip in any older batch's metadata gave the server a new incarnation. Two such servers out of three could never prove
  where a log ends, although every entry still had two intact copies.

## Torn or corrupt

| Option | Outcome |
|---|---|
| Keep every failed last batch as "stored but corrupt" | Rejected by reasoning: a power loss tears the same entry on most members, which then neither read it nor prove it absent. As a deliberate bug, it stalls the simulation at seed 3,578 |
| Write a commit marker after each sync | Rejected: one more write per batch, and a power loss drops the marker |
| A stamp and a CRC32C of the payload in every sector | Built first (1a160b1) |
| **A stamp and a check value of the stamp in every sector** | The batch's own checksums already find corruption. A sector only has to show whether it was written |

Thread CPU time in us for one batch and its sync, into recycled files on a busy 32-core virtual machine; the median and range of five
alternating runs of 600 batches:

| Shard bytes | Version 1 | CRC32C per sector | **Stamp only** |
|---|---|---|---|
| 2,000 | 166 (127-195) | 137 (112-204) | 146 (78-223) |
| 32,000 | 156 (122-172) | 151 (128-193) | 172 (105-181) |
| 250,000 | 265 (223-338) | 287 (228-330) | 317 (244-331) |
| 1 MiB | 673 (578-764) | 805 (637-865) | 760 (704-816) |

The noise exceeds the difference between the two new formats. Small batches cost what they did, and large ones 10 to 20% more, of
a thread that takes about 5% of a cluster's CPU time. Trailers add 1.6% to the bytes.

## Two copies, and a manifest of shards

Each batch ends with a second copy of its metadata and header. At first the copies only avoided a common 512-byte sector, because separate
4 KiB pages double the bytes of small batches. That was the wrong unit: current devices have 4 KiB physical sectors, and a buffered read fails for
a whole page. The copies now share no page, which costs at most 4 KiB for each sync.

A zeroed page in the last batch still looked like a torn write, however long ago the batch was confirmed. A journal that is idle for 0.5 s after
a batch with shards therefore writes an empty one. Unlike a commit marker, that costs a busy journal nothing.

The loss of both copies matters only in the last file. Every file's first batch already had all marks, and now also lists the entries in older files. Any loss there
is thus a known set of shards, which the server reports as stored but unreadable. That set replaced the tombstones of version 1.

Corrupt metadata is not rewritten in place. The file is handed to compaction, which exists anyway and abandons the bad sector.

## What went wrong

| Mistake | Found by | Correction |
|---|---|---|
| A failed read of an extent marked the requested entry as unreadable, even one that was never stored, so recovery could not prove the log's end | Storage simulation, seed 924, after 16,000 seeds of another random stream had passed | Extents speak only for entries below the durable index |
| A partial write on a full disk plus a flip in its header counted as damage | Storage simulation, 1 of 23,000 seeds | A batch that lacks its last sector is incomplete |
| One zeroed page on each of two servers, in different batches, stopped three servers for good | Real processes; the simulation had only damaged sectors | Separate pages, and the empty batch |
| A server whose `journal` directory was deleted kept confirming writes, and `status` showed the full tolerance | Real processes | The directories are listed every 5 s |
| Repair overwrote parts of an unreadable page of an extent. Linux reads the page first, so that write fails at every retry | Reading; the simulated disk accepts such a write | Such a shard is appended, and table pages are written whole |
| With 4 KiB test files, compaction moved one file per step and never made a file denser | An existing space test | A step takes shards from several files, and manifests count as neither live nor garbage |

## Salvage

`salvage` reuses the scan, and replays checkpoints to learn which blocks are committed. An idle task's last checkpoint is durable, but no member is ever
told so. Leaving it out would drop the last records of every idle sink, so it is included, as a takeover would, and counted on standard error. Blocks that no
readable checkpoint lists are left out, because a failover may have abandoned them.
