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

At its default size of 100, the test had no output 90 s after the last kill on the old code. [docs/scale.md](../docs/scale.md) has the final figures.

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

## Left as it is

**Seed 7 still misses 30 s at 1,000 servers**, with 33.4 s after 45% are killed. The election took 14 s, against 6 to 7 s in two other seeds.
The new controller then moved four tasks off faulty nodes, 29 and 32 s after the kill. Keeping the history of faulty nodes in the metadata, and
ranking those nodes last among the candidates, are the next things to try.

Another seed declared over 100 running servers down. They rejoined, and every key resumed within 20 s.

## After a healed partition

Three real servers once needed 5 to 6 s more than the election after 10 s without a majority. Output had resumed in steps of
1.6 to 1.7 s, and the last task only when it was moved for not committing. That is the longest retransmission interval of a log: all logs of a node
retransmitted in one pass, and all but the first found the socket's queue too long and waited another interval. Commit 4e93cdd
retries at the next tick.

Five such partitions then stalled output for 11.2 to 13.2 s, the 10 s included. The old code took 11.7 to 13.4 s in a run beside it, so that run
did not reproduce the long case. It did have six further stalls of 4 to 5 s, and the new code had none.
