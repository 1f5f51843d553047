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
them for blocks; uncompressed blocks would multiply those by about 2.5, and the disk space too. Compression was the largest item in that profile.

## First result: target missed

Three alternating pairs on an otherwise idle 8-core virtual machine that also ran the load generator
(`bench --warmup 40 --duration 20`), all exact:

| | Thousand events per CPU-second |
|---|---|
| Without the archive | 1,872, 1,927, 1,969 |
| `--archive` | 479, 461, 495 |

The target was about 1,065. Archiving adds about 1,570 ns per event there, while the profile above
accounts for about half of that. The rest was not profiled on that machine; garbage collection of
retained raw chunks and costlier disk calls are the first suspects.

## Redesign

A complete profile, in ns per event: zstd 307, the output journal 160, and the main loop 300 against 100 without the
archive. Garbage collection, the first suspect, took 20. The disks got 142 bytes per event where 113 were needed, because
blocks in flight were copied into the checkpoint.

**A cheaper code.** Numeric text has about 15 common byte values, so four bits for each and an escape halve it. We found no
library call that does only entropy coding at such a speed. Blocks of 1 MiB with 84 bytes a line, on a busy machine:

| Coder | Encode, ns per line | Decode | Bytes per line |
|---|---|---|---|
| zstd level 1 | 220-340 | 60-90 | 32.2 |
| Four bits, a table lookup for each byte | 70-75 | 48-54 | 42.5 |
| A lookup for each pair of bytes | 28-45 | 46-51 | 42.5 |
| **The same, with escapes in a second pass** | 23-35 | 24-31 | 42.5 |
| The same, without a branch for the first escape | 42-44 | 31-33 | 42.5 |

In the cluster it takes about 45 ns. A block gets this code if, on its first 4 KiB, the result is at most 1.3 times zstd's.
All other blocks get zstd, so JSON or prose is archived at about the cost of the zstd row below.

**Fewer, larger writes.** A sync costs 300 us of CPU time whatever its size. A busy sink now makes blocks of 1 MiB and
appends four at once. Its checkpoint waits for them, which adds about 25 ms to `billing` latency when that task also
archives; after 100 ms it includes copies as before, so a stalled output log cannot hold up a checkpoint. A slow sink
rolls a block just after a checkpoint instead of just before, which had written its records three times.

**Only the compressed form is retained,** and readers get it. They pay 30 ns a line to decode, and receive half the bytes.

Single profiled runs at the peak load, without the JIT compiler's time:

| Version | Truck tasks | Main loop | Output journal |
|---|---|---|---|
| Before | 666 | 302 | 160 |
| The three changes above (305cd3f) | 415 | 292 | 139 |
| `O_DIRECT` (7e51d70; see [shard-journal.md](shard-journal.md)) | 377 | 240 | 71 |

The first two runs were still behind after a short warm-up, and the third had 60 s, so only its last column is that change's gain.

Commit f5eea2c has the alternatives, and the next one removes them. Two alternating runs each at a million events/s, on five
cores of a busy machine, without the JIT compiler's time; all exact:

| Variant | ns per event | Disk bytes per event | Network bytes |
|---|---|---|---|
| No archive | 419, 397 | 18 | 95 |
| **Four-bit code** | 764, 743 | 155, 146 | 195, 182 |
| zstd | 965, 946 | 111 | 161 |
| Uncompressed | 838, 812 | 272 | 282, 272 |
| Four-bit code, sent only to a write quorum | 649, 686 | 104 | 155 |

Archiving adds 345 ns instead of 1,340. Writing two copies is cheaper still, and keeps the promised tolerance of one machine.
It was rejected because a lost machine would leave much of the history with one copy for as long as repair takes, when one
corrupt shard loses invoices. Erasure coding cannot help three servers: with `k = 2`, every append must wait for all three.

**A defect of the redesign.** The memory tail counted compressed lengths, but zstd's result was a slice of an array of the
uncompressed size. Records of 500 kB of spaces reached 5 GiB resident; with the slice copied (48becfb), 0.9 GiB.

## One log per sink, and no index

A log shared by a task's sinks can be trimmed only to the slowest of them, so keeping invoices would
keep the archive. Each sink has its own log, opened at its first block. An index would grow by 40
million entries a day at this rate, so blocks are found by binary search with a cache of 256 headers;
a sequential reader needs no search, and gets up to 4 MiB of blocks in each read.

## Reads run on the task's thread

This needs no locks and keeps decompression off the node's main loop. The fault tests showed the
cost: while user code never returns, that partition's committed records are unreadable until the job
is stopped.
