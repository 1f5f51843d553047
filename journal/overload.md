# An overload must move no task

## Problem

On 400 overloaded servers, healthy ones were declared down 68 times and evacuated 56 times in 160 s. Each move added a takeover to the load. Three thresholds recognized an overload
(most nodes pause, most commits exceed 200 ms, most exceed 1 s), each for one symptom, and none affected the failure timeout.

## One measure

`OverloadTracker` takes the larger of the median pause and the median commit time. A commit waits for 15 of 16 members, so its median shows the tail of the machines' delays, which a median of pauses hides.
The failure timeout is at least eight times that, and every confirmation is longer by the same amount.

A mass failure stalls all commits too, and would postpone its own detection. So slow commits raise the timeout by at most a second each second, from its usual value far below the configured one.

| Considered, not built | Reason |
|---|---|
| Any frame from the suspect extends the probe | A suspicion arises only from a gap in the replies, so the node has sent nothing. A node that cannot receive would stay up longer |
| Probes adapt to the observer's recent round trips | Those give the typical delay, and the victims are in the tail |
| A longer timeout after many assignments | The load begins at any time after the deploy, and every failover of three nodes is such an event |

## The relays are overloaded first

100 simulated servers ran a job of the fleet job's shape. The cost of packets and frames was then multiplied for 25 to 30 s; one seed each. The table counts the tasks that moved.

| Cost, as a multiple of 0.3 ms a packet | Longer timeouts only | A pause must also exceed the median commit | Latency then |
|---|---|---|---|
| 5 | 0 | | 2.2 s |
| 10 | 16; latency 11 s | 0 | 5.1 s |
| 16; 20 | | 0; 0 | 11; 15 s |
| 25 | 34 | 15, and 9 once confirmations lengthened at once | Growing |

A relay paused for 0.2 to 0.4 s while the median node did not, and was declared slow. Its role passed to the next server, which followed. A commit passes four relays, so under an overload it takes longer than any one's pause,
while a relay that is slow by itself pauses for longer than the commits that bypass it.

**Open.** At 25 times the cost and above, the reports and Raft itself are seconds late. A few relays are confirmed before the leader learns of the overload, and output nearly stops until the cost falls.
A new leader starts with the configured timeout.

Two slow nodes could also be confirmed despite a limit of one, while the first verdict was being committed.

## What the control plane costs

Frames sent each second by 100 simulated servers with a job, before there were relays:

| | A server | The leader |
|---|---|---|
| Raft heartbeats, with their relays | 4.2 | 14 |
| Probes of idle links, and their answers | 7.2 when idle, 2.5 under load | The same |
| Reports to witnesses | 4 under load | 4 |
| Load reports, with forwarding | 1.3 | Receives 40, or 200 while commits take over 200 ms; at most 500 |
| Clock | 1 | 17 |

At 0.3 ms a packet, that is about 1% of a server's core. The worst was the leader during a stall, when every task and node reports twice a second. Forwarding servers now hold those reports for 0.2 s and send them together;
`MassFailoverTest` requires under half a frame for each report. The witnesses' reports stay direct, because a witness relies on the connection's handshake to learn of a restart.

Computing cost more than packets. The tolerance gauge looked up every member of every segment for each scrape, and a degraded log reviewed its members twice a second. The first now handles each distinct member list once,
and the second waits 8 ms for each member.
