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
| A permanent standby for each task | Not built. It doubles state memory and decodes every checkpoint twice, to save about 0.1 s at 60,000 keys |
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

Not tried: keeping a failover's tasks off a restarted node that is still empty because of its back-off. Placement prefers such a
node, which caused the worst kills (1.9 and 2.1 s). Nor replaying durable entries while the new segment is published, which would save 60 to 190 ms of a first restore.
