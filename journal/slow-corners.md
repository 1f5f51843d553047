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

With one segment per event the cluster's profile is flat; the benchmark's own readers saturate first. Still open: a
channel's output is copied twice on its way into a checkpoint entry.
