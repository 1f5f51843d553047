# One health model

## Problem

The controller had six penalty tables and eight guards for a common cause, each added after one incident. `planMoves` made up to eleven
passes. It still knew nothing of full disks, slow machines or state sizes. Its timeouts grew with the servers, and on 996 real ones silent failures stalled output for 27 and 40 s.

## Failure detection

| Option | Assessment |
|---|---|
| Eight observers in each stripe group, with heartbeats of their own and a report to the leader | Designed, not built. Relayed Raft already tells the leader of every server twice a second, in both directions, for no extra frame |
| **Suspect from Raft's replies, and confirm through the suspect's grid neighbors** | No new connection to the suspect, and probes for one observer share a message |

`LargeClusterTest#resumesAfterSilent*` with 1,000 servers and 388 tasks, one seed each. A new connection takes up to 3 s, and costs each end the stated CPU time.
Each fault includes the controller. The figures are seconds until every key has new output.

| Design | Connection | Start | 9% silent | 9% killed | Then 36% silent |
|---|---|---|---|---|---|
| Old | 3 ms | 9.5 | 17.2 | 12.2 | 20.5 |
| Old | 20 ms | 40.2 | 19.9 | 16.9 | 20.2 |
| New, with relayed Raft | 3 ms | 8.5 | 8.3 | 6.5 | 12.9 |
| New, with relayed Raft | 20 ms | 10.3 | 7.7 | 8.1 | 12.8 |

**The simulation did not reproduce the 27 and 40 s.** It has no backlog to replay and no cold JVM, and loses no links under load. The gains of the relays and of the detector were not measured singly.

- A failover prefers hosts in the same stripe group, and a planned move connects to the logs' servers first. At 3 ms, the three faults went from 9.1, 7.2 and 11.5 s to 7.0, 8.1 and 10.5 s, which one seed does not separate from noise.
- A suspect whose observers had all failed too waited for its whole probe. Suspecting an observer now ends its probes.
- At 20 ms, dialing 100 peers blocks a node for a whole timeout, and running nodes were declared down during the deploy. The timeout is now longer for 10 s after a mass start.
  That passed once. A later run again had false failovers, when the first records opened their connections after that period. Pacing the handshakes between nodes would fix the cause.

## The model

An exponentially decaying penalty was the first idea. It cannot both forget an isolated incident in minutes and keep a node idle for ten after a second one.
A penalty that runs down linearly, and is multiplied by each incident, does both.

The old tables, `OverloadDetector` and `RebalanceTimer` became `HealthModel` and a table of symptoms, and placement became one pass with one comparator.
The package did not shrink: 1,815 lines became 2,336, of which 557 are the new handling of load, slow nodes and stripe groups. Named constants in
the leader, the detectors and `Timeouts` went from 47 to 48, of which 19 belong to load and slowness. The symptoms have 12 more numbers.

A disk fault first made a node unfit at once. When all disks filled together, tasks then moved to the last node to report, where they could not open their logs.
It is now a symptom like the others.

## Slow machines

A slow node commits and answers in time, so the signals are its timers' delay, its commit time and the age of its producers' oldest record, each against the median.
[scale-0.1.0.md](scale-0.1.0.md#slow-machines) has the results. These were wrong at first, on nine real servers:

| Finding | Change | Effect |
|---|---|---|
| With 25% loss, one good sample erased the evidence | A good sample only weakens it | Tasks left after 4 s instead of 20; a later run took 17 s |
| That link then passed the bandwidth test | The test starts with half a second of single round trips | No return during the fault, in one run |
| Pauses of 0.95 s cost 6.4 s | A late timer is followed by an early one; the pause counts toward the confirmation; a takeover does not wait for a slow member | 5.4 s after the first, 4.3 s after all |
| Pauses of 0.15 s were never noticed, and latency stayed at 1 s | Three timers' delays are summed | Normal again after 5 s |
| A zone was lost with `archive=true`. Survivors with two tasks lagged, and were evacuated in turn | No confirmation while a moved task is late elsewhere | See below |
| Among 250 real servers, healthy ones were taken for slow about every 15 s. Producers send once a tick there, so a batch reports a lag of either 0 or 250 ms | A lag counts as at least one checkpoint interval | Not repeated on real servers |
| 68 of 391 equally starved workers were taken for slow | At most one while the median machine is busy | `LoadTest` |

**Wrong guess:** that `w = 6` on six survivors would halve their writes by itself. They still wrote 84 MB/s instead of 19, and latency reached 18 s. A checkpoint that has waited 100 ms
for sink blocks includes copies of them, which slows the disks further, and excluding a slow member leaves `k = 1`. The wait now grows with the bytes, and a responsive member is
not excluded into whole copies. With the confirmation rule, and not measured singly: 41 MB/s, 4.7 s, and no further moves.

## State sizes

Sizes are committed when they change by 5%, because the failed node may be the leader. The first real run still ended in `OutOfMemoryError`: the controller's
tests supplied their own loads, and nothing fed the tasks' meters. `NodeFaultTest` now covers the whole path. Three tasks of 355 to 368 MiB on 1 GiB heaps then
survived a drain and a kill; one waited, and was restored in 3.1 s when its node returned. That is the basis of the assumed 100 MiB/s.

## Pauses during a restore

A slow node keeps its tasks for as long as restoring their state would take. That time came from its load report, which omits restoring
tasks. With 11 GiB of state on 28 GiB heaps, collections of up to 1.4 s on fresh virtual machines moved one restore three times, and
it had not finished after 110 s. The sizes in the metadata now count too. After a restart of all three servers the restore took 56 s, but
its collections stayed under 0.2 s, so only `LoadTest` shows the difference.
