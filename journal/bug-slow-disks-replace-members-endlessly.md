# With slow disks on all servers, logs replaced their members for minutes

**Found by** a review of the journal, and reproduced in the simulation.

**Symptom.** With syncs of up to 3 s on five servers, keys had no output for up to 281 s, and tasks kept moving. Three servers with the same disks needed at most 16 s. No record was lost.

**Cause.** A member counted as slow after 150 ms, and its log began a new segment on other members, which were as slow. That timeout adapted only to completed writes, of which there were
almost none, and never exceeded 1.5 s. The moves followed from those stalls. Three servers have no other members to choose.

**Fix.** Repeated replacements back off, and a segment that only waits for its publication keeps slow members. The timeout follows the mean latency up to 10 s, and the first write of a repeated replacement counts in full.
Unavailable and full members are still replaced at once. The cost: after a long stall, a single slow disk is tolerated for longer, until the mean has fallen again.

Seeds 1 to 3 ran for five simulated minutes each. A stall is the time until every key has new output.

| Code | Longest stall, seconds | Moves |
|---|---|---|
| Before | 281, 85, 202 | 65, 46, 58 |
| No moves for stalls during a common delay. A wrong guess, not kept | 204, 97, 159 | 0, 18, 0 |
| Slow members stay during the publication (two seeds) | 270, 167 | 61, 56 |
| And the longer timeout (two seeds) | 238, 157 | 39, 28 |
| And the backoff | 88, 57, 85 | 0, 19, 15 |
| **And the full latency of a retry** | 54, 57, 74 | 0, 0, 0 |

The median stall is now 14 s. With syncs of up to 1 s, the longest fell from 26 s to 16 s.

**Still open.** The longest stall exceeds 30 s. In a trace of an earlier row, the controller was replaced twice after the disks became slow, and each later publication took 7 to 9 s.

**Test.** `AllDisksSlowTest`, which also shows the open part.
