# Finding the bottleneck

**Problem.** A task had one figure for its time, the share in which its thread worked, and its lag ended where an operator took the record.
With 90,029 records behind a slow event-time stage, `status` showed 104 ms of lag. A wait for a service was called "CPU", a spill "user code", and a node that was bound by its collector "slow: network".

## A task's time

The task's loop states its activity twice for each action: computing at the start, and at the end what it now waits for. The main loop corrects that at its existing load samples, about twice a second.

| Question | Method | Rejected |
|---|---|---|
| Does job code compute or block? | Wall time less the thread's CPU time is blocked, if one of the last eight samples saw the thread sleeping or in native code | CPU time alone, which cannot tell a sleep from a wait for a core. Stack samples, which need a safepoint |
| Does the collector pause it? | The process's pause total, taken from the time off the CPU first | A pause during an action looks like work, and during a commit like the network |
| Is a full channel backpressure? | Only if most of its bytes are committed | Otherwise a task with slow commits blames its receivers |
| How long have records waited inside? | Positions with arrival times (`WaitTracker`): bytes of a queue, or the marks that made timers due | A time for each record |

**Wrong guess:** that the blocking reads are the cost of state. With 1.1 GiB of state in the page cache they took 10% of the time, and the verdict alternated between CPU, state and the collector.
Loading and flushing keys now count as state, and 30% of it outranks computing. On a heap of 1 GiB instead of 512 MiB, it then was 44%, and the verdict held for 48 s. The two changes were not measured singly.

## Time by stage

Fused stages are direct calls, and a clock read costs about as much as a stage. `StageProfiler` therefore times whole slices and callbacks within a budget of 20,000 clock reads a second for each entry point, and extrapolates the rest.
Outside a sample, a hop tests one flag. Swapping in a timing wrapper would avoid that, but would let records escape at a call site with two classes; it was not built.

`bench/chain fleet`, mean ns for each record. Both variants ran at the same time on one core of a busy machine, and single runs ranged from 173 to 298 ns.

| Comparison | Pairs | Without | With |
|---|---|---|---|
| The commit against its parent | 9 | 198.9 | 200.6 |
| The profiler's calls removed | 18 | 201.2 | 205.4 |
| Likewise, against a variant that keeps the caller's index in the profiler | 18 | 191.2 | 193.2 |

So it costs 1 to 2% of the chain's time, which is near the noise but had the same sign each time. Twelve runs of each in turn gave medians of 190 and 198 ns. The variant was dropped, because a stage that resumes deferred records can be entered twice.
A whole node was not measured.

## History

| Option | Assessment |
|---|---|
| In the browser | A page that has just been opened has none |
| In the load reports, kept by the leader | Larger periodic messages from 1,000 nodes, and an election loses all of it |
| **On each node, added up through the status relays on request** | No periodic message. A failed node's part is lost, so each point has its task count |

## The page

uPlot draws the plots. To outlast its node, the page calls other nodes, which needs `connect-src *` and a preflight on three read-only routes. A list of the nodes in the policy would show their addresses without a token.

`BottleneckJob` on three local servers, with the page open in Chromium. Seconds from the start of `send` to the banner, one run each; the page polls every 2 s.

| Planted | Named | Time |
|---|---|---|
| 2 ms of computing in the fourth of six fused stages, and a hot key | That stage, `compute`, and the key | 4.1 |
| A sleep of 20 ms; the same with a hot key among 400 tasks | `blocked` | 4.1; 4.4 |
| A service of 200 ms with four calls in flight | `call` | 4.1 |
| 90,029 events behind a slow event-time stage | `compute`, and 29.5 s of lag after 30 s | 4.1 |
| State that grows beyond the heap | `compute` while it fits, then `state` | 12.4 |
| 3 million retained objects that are replaced | `collector` | 4.1 |

Among five servers, the page showed the moved tasks 2.0 s after its own node was killed, and a lost majority after 1.4 s. With 400 real tasks a status has 206 KB.
With a generated status of 1,000 nodes and 400 tasks, an update takes 13 ms, or 100 ms with all rows shown. axe-core found no violation in light, dark or at 375 px.

## What remains

1. Open the page on a real large cluster. Each poll asks every node, every 5 s at 1,000 nodes, and the history was added up over at most 33 simulated ones.
2. Try the change of nodes over HTTPS. A browser that has accepted the certificate for only one host gets links instead.
3. The cause `network` has no test, and `commit` and `marks` only simulated ones.
4. Overdue timers of the clock are not part of lag, and job code that never returns is reported with all of its task's stages.
5. The collector's pauses are charged to the busiest stage of the task that is furthest behind, not to the job that allocates.
