# Loads that are slower than the main one

Profiles of the unfused job, two million keys, long keys and padded fields each showed a different cost. Figures are ns per
event from interleaved runs in one JVM on a busy machine, so only the pairs compare.

| Profile | Change | Before | After |
|---|---|---|---|
| Unfused: varint loops are 16% of the cluster's CPU | Encode and decode a varint with one word access; round trip of one event | 136 | 116 |
| The same change slowed row deltas, which are mostly one byte, from 17 to 21 | A branch for one-byte values; checkpoint cost at 60,000 keys | 21 | 19 |
| Two million keys: a checkpoint misses the cache on each changed row and its copy | Load 64 rows ahead | 311 | 215 |
| That prefetch added 3 at 60,000 keys, where the rows are dense | Prefetch only when at most half of the slots changed | | |
| 32-byte keys: two more dependent misses per lookup | Prefetch the key's bytes with its row | 402 | 355 |
| A space after one field sends the line to the field-by-field parser | None: 475 against 220 is linear, and a second specialised parser would double the compiled code | | |

## Output as large as input

With one segment per event, a reader fell up to 27 s behind at 150,000 events/s. The benchmark was the limit, and it also
distorted the cluster's figure: at that rate a third of the cluster's 4 us per event was JIT compilation.

| The benchmark's checker | Its CPU time per event, us | Events/s reached on five cores |
|---|---|---|
| JSON, parsed in parallel; expected records as objects, whose collection took 9 us | 25 | Under 150,000 |
| Binary decoding; expected fields in a `long[]` ring for each truck (207c192) | 7.4 | 510,000 |
| Those rings prefetched for 64 records at a time (5d2360f) | 5.1 | 710,000 |

At the peak rate one thread still barely keeps up with `segments`. Matching large batches in four shards (19ea79b, removed by
6c076ef) showed no gain in its only run: it fell 50 s behind, and the collector took two cores, mostly in the kernel.

The cluster's 1,800 ns per event at 400,000 events/s are 18% zstd, 10% encoding, 9% reading the tariff, 6% building
checkpoints, and 28% receiving, replicating and syncing. Two attempts to lower that failed.

Prefetching value state with a batch's rows (1331d05, removed by a78effe) took reading the tariff from 9.1% to 7.3% of the
profile, and left the efficiency at 0.55 million.

Cheaper zstd settings trade time for permanent disk space. Each added byte also costs about 3 ns to replicate, so level 1 stays:

| 1 MiB of segments | ns per record | Bytes per record |
|---|---|---|
| Level 1 | 116 | 19.1 |
| Level 1, hash log 10, minimum match 7 | 80 | 19.6 |
| Level -1 | 71 | 22.8 |
| Level -5 | 56 | 27.3 |
| Stored | 3 | 40.1 |

The second row would save about 2% of the cluster's time on this one load, and makes `fuel-tax` 14% larger.

## Hot keys

**Wrong guess:** that skew itself doubles the cost. With `--plan-changes 0`, four trucks with 80% of the events cost no more
than the main load. The generator changes plans per event, so each hot truck gets 15 plans a second, and one in eight is up to 2 s
late. By calculation over half of all events then wait for a plan. Each is encoded, checkpointed to three servers and decoded,
like a record of a channel.

The list that holds them searched a tree for every append and removal, grew each 2 KiB chunk by ten copies, and checkpointed
element by element. It now keeps its last chunk, allocates a long list's chunks whole, and copies ranges (6620835). Three
alternating pairs that differ only in that change:

| | Million events per CPU-second | Truck tasks, ns per event |
|---|---|---|
| Before | 1.52, 1.67, 1.57 | 400, 380, 394 |
| After | 1.99, 2.01, 1.84 | 304, 287, 302 |

The p99 stays 100 ms above the main load's. A plan releases up to 600,000 events at about 170 ns each, and the nodes' collections
of the waiting events take up to 75 ms. **Wrong guess:** the benchmark's own collections, 2.8 s in 32 s. Without them the p99 was no lower.

## Channel types

Between stateless stages order is free: no key is extracted, and each sender feeds the receiver with its own partition number,
which runs on the same node. So an unordered channel can at best equal that. Network bytes per record, over two exactly-once channels:

| Routing of unordered records | Above the ordered channel's |
|---|---|
| Round-robin | 108, by calculation |
| A local receiver's weight rises by one every 250 ms, up to 32; every checkpoint moves on to the next receiver | 30 |
| It doubles with each timely acknowledgment, up to 256 for each receiver, and lasts across checkpoints (b921e0f) | 0-9 |

The CPU difference is smaller than the noise between runs: in six pairs, unordered took from 11% less to 28% more.

Always choosing the local receiver until it runs out of credit was not built: small records for a slow operator would never
exhaust it. Nor was a switch between all local and evenly spread: with 100 busy receivers, half a second of all the input would
give one of them 50 s of work.

What remains is mostly the bytes. In a profile of 80-byte lines through two channels, the tasks took 180 ns, the main loops 440
and the journals 190. That profile found Netty allocating and zeroing arena chunks continually, 3.7% of the time, so write buffers are
now reused. Channel output is copied once into a checkpoint entry instead of twice, and a text key is hashed without a copy.
Neither gain was measured by itself; the profiles put each at 1 to 3%.

Encoding a fleet event takes 30 to 55 ns in isolation, and decoding it 37 to 59. Word copies for short text, and a branch for
one-byte varints in the decoder, stayed within that noise and were dropped.

A source task stores even its at-least-once output. Delaying its checkpoint until the receivers acknowledge would avoid that, and
was not built: one paused receiver would then stop the task's checkpoints for all keys.

The unfused job's p99 of 5 to 12 s came from too short a warm-up. On five cores it falls 12 s behind while the JVMs compile, and
has caught up after 55 s.
