# Recovering hundreds of tasks at once

## Problem

On 400 one-core servers, 45% were paused. With stripes of 64, 166 tasks started on 9 servers, which failed in turn, and the longest latency was 41 s. With the default of 256,
restoring 200 trucks took 9 s at the median. The limit is the failure timeout of 2 s and a few round trips.

Simulated figures are from whole nodes with a job of the fleet job's shape, one task for each server, and one seed. Once relays existed, a packet cost each end 0.3 ms, and a frame 5 µs.
The controller is among the paused servers. **The simulation charges nothing for computing**, so it showed 5 s where the real servers took 40, and the changes that save CPU time come from profiles.

## Placement

A node's condition outranked its load without a bound. After a mass failure every survivor with a task reports a stall, so the few without tasks were the only healthy ones.

| Change | Most tasks on one node in its test, before and after |
|---|---|
| Health and affinity count only up to twice an even share, with which any majority can take all tasks | 10; 4 (40 servers, 2 of 22 survivors without a symptom) |
| A symptom of most responsive owners counts against none. Failed owners used to count as having none, which hid the majority | Over 10; 3 (200 servers, with the row above) |

A stall could also move a task again 4 s into its restore. A takeover now gets 10 s, and 10 s more for each predecessor that never ran the task, so a restore of any length up to a minute ends.

On real servers, a few machines were three times slower than the rest. They passed the bandwidth test between two pauses, and the new leader, which knew none of that, chose them as the emptiest targets.
Nodes now count their own pauses of the last minute.

## The takeover

| Change | Its own gain |
|---|---|
| Decoding inverted a 64 by 64 matrix for every entry, even with no shard missing | 200 entries of 4 KB in a new JVM: 157 ms of CPU time, then 73 (three alternating runs). That it dominated a restore was a wrong guess |
| The seal's replies carry the tail | One round; 10 ms of 160 in the simulation, and a mean of 36 ms for that phase on real servers |
| Audits of wide segments wait 10 to 20 s, at random for each node | 200 servers: 293 audit requests for each node in the first 5 s, then 11 |
| Owners do not replace over 32 silent members before the controller's verdict | 200 servers: longest latency 5.5 to 4.4 s; 460 publications in 58 commits, then 213 in 14 |
| Publications keep member lists encoded, so a node decodes each list once; nodes are found by hash | Those were 11% and 28% of a profile of the recovery. Not measured singly afterwards |
| A wide seal skips the slowest sixteenth; reads ask as many more, hedge later, and overlap the publication | On real servers, the seal took 1.8 s of a takeover's 5.0, mostly its timeout, and the replay 1.8 s |

The waiting rule was the surprise. Owners excluded the running members behind a failed relay, chose spare servers that had failed too, published a narrow segment, and widened it one member at a time.
Raft already batches publications, so "few commits" needed fewer attempts, not a new command.

| Not kept | Reason |
|---|---|
| Widening a segment only for a sixteenth more members | No change in the simulation once the waiting rule existed |
| One seal request for all of a node's logs | With one or two tasks for each node there is nothing to combine, and the relays combine frames anyway |
| The whole checkpoint log in the seal's replies | Not built. Every member would read it, 2 to 4 times the disk reads of `k` members, to save a round that the prefetch hides |
| Failing over within the stripe group | It saved connections, which the relays made unnecessary |

## Real servers

400 one-core servers with TLS ran the fleet job at 1.5 million events/s, and 180 were paused, the controller among them. Each column is one run, with exact output. Between them,
the compiler's settings and the confirmations of ownership also changed, so the gain is not this page's alone.

| Seconds | `f6dd92fe`: placement, and the first three and the fifth rows above | `c5c0f681`: all rows | Target |
|---|---|---|---|
| Election, from the pause | 2.9 | 2.7 | |
| Until the tasks are assigned | 5.6 | 4.2 | |
| Mean seal; rewrite; publication; replay | 1.8; 0.6; 0.7; 1.8 | 0.33; 0.52; 0.56; 0.26 | |
| Tasks restored: half; last | 11; 16 | 6.4; 7.7 | |
| Longest latency | 33.5 | **10.2** | 8 |
| The same when they return; when 10% are killed; when one is | 12; 9.5; in the noise | **4.8; 4.5**; 2.1 | 3; 4; 2 |

In the second run, the oldest record was already 1.6 s old at the pause, and took 2 s more after its task's restore. So **the usual latency of about 1.5 s counts twice**, and lowering it is the largest remaining gain.
For the next 30 s, rebalancing separated pairs of ledgers, each move with a latency of 3 to 4 s. Three changes followed:

- Two nearly idle tasks of one stage stay together unless the target has none.
- A server that ignored the election is probed for 0.5 s instead of 0.8.
- The first of many verdicts waits for the others. In the first run, it had delayed them by a commit of 0.5 s.

A third run, on `6a029816` and other machines, had these and allowed C2 for all code. The tasks were assigned after 3.9 s, in one commit, and rebalancing made 4 moves before the return instead of 63.
But the mean takeover took 2.8 s instead of 1.8, the last ended after 9.3 s, and **the longest latency was 12.0 s**; 5.6 s at the return, and 5.3 s when 10% were killed. Single runs do not separate
the machines from the compiler's setting. One server was declared down without a fault, and its task went to the one slow machine, which had just passed its test and was empty; that takeover took 4.5 s.

## What remains, in order

1. A planned move stalls its keys for a whole takeover, 0.75 s, and its new owner then runs uncompiled code. That is the latency after a return.
2. Publication is two Raft rounds, often behind another commit. With 220 of 400 voters, each waits for the slowest tenth of the survivors.
3. Probes could start at the election instead of after the first commit, 0.6 s earlier.
4. The slowest machine sets the longest latency. Placement learns of it only from its pauses, which end once it has no task, so it returns to service after a minute.
5. A member reads each small shard of a log separately, up to 256 for one restore.

