# The journal mixes O_DIRECT and buffered I/O on one file

**Found by** a review of the code against open(2), which advises against that, above all for overlapping ranges. No failure was seen.

**Analysis.** It is no bug on the supported file systems. Linux writes a range's dirty pages back before a direct access, and invalidates its cached pages around a direct write. That
can fail only if the range is mapped or is accessed through the cache at the same time.

- No journal file is mapped. One thread writes it, in batches that begin and end at multiples of 4 KiB, and syncs each batch before the next.
- A shard is read only after its batch is synced. Read-ahead may cache later pages during a direct write, but those are clean, so they are never written back.
- If such a page stayed in the cache, it would hold another file's or batch's bytes. The shard's checksum, which is kept in memory, would then fail, and the shard would be repaired. It never counts as absent.

**Fix.** None needed.

**Test.** `FileDiskTest.cachedAndUncachedAccessesToOneFileAgree` alternates both kinds of reads and writes on overlapping ranges.
