# The cost of the shard journal

## Problem

Every checkpoint is synced on several servers. At the fleet job's peak load the journal threads took
about 6% of a three-server cluster's CPU time, and `perf` put two thirds of that in the kernel. The
storage classes' own compiled code was 0.7%.

## Writing a batch

Thread CPU time for one write and `fdatasync` every 15 ms, on ext4 in a busy virtual machine; the
range of three alternating runs:

| File | 1 MiB | 32 KiB |
|---|---|---|
| Growing | 920-1,034 us | 419-550 us |
| **Recycled** | 588-677 us | 289-362 us |
| Recycled, `O_DIRECT` | 497-647 us | 276-374 us |

Recycling saves a third. `O_DIRECT` saves at most another 15%, which is under 1% of the cluster, and
would make every restore read from the device, so it was left out. Files are not filled with zeros in
advance: that costs as much as the first use, and output files are never reused.

Large batches in a growing file, which a busy sink writes, are different. Three runs, in us:

| Batch | Buffered | `O_DIRECT`, in writes of 256 KiB | **`O_DIRECT`, in one write** |
|---|---|---|---|
| 128 KiB | 310-410 | 293-344 | 306-359 |
| 512 KiB | 507-572 | 458-533 | 392-432 |
| 2 MiB | 1,185-1,374 | 814-942 | 471-600 |

A batch that grows its file by 512 KiB or more therefore bypasses the page cache.

## Waiting for a larger batch

A sync has a fixed cost of about 300 us, and nine servers each receive every log's appends. Delaying
each batch by 8 ms, with both versions running side by side on an overloaded machine:

| Servers | Syncs/s without, with the delay | Journal CPU, ms/s | Share of the cluster saved |
|---|---|---|---|
| 3 | 105, 55 | 47, 33 | 1.5% |
| 9 | 493, 275 | 236, 151 | 4% |

A billing record passes two logs, so the delay adds 16 ms to its latency; the same 16 ms in the
checkpoint interval saves about 6% of all checkpoint work. A batch therefore starts as soon as the
previous one is synced.

## Two journals

Checkpoints are dead within seconds and sink blocks live on. In one sequence of files, the few percent
of live blocks would pin every file and be copied again and again until they filled half of one. Each
kind has its own journal instead. That was decided by calculation, not measured. It caused the worst
bug in this module: see `striped-log.md`.
