# Machines with broken links

## Problem

[On 968 servers](thousand-machines.md#stalls-at-1000-machines), a few machines lost their links to some peers and clients but still
reached the controller. Keys stalled for up to 70 s. Placement chose the emptiest node, and a faulty node is always among the
emptiest: either it was never used, or its tasks have just left. Each bad choice cost a whole detection delay.

`LargeClusterTest` reproduces this. Of the machines, 6% lose a third of the servers, one client, or both. Then the controller, 10% and
45% are killed while the links stay broken. The table gives the seconds until every key had new output, for seed 1 at 1,000 servers.

| Code | Links break | Controller | 10% | 45% |
|---|---|---|---|---|
| Before (4ad8f86) | 53.0 | 40.0 | 43.4 | 74.1 |
| Failover to hosts, early reports (946ca39) | 21.5 | 4.2 | 18.9 | 29.3 |
| Fewer reports about exited nodes | 21.5 | 4.2 | 18.6 | 40.7 |
| Hosts take three shares instead of two | 21.5 | 4.2 | 19.4 | 26.4 |
| Sampled links (19ea79b) | 19.7 | 5.1 | 21.7 | 27.5 |

At its default size of 100, the test had no output 90 s after the last kill on the old code. [scale-0.1.0.md](scale-0.1.0.md) has the final figures.

## Options

| Option | Assessment |
|---|---|
| Shorter detection | Not enough. A first packet can take 3 s, and any delay exceeds 30 s after enough bad choices |
| Remember faulty nodes | Kept, as a tie-break. It does not know idle nodes, and a new controller forgets it |
| Probe a target before a failover | Not built. It adds a first packet's delay to every failover, and a node cannot dial clients. Planned moves do it |
| **Fail over to a node that runs the same stage** | Chosen. It already uses the links that the task needs, so its faults are detected at the same time as the first one, not after it. It also opens almost no connections. The cost is uneven load until rebalancing, and a second move |

## What further seeds found

| Finding | Change | Effect |
|---|---|---|
| After two mass failures every host had two shares, so tasks went to idle nodes again | Three shares; relay tasks do not make a node a host | 500 servers, 45% killed, three seeds: 24-29 s to 13-14 s |
| A stalled stage sends nothing, so the next stage's broken links were found only after it resumed | Each node with tasks probes one random owner per heartbeat | 500 servers, one seed: 42 s to 20 s |
| The new controller dialed 450 dead servers for every broadcast, at 3 ms each | A refusing address is skipped for four broadcasts' time | 1,000 servers, the three worst of nine seeds: 30, 31 and 42 s to 23, 19 and 20 s |
| On three real servers, reports that arrived just after a partition healed isolated healthy nodes, and the second time barred one for ten minutes | At most an eighth of the nodes is barred | `FaultyTargetTest` |

**Wrong guess:** that link reports about dead nodes overloaded the controller. Sending fewer gained nothing by itself; the dials were the load.

Review found three more ways to stall, which have no figure of their own. A relay on a faulty node blamed every owner that it could not
reach. A failed fetch of the jar was never reported. And a log replaced its unreachable members so quickly that it never reported them.

## The last miss

Seed 7 still took 33.4 s after 45% were killed, and seed 5 declared running servers down 145 times. Traces of every campaign, commit,
report and stalled log showed these causes.

| Step | Cause | Change |
|---|---|---|
| 1 | In seed 7 the first candidate asked for pre-votes while half the voters still had a leader. Those that granted it waited a round of 6.3 s, and the next candidate had to dial everyone | Eight connected candidates instead of four; see also step 2 |
| 1 | In seed 5 a faulty machine became the leader, and investigated the third of the servers that it could not reach. A probe lasted 1.5 to 2.4 s, and an observer's dial up to 3 s | Probes last at least 3.4 s at this size, and an investigation is not repeated before its direct probe ends |
| 1 | Three random observers all miss a faulty node once in 27 investigations | The last successful observer is asked again |
| 1 | A server whose connection closed with the leader's got a whole new timeout from the successor | It is probed at once, like a connected one |
| 1 | A reader's broken link took 7 s to time out, 6 s to report and 4 or 6 s to confirm | 4 s to report; the third report confirms |
| 2 | The lost pre-vote of step 1 | A candidate with one supporter asks the refusing voters again every half slot |
| 2 | A log took a member that it was still dialing for slow, and replaced it by another unconnected one. Idle logs dialed only at their next append, so each stage waited in turn | Such a member gets 1 s, and a new segment probes its members at once |
| 3 | A server cut off from the leader campaigned. Dialing 1,000 voters blocked it for 3.2 s, and it missed its probes | A voter whose log is behind its replica does not stand |
| 4 | The order of candidates was fixed, so restarted leaders stood first, without connections: 5 s more | The earliest registration stands first |
| 5 | Candidates began to connect only 18 s after their start, because an empty replica looked like a small cluster | The configured servers count |

Each row adds one step, and gives the median and the worst in seconds. **The changes within a step were not measured singly.** Any change
reshuffles a seed's events, so differences of about a second are noise.

| Code | Seeds | First load, without faults | Links break | 10% | 45% |
|---|---|---|---|---|---|
| Before (29bc2e3) | 1-9 | 18.5, 20.2 | 20.3, 23.6 | 16.4, 18.9 | 19.5, 33.4 |
| Step 1 | 1-10 | 18.1, 20.0 | 16.9, 21.6 | 14.4, 15.7 | 18.4, 22.4 |
| Step 2 | 1-10 | 12.4, 14.9 | 17.4, 19.1 | 13.2, 15.2 | 17.2, 22.5 |
| Step 3 | 1-10 | 12.4, 14.9 | 17.4, 19.1 | 12.9, 17.2 | 17.2, 21.3 |
| Step 4 | 1-10 | 12.2, 13.8 | 16.9, 18.7 | 13.3, 14.3 | 15.8, 22.9 |
| Step 5 (7402583) | 1-9 | 12.1, 14.5 | 16.4, 18.5 | 12.7, 15.1 | 14.5, 22.5 |

Step 3 gained nothing measurable: runs before and after it had up to two false verdicts, all of faulty machines. It stays because it only widens an existing condition.
After step 4, a silent loss of 45% took 19.7 to 22.0 s instead of 18.8 to 20.4 s (three seeds). That exposed the cause of step 5, after which it took 17.2 to 18.7 s.

The series ran with trace output and with decoded metadata batches shared among the replicas, which fits a run into 4.5 GiB. That reproduced
the earlier published figures exactly, and unmodified code gave the same times for seed 7 of the final series.

### Failures and wrong guesses

- **That the new controller had forgotten the faulty nodes.** Seed 7's last task went to a node of its own stage that no client had reported, because
  the affected producer had nothing for it before. No history could have known it, so none was added to the metadata.
- **A fix for the simulator only.** Step 1 also made a voter drop a leader whose append arrived after its reset. The socket transport never
  delivers in that order. The repeated pre-vote replaced it, and covers any reason for noticing late.
- The simulator can also report a refused dial as a closed connection, if several frames wait for it. Up to a quarter of the killed servers are then
  declared down by timeout. The fault model was left unchanged.

## Left as it is

- A faulty first candidate cannot win once 45% are lost, but the voters that it reaches wait a round for it. Seed 9's election takes 10.6 s instead of about 3.
  A shorter wait for the connected candidates would risk split votes during a repeated pre-vote, and was not tried.
- A failover can move a source to a node that one producer cannot reach and had no input for. Its keys then resume 12 to 16 s after that move, as in
  seed 35 with 23.7 s. Seed 9 reassigned tasks after 14 to 17 s, so **both delays in one run would take 26 to 33 s**, by addition. No seed of the final series had both.
  Two later runs injected both, with seed 1, 1,000 servers and 50 tasks: the first candidate lost a third of its links, and the source's new owner its producer. One killed 45%, the other 40% and the next seven candidates.
  Output resumed after 13.0 and 12.5 s. Their elections took under a second, so they do not bound seed 9's case.
- A new controller can rebalance before it has declared its predecessor down. In seed 26, such moves and a late client report stalled keys for 16.7 s.

## After a healed partition

Three real servers once needed 5 to 6 s more than the election after 10 s without a majority. Output had resumed in steps of
1.6 to 1.7 s, and the last task only when it was moved for not committing. That is the longest retransmission interval of a log: all logs of a node
retransmitted in one pass, and all but the first found the socket's queue too long and waited another interval. Commit 4e93cdd
retries at the next tick.

Five such partitions then stalled output for 11.2 to 13.2 s, the 10 s included. The old code took 11.7 to 13.4 s in a run beside it, so that run
did not reproduce the long case. It did have six further stalls of 4 to 5 s, and the new code had none.
