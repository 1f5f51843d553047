# Failover times of version 0.1.0

How long output stalls when one of three servers fails at the peak load of 1.5 million events/s, with default
settings. Each row is 20 trials. Every failed node ran a ledger task, and half of them the controller.
All runs on this page were exact. They were made with revision `6c076ef`, whose controller has since been replaced.

| Fault | Figure | Median | Worst | Target |
|---|---|---|---|---|
| SIGKILL | Longest latency, the node's keys | 0.73 s | 1.17 s | 1 s: **missed in 1 trial** |
| | Longest latency, other keys | 0.44 s | 0.54 s | 0.5 s: **missed in 3 trials** |
| | Until no record is over 2 s late | 0 s | 0 s | 2 s: met |
| | Until p99 is normal | 0 s | 1.09 s | |
| 10 s pause | Longest latency, the node's keys | 2.39 s | 2.63 s | 3 s: met |
| | Longest latency, other keys | 0.45 s | 0.496 s | 0.5 s: met |
| | Until no record is over 2 s late | 2.25 s | 2.59 s | 4 s: met |
| | Until p99 is normal | 2.49 s | 2.98 s | |

A latency includes the normal 0.2 to 0.35 s, and without faults the longest is 0.4 to 0.5 s.
[The benchmark command](../docs/reference/benchmark.md) defines the figures.

- The worst kill was the cluster's first failover, whose code is not compiled yet. The election and the failure detection took 0.3 s, and
  starting and restoring the tasks 0.4 s. The cores were saturated: the nodes' threads waited for one longer than they ran. The other 19
  kills took at most 0.89 s.
- Other keys missed in that trial, and in two kills of the controller that gave tasks to a JVM 15 s old. The compilers took
  1.3 to 2 of the 6 cores meanwhile; no collection took over 15 ms.
- A pause stalls 2 s longer for a minute after a node was [falsely suspected](../docs/internals/controller.md). A task that is in a planned
  move when the controller pauses waits for the election, even on a healthy node. Neither occurred in these trials.

[The journal](takeover-time.md) has a takeover's timeline.

## Planned moves

Before a drain or a rebalancing moves a task, the target copies its state. The figures are the longest latency of any key.

| Event | Trials | Median | Worst |
|---|---|---|---|
| Tasks return after a pause | 20 | 0.45 s | 0.52 s |
| Tasks return after a kill | 20 | 0.71 s | 0.96 s |
| Rolling restart: SIGTERM drains the node | 10 | 0.49 s | 0.71 s |
| Rolling restart: tasks return | 10 | 0.80 s | 1.10 s |

Two returns **missed** the target of 1 s for a rolling restart. Their moves took at most 0.16 s, but the new JVM then ran the job uncompiled,
while compilers took 1.6 of that run's 5 cores.

## Kafka with Flink or Kafka Streams

One 10 s pause of a worker each, at the same load, with their failure timeouts set to gtflow's 2 s. A stall here is the longest
gap in a task's `billing` output, which is less than the latency.

| | Longest latency | Stall, the worker's keys | Stall, other keys | Until no record is over 2 s late |
|---|---|---|---|---|
| Flink | 7.0 s | 5.5 s | 5.5 s | 12.9 s |
| Kafka Streams, 4 threads a worker | 7.1 s | 3.0 s | 2.8 s | 12.1 s |

## Method

    export GTFLOW_JAVA_OPTIONS="-Xms2g -Xmn1g -XX:+AlwaysPreTouch"
    bin/gtflow bench --warmup 45 --duration 405 --fault kill --fault-duration 5 --fault-interval 20
    bin/gtflow bench --warmup 45 --duration 405 --fault pause --fault-interval 20
    bin/gtflow bench --warmup 45 --duration 205 --fault terminate --fault-duration 5 --fault-interval 20

The Java options apply only to the benchmark's JVM. Its own collections count as latency, and took up to 147 ms during failovers
with its default heap and 60,000 keys. The nodes had default settings, apart from GC logs.

Commit `6c076ef`, JDK 17, one run of each command. The three nodes, the load generator and the checker shared 6 cores (5 for `terminate`) and the
disk of a busy AMD EPYC virtual machine. An unrelated build shared those cores during four of the pauses, including the longest.
The peers had 12 cores of that machine, with their data in memory.

## Against 0.2.0

[Today's figures](../docs/reference/failover.md) are worse where a JVM is cold: tasks that return to a restarted server stall for a median of 1.1 to 1.3 s, against 0.7 to 0.8 s here, and 5 of 15 kills exceed 1 s, against 1 of 20.
The machines differ, 3 of those 15 kills were a cluster's first, and neither case was profiled. The next step is a profile of the first two seconds of a task in a new JVM.

Those runs also reported four "failovers of healthy nodes" for five faults. The benchmark had counted a failover again once its tasks had moved on; a run with the controller's log showed no such failover.
