# Where a takeover's time goes

## Problem

After a SIGKILL at the peak load the node's keys stalled for 1.44 s, against a target of 1 s, and its return stalled them for
2.0 s. The cause was only guessed: cold code. Figures here are from 6 cores shared by three nodes and the load, on a busy
machine, with 3 or 4 trials for each version. There the unchanged code stalled 0.57 to 0.92 s, and 0.98 to 1.39 s on return.
Stalls were too noisy to separate the changes, so each gain is read from the nodes' logs.

## Timeline of a kill of the controller's node

| Step, ms | Before | After | Change |
|---|---|---|---|
| Since the last checkpoint | 0-300 | | |
| Until the sockets close, with the benchmark's status request | 85-170 | | |
| Election | 50-90 | | |
| Until the node is declared down | 80-135 | 20-45 | Probes waited for the transport's 100 ms redial delay. A prober now reuses its verdict of the last 250 ms |
| Commit and start the task | 20-45 | | |
| Seal, rewrite, publish and replay | 200-265 | 95-140 | Row deltas are applied by slot, without a hash lookup and a row copy each, and the next read is in flight |
| Until the first checkpoint | 0-250 | about 30 | Ticks after an eighth of the interval, then at doubling distances |

A JVM's first restore still takes 200 to 520 ms. A wall-clock profile showed no single wait: recovery and replay run
interpreted. Compiling [per-batch code early](main-loop.md) makes this first failover slower: stalls of 0.89 to 1.29 s
(median 1.19, six runs) against 0.86 to 0.98 s (three runs).

## Planned moves

A drain or a rebalancing was a failover with a live owner. The target now copies the state first.

| Option | Assessment |
|---|---|
| A permanent standby for each task | It doubles state memory and decodes every checkpoint twice, to save about 0.1 s at 60,000 keys. Later built as [an option for large state](millions-of-keys.md#hot-standbys) |
| The owner writes a last checkpoint and hands over | Not built. It needs a second protocol beside fencing, and still stalls for the whole restore |
| **The target follows the owner's durable entries, and then takes over like any new owner** | From assignment to running: 280-460 ms before, 35-55 ms after. Stall on return: 0.42 to 0.57 s |

The target reports ready directly after it has seen a new checkpoint, so producers have almost nothing to replay. The owner
may trim entries that the target lacks. Skipping to the next snapshot would resurrect deleted keys, so the copy starts again;
`StandbyTest` fails without that check.

**Wrong guess:** that uncompiled job code caused the return's stall. The job still starts uncompiled. Most of the time was class
loading, the jar and the restore, which now precede the move.

## After a pause

Later efficiency work enlarged the producers' windows, and pauses then stalled for 2.66 to 3.10 s. Logging the first checkpoints
showed two causes.

| Cause | Change | Effect |
|---|---|---|
| With a backlog, every queued action was followed by a 20 ms slice of input, so a checkpoint's completion waited for several | All waiting actions run between two slices | First checkpoint durable after 27-56 ms, not 96-153. No gain in the stall by itself |
| The replay filled 32 MB of windows, which collections of up to 204 ms copied | Windows stay at a quarter for the first 3 s | Median stall 2.79 s to 2.55 s |

## A flaw in the earlier trials

Faults came at whole multiples of 20 s, so all met the 250 ms checkpoint interval in the same phase. They are now spread over
a second. The figures of the first two sections predate that.

## Takeovers by a new JVM

On `b087c01` the worst of 40 kills took 1.9 and 2.1 s. Both moved two thirds of the load to a restarted JVM that its back-off had
kept empty. GC logs, a profile and the threads' scheduler statistics showed four causes.

| Cause | Change | Effect | Cost |
|---|---|---|---|
| The first young collections take page faults. In takeovers they paused for 149 to 244 ms, mostly system time | `1280436`: a node writes its initial heap before it starts | In the same series of ten kills, the longest pause of a running node was 45 ms | A start takes up to 1 s longer. Three nodes are resident with 1,320 MiB at once, instead of 1,010 |
| Loops over batches are interpreted for 100 calls, about 0.3 s | `44e4c05`: C1 compiles them after 4 calls | Returns after a drain: 0.70 to 0.85 s (three, without one during the initial backlog), then 0.53 to 0.73 s (four) | See below |
| Failovers prefer an empty node, and the back-off keeps one empty for up to 48 s | `946ca39`: they prefer nodes that run the stage. `38eeb6d`: no back-off after a drain, or while one node would keep all tasks | With the two rows above and `38eeb6d`, a failover to a nearly empty JVM still took 2.2 s. Neither commit was measured by itself | The load is uneven until rebalancing |
| Compiler threads take 2 to 3 of the 6 cores, and main loops wait for a core up to twice as long as they run | **Rejected:** compiler threads at nice 10 | First kill: 0.78, 0.85 and 0.96 s, against 1.23, 0.94 and 0.89 s, alternating | A cold start fell 4.5 to 5.4 s behind, against 2.3 to 3.8 s. The JVM warns unless it runs as root |

With all of these and the other changes up to `6c076ef`, the worst of 20 kills fell from 1.94 to 1.17 s, and the median return from 0.90
to 0.71 s. The median kill did not change. `-XX:+AlwaysPreTouch` was rejected without a measurement, because it touches every later
expansion inside a pause.

The lower thresholds add compilation. In two side-by-side pairs on overloaded cores, 90 to 115 s after the start, C2 took 17 and 23 ns
for each event with them, and 10 and 10 ns without. An earlier overloaded pair showed no difference in total: 2.91 million events per
CPU-second with them, 2.88 without. In six side-by-side pairs that held the load, on idle 8-core machines, the runs
without them were from 1.7% less to 3.6% more efficient, and 0.8% more on average. They stay.

**The benchmark's own pauses count as latency.** With its default heap, its collections paused it for up to 147 ms during takeovers, and for
at most 56 ms in later series with a larger, pre-touched young generation. The baselines ran without that, so up to about 0.1 s of
the overall gains above is the benchmark's. The table's effects do not include it.

## A controller that pauses during a planned move

In one of 23 pauses, 14 s apart, the leader was paused directly after it had committed a planned move. That task, on a healthy node,
stalled for 2.2 s. The interval made this likely: a 10 s pause and the 3 s delay of rebalancing end just before the next pause.

A new owner seals the log, and may release nothing until the leader has published its segment. Otherwise its successor would not find
those entries. In three simulated clusters, a pause up to 10 ms after the assignment stalled the task for 2.03 s, which is the
election; from 20 ms on it cost nothing. On real nodes, the exposure is the 35 to 55 ms from assignment to running.

| Option | Assessment |
|---|---|
| Publish the segment with the assignment | Not built. Its first index is known only after the seal, and the tail must be rewritten before the publication, so recovery would need a second kind of segment |
| Check the leader before sealing | Not built. It adds a round trip, and leaves the same window after the check |
| **Wait for the election** | It costs what a pause of the task's own node does. `ControllerPauseTest` checks that bound and the output |

## What remains

- A JVM's first takeover runs the election and the recovery in uncompiled code, and can still exceed 1 s.
- Not tried: replaying durable entries while the new segment is published, which would save 60 to 190 ms of a first restore.
