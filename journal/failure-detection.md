# Failure detection and placement

A false suspicion costs only a stall, but a loop of them under overload stops the job, and with 1,000 nodes the reports
alone can saturate the leader. Figures are simulated time from `FailoverTest`: the fault until live nodes know that they
own every task, over 10 seeds with 3 or 5 servers.

| Victim | Kill | Pause |
|---|---|---|
| Leader | 40-50 ms | 1.7-2.1 s |
| Other server | 10-20 ms | 1.6-2.0 s |
| Idle worker | 10-20 ms | 1.1-2.0 s |

## Who reports

| Option | Assessment |
|---|---|
| Every node reports what it notices, and the leader counts accusers | Rejected by calculation: 450 failures seen by 64 peers each are 29,000 frames, or 4 s of the leader's core. An idle node has only one possible accuser |
| **One watcher per node; the leader has up to three other servers probe** | A bounded number of frames per failure, and it works when idle |

The probes start after 60% of the timeout and end with it, so corroboration adds no delay. A probe is four timers in
sequence rather than a deadline: a prober that was itself paused loses one of them, and needs no detection of its own
pause. A new leader counts the silence that caused its election, or a paused leader would cost two timeouts.

A worker's long poll for metadata is also its heartbeat: one wake-up and two frames a second. The timeout counts from
the last message, so an idle worker can be failed over after a pause of little more than 1 s. Halving the interval would
double the idle cost of 400 processes, and a busy worker's data frames already count as heartbeats.

## Partial partitions

A node that any probing server reaches stays up. If it cannot reach the leader, it follows the metadata and submits
changes through another server. That leaves two live nodes whose tasks cannot reach each other. Such links are reported
after a timeout, and the leader keeps tasks off a greedy vertex cover of them while the reports continue.

## Back-off

Doubling the timeout after every failover would also slow the detection of real, repeated failures. It is doubled only
when the same process returns within one timeout of being declared down. Twelve pauses of 2.5 s in a row then cause one
failover. Separately, tasks move back to a returned node after 3 s, doubling to 48 s while it keeps failing
([two exceptions](takeover-time.md#takeovers-by-a-new-jvm)).

At first the doubling applied to every node, and accumulated. In the soak test, a short pause of one node raised the timeout to 4 s
and a later pause to 8 s, so the next real failure stalled for 8.6 s. Since `db1f932`, an isolated false suspicion doubles only
that node's timeout, once. Every node's timeout grows only if the next false suspicion begins within 15 s, as it does under overload.

| Case in `FailoverTest` | Asserted result, in simulated time |
|---|---|
| Another node fails 20 s after a false suspicion | Failover within 2.3 s |
| A node fails after two false suspicions of it, 20 s apart | Failover within 4.3 s |
| Six nodes pause in turn for 2.5 s, 3 s apart | Two failovers |

The cost is that second failover under overload. A real failure of the falsely suspected node within a minute still takes 4 s to detect.

## Placement on the leader

Placing tasks inside the state machine would make a failure and its reassignment atomic, but every node would run the
algorithm, and it would be part of the log format. The leader instead keeps one entry in flight, applies the queued
commands to a copy of the metadata, and appends the resulting assignments to the same entry. It is as atomic, and
repeated commands never reach the log.

## What later tests found

| Finding | Change | Effect |
|---|---|---|
| With two of 5 real servers cut off from each other, output waited 18-22 s: channels never reported a silent receiver | They report it, and a link counts as broken after one timeout instead of two | 5.6 s |
| Servers that failed with the leader cost a second full timeout | A new leader at once probes connected servers that ignored the election | 300 simulated voters, 45% lost: 5.0 s to 3.8 s |
| In `LargeClusterTest` with 1,000 whole nodes, about 90 tasks were rebalanced during the recovery from losing the leader and 45% | Rebalancing waits 30 ms per server after a failover | Output for every key: 25.9 s to 22.1 s (two more seeds: 21.1 and 22.4 s) |
| That shorter delay was wrong for 400 processes: a cold worker dialled by 300 senders looked cut off, and so did each next owner of its task (7 moves, stalls of 30-39 s) | Four timeouts, except between the servers of a small cluster | Not measured by itself |
| On 1,000 real machines one owner was unreachable from most clients but not from its peers, and their producers stalled indefinitely | Clients report it, and a capped number of such nodes is kept free of tasks | Exact within 30 s in `UnreachableOwnerTest`; not repeated on real machines |
| After the silent loss of 4 of 9 servers, output resumed after 6.2-6.5 s, although all tasks were restored after 3.1 s. A reader may have polled routes only at lost servers | A reader that recently had data asks a third server after 1 s of their silence. Doing so for idle readers too doubled their frames | Reproduced and fixed in simulation |
