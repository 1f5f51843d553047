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

With one segment per event, a reader had fallen 27 s behind. The cluster used 0.7 cores and was not the cause. The benchmark
printed, parsed and matched each sink's records on one thread, at 3.6 us each, between collections of a second's worth of
expected records and under a lock that the generators also took. It now parses large batches in parallel, generates less
far ahead, and has no shared lock; the last change took the generators from 6.1 to 3.9 us per event. It still needs 2.6
cores for this load, five times as much as the cluster, and in two of three runs on five busy cores its reader still fell behind.

## Channel types

An unordered channel cost more than an ordered one. Ordered records went to the task with the same partition number, which
runs on the same node, while round-robin sent two thirds of the unordered ones over the network. A local receiver now gets
up to 32 times a remote one's share. The weight rises by one in each 250 ms in which that receiver has acknowledged the
previous period's records, and is halved otherwise, so costly operators are still spread over all receivers. Always choosing
the local receiver until it runs out of credit was not built: small records for a slow operator would never exhaust it.

Between such tasks order is nearly free, so this cannot yield a saving. It reduced the penalty to 30 extra network bytes
per record with exactly-once delivery and 70 with at-least-once, where round-robin adds 108 by calculation. The change in
CPU time was within the noise, and unordered channels still cost slightly more.

A channel's output is still copied twice on its way into a checkpoint entry. Neither copy reached 4 ns per event in a profile
of the unfused job, whose time goes to encoding, decoding and replicating each event twice.
