# Above 90 machines, not every minority could fail

**Found by** a review of the manual.

**Symptom.** In a simulated cluster of 99 servers, 49 members of one stripe were destroyed. The job never continued, and its acknowledged record was gone.

**Cause.** Sets of members were 64-bit masks, so a stripe had at most 64 members, and tolerated 44.

**Fix.** The masks are bit sets, and stripes grow with the cluster at the same fourfold storage cost, up to the 256 rows of GF(256).
That covers any minority of 354 machines. Wider stripes repeat rows, so `max.fault.tolerance=499` covers any minority of 1,000, at 11.9 bytes per byte.
No scheme avoids wide writes: if fewer than 500 machines hold an entry, those are a minority whose loss destroys it.

A leader of an earlier release would adopt a setting above 44 without widening its stripes, and stop every write. The excess is therefore a separate component of format level 3.

## Cost

Each row is seed 1 of `LargeClusterTest`, in simulated seconds. The frames are those of 5 s of load. At 1,000 servers the job had 44 tasks, and otherwise about one for each server.
Only the last row has `DialLimiter`, and those for 250 servers precede the longer checkpoint intervals of wide stripes. No real cluster has run a stripe of over 64 members.

| Servers | T | Members | Deploy | Frames | Broken links | 10% killed | 45% killed |
|---|---|---|---|---|---|---|---|
| 91 | 44 | 64 | 1.7 | 109,000 | 1.6 | 1.9 | 10.0 |
| 91 | 45 | 66 | 1.7 | 110,000 | 1.6 | 2.7 | 9.9 |
| 250 | 44 | 64 | 3.5 | 215,000 | 16.3 | 1.6 | 4.4 |
| 250 | 124 | 181 | 3.8 | 471,000 | 16.1 | 2.2 | 7.5 |
| 1,000 | 176 | 256 | 9.6 | 197,000 | 7.5 | 4.8 | 6.9 |
| 1,000 | 499 | 726 | 14.6 | 371,000 | 10.0 | 8.2 | The simulator's heap of 12 GiB was full |

With `max.fault.tolerance=499`, `WideStripeTest` on 1,000 servers destroyed 499 members of one stripe, and the job continued within 30 s with all records.

## Failed attempts

- **Dialing a whole stripe at once.** With 726 members, that blocked each owner's loop for 2.2 s, and a deploy without faults moved 44 tasks 89 times.
  At 250 servers with `-DconnectMillis=20`, it caused 35 false failovers.
- **32 dials every 50 ms, in the members' order.** That left 28 of those, because all owners dialed the same servers together. With 16 in random order there were none,
  and the deploy took 18 s, against 6.5 s with 64 members.
- **501 whole copies**, the fewest messages that any code needs, with 263 tasks. The load took 1.5 million frames. After 9% were killed, the simulator's heap of 16 GiB was full:
  every new segment names all its members to every node.

## What remains

The default stops at 176, so above 354 machines not every minority may fail. The full setting triples the stored bytes, and by the simulation's frame costs one checkpoint takes 0.27 s of a one-core server.
It could not be simulated with a job of realistic size, so it is not the default.

**Test.** `WideStripeTest`, `StripeGroupPlannerTest`, `ReedSolomonTest`.
