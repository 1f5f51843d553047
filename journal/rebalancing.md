# Rebalancing under lasting faults

## Problem

Audits saw the controller keep moving tasks while a disk was slow, and while 25 JVMs starved on four cores. It was not known whether
that converges. Separately, each failover [postponed rebalancing](many-processes.md#killing-100-workers), by 33 s among 1,000 servers, without a bound.

Figures are from the simulation. It models slow disks but not starved CPUs, which reach the controller as the same commit stall reports.
The changes are `bf5751d`. "Most nodes" must now also run on most machines. Counting only nodes kept the tasks on one faulty
machine with many workers. Counting only machines (`768a047`) let a few workers block all moves, which `PartitionTest` detected.

## All disks are slow

Five servers ran 27 tasks, and a sixth joined when the disks became slow.

**Wrong guess:** that rebalancing itself loops. Each of its moves reduces the imbalance. With one or three slow disks, whose syncs took up to
1, 3 or 6 s, it made three moves and then none for five minutes.

The loop needs all five disks to be slow. Every task then reports that it cannot commit, moves, and stalls again on its next node.
The table has the means of three seeds over five minutes, with syncs of up to 3 s. Healthy output is about 2,700 records a minute.

| Option | Moves a minute | Records a minute |
|---|---|---|
| Before | 25 | 442 |
| A stall report postpones rebalancing | 20 | 386 |
| Stalled tasks never move. Rejected, because a fault of one node would stall its tasks indefinitely | 0.6 | 605 |
| **The postponement, and no moves for stalls while most nodes have reported one within 4 s** | 10 | 599 |

Three seeds hardly separate the output figures: single seeds range from 97 to 642. Over 12 seeds with all changes of this page, moves fell
from 25 to 6 a minute, and output rose from 386 to 476. Nine seeds improved and three got worse. The other moves happen when fewer
nodes have reported recently. A longer window was not tried, because it delays the move of a task whose own node is faulty.
The cause of the long stalls was [found later](bug-slow-disks-replace-members-endlessly.md).

## One node cannot commit

A task left such a node, and rebalancing brought one back after 3 to 48 s. The wait before the next move had meanwhile doubled to 22 s.
Those 70 s exceed the back-off's memory of 60 s, so it also kept starting again at 3 s.

Rebalancing now avoids the node for twice the time since its first stall, up to 10 minutes. In `RebalancingTest`, a task was stalled for
11 min 9 s of 20 minutes before, and is for under a minute now. The cost is an idle node for up to 10 minutes after a long fault.

The first version blamed every node while all disks were slow. Two minutes after they recovered, nodes had between 1 and 7 tasks.
Stalls on most nodes now clear the history. A new leader starts without it.

## Continuous failures

| Option | Assessment |
|---|---|
| A delay in proportion to the failover's size | Not built. Frequent enough failures still postpone rebalancing indefinitely |
| A deadline | It could expire during a mass failure, whose recovery [rebalancing once prolonged by 3.8 s](failure-detection.md#what-later-tests-found) |
| **A deadline of one minute, which a failover of over 1/16 of the tasks restarts** | With one of 100 workers restarted every 2 s, all 32 restarted workers were idle after 64 s before, and 18 are now |

This guarantees one step a minute, which is 63 moves among 1,000 nodes. It was not run at that size.
