# Sink blocks

**Problem.** With `archive=true` a sink takes 125 MB/s. Putting records into the checkpoint and
later into a compressed block writes 84 + 35 bytes per event, three times over: about 360 bytes.

## Writing once

Blocks are appended as they fill, before any checkpoint covers them. A checkpoint lists the durable
blocks and holds only what follows. After a failover, unlisted log entries are abandoned for good,
so the list is a few index ranges and restore does not wait for the output log.

`bench --archive`, 3 nodes on a shared 32-core machine, one run each:

| Version | Machine | Disk bytes/event | Network bytes/event |
|---|---|---|---|
| Blocks in flight enter the checkpoint raw | Overloaded (0.5 M events/s) | 347 | 294 |
| They enter it compressed | The same, at the same time | 207 | 206 |
| They enter it compressed | Holding 1.5 M events/s | 120 | 160 |

**Wrong guess:** that few blocks would be in flight at a checkpoint. On a busy machine nearly all
are, which is when the bytes matter most.

Two defects followed from writing ahead, both found by the trimming tests. An idle sink never
listed its last blocks, so they could not be trimmed. And a restored backlog became one block, which
could have exceeded the log's entry limit.

## Compression level

256 KiB blocks of telemetry lines, thread CPU time, median of 3:

| zstd setting | ns/line | Ratio |
|---|---|---|
| Level 1 (chosen) | 249 | 2.70 |
| Level 1, hash log 6, minimum match 7 | 221 | 2.49 |
| Level -1 | 246 | 1.65 |
| Level -5 | 149 | 1.48 |
| Level -20 | 82 | 1.15 |

We expected the second row to be nearly pure Huffman coding at a third of the cost; it saves 11%.
Negative levels turn Huffman coding off, and zstd-jni has no setting to turn it back on. In a
profile, compression took 476 ns per event, and all disk and socket calls together 304 ns, most of
them for blocks; uncompressed blocks would multiply those by about 2.5, and the disk space too. That
variant and a coder of our own were not built. Compression was the largest item in that profile.

## Result: target missed

Three alternating pairs on an otherwise idle 8-core virtual machine that also ran the load generator
(`bench --warmup 40 --duration 20`), all exact:

| | Thousand events per CPU-second |
|---|---|
| Without the archive | 1,872, 1,927, 1,969 |
| `--archive` | 479, 461, 495 |

The target was about 1,065. Archiving adds about 1,570 ns per event there, while the profile above
accounts for about half of that. The rest was not profiled on that machine; garbage collection of
retained raw chunks and costlier disk calls are the first suspects.

## One log per sink, and no index

A log shared by a task's sinks can be trimmed only to the slowest of them, so keeping invoices would
keep the archive. Each sink has its own log, opened at its first block. An index would grow by 40
million entries a day at this rate, so blocks are found by binary search with a cache of 256 headers;
a sequential reader needs one read per block.

## Reads run on the task's thread

This needs no locks and keeps decompression off the node's main loop. The fault tests showed the
cost: while user code never returns, that partition's committed records are unreadable until the job
is stopped.
