# Runs of version 0.1.0 on 9 to 1,000 machines

These runs had no relays, and the earlier state store. Above 90 servers they used `max.fault.tolerance=44`, unless they name another value. [Scale](../docs/reference/scale.md) has the present figures.

## Slow machines

Nine two-core virtual servers in three zones ran the fleet job at 1.5 million events/s, with TLS and default settings, under `gtflow bench --config FILE`.
Without faults, the longest latency is about 0.43 s. Each figure is the longest latency of one run, on commits from `4490a414` to `fb75b0a8`, the latest last. All output was exact.

| Fault | Longest latency, s | Target |
|---|---|---|
| One link at 100 Mbit/s | 2.6, 2.4, 2.5 | 5 s |
| One link at 50 Mbit/s | 3.8, 2.9 | 5 s |
| One link loses 25% of its packets | 3.6, 2.1, 5.2, 4.1 | 5 s. The first three had repeated stalls |
| One server's packets are delayed by 300 ms | 1.6, 2.1; normal within 10 s | Normal after 30 s |
| The controller runs for 20 ms between pauses of 0.45 s | 4.5, 4.1, 3.6, 4.2 | 5 s |
| Another server, with pauses of 0.95 s; of 0.15 s | 6.4, 5.4, 4.3; 1.1 | 5 s |
| A zone is cut off | 3.8, 2.9 | 3 s |
| The same for 60 s with `archive=true`, and disks capped at 125 MiB/s | 4.7; current after 15 s; 2.3 times the bytes | 5 s; 15 s; 2.5 times |

With all nine servers paused for 94% of 25 s, one lost its tasks and nothing else moved.

## Silent failures among 100 and 250 servers

One-core servers ran the fleet job at 1.5 million events/s, with TLS. Each size is one run, with exact output: 100 servers with 80 tasks shortly before commit `e8faca0b`,
and 250 with 100 tasks on `6d78e9e7`. The figures are the longest latencies.

| Case | 100 servers | 250 servers |
|---|---|---|
| First process started until all are ready | 11 s | 12 s |
| No fault | 0.6 to 0.8 s | 0.8 to 1.3 s |
| The controller is killed | 1.9 s | 1.3 s |
| About 10% are killed | 2.6 s | 3.2 s |
| About 10% fall silent | 5.7 s | 5.3 s |
| A range of 36% falls silent, 20 s after that kill | 5.6 s | 7.7 s, with the controller |
| One of three zones is cut off | 4.9 s | Not run |
| Five servers are slow | 5.4 s, in five different ways | 2.5 s, all by pauses |
| Tasks move back to returned servers | Up to 3.2 s | Up to 4.7 s |

## Up to 1,000 machines

Each server ran on its own virtual machine with one core and 4 GiB, on JDK 17, without TLS. Load came from further machines
with 6 or 8 cores. All traffic passes through user-space tunnels, which with the hypervisor take about two thirds of a saturated
machine. Machines differ in speed by up to a factor of 2. Each figure is from one run, and every output record was exact.

    gtflow cluster init --no-tls --output-dir config --servers ...     # then "gtflow node" on every server
    gtflow deploy fleet.jar --name fleet --partitions 300 --partitions ledger=100
    gtflow bench --config config/client.properties --no-deploy --start-time TIME \
        --processes 4 --process-index INDEX                            # on each load machine

### Saturation

Each server had one partition of each stage and 6,000 trucks. The offered load was above what the cluster accepts.
Acknowledged events were counted for 44 s after 176 s, on commit `ecef2ba`. At 100 servers the first 100 s reach only about two thirds
of that rate, while the slowest machines compile.

| Servers | Gateways | Million events/s | For each machine | Relative to the median at 5 |
|---|---|---|---|---|
| 5, three sets of machines | 10 | 5.42, 5.92 and 6.19 | 1,184,000 | |
| 25 | 35 | 22.5 | 899,000 | 76% |
| 100 | 90 | 63.6 | 636,000 | 54%; **the target of 70% is missed** |

```mermaid
xychart-beta
  title "Saturation throughput with default settings"
  x-axis "One-core servers" [5, 25, 100]
  y-axis "Million events/s" 0 --> 70
  line [5.9, 22.5, 63.6]
```

| The median machine | 5 servers | 25 | 100 |
|---|---|---|---|
| Idle | 7% | 19% | 20% |
| MB/s received | 103 | 82 | 52 |
| TCP segments a second to and from producers | 2,500 | 2,600 | 2,400 |
| The same for servers and readers | 100 | 270 | 840 |

Partitions are equal, so the slowest machine sets the rate of all: at 100 servers, five were saturated. Placement does not consider
load. Even using all idle time would give 67%, because each event costs 2.5 times as many packets as at 5.
[A load balancer](saturation.md#the-load-balancer) gained 3%.

### The fewest machines for the peak load

**Three** one-core servers, the fewest that survive a failure, can hold 1.5 million events/s through one. The controller was killed after
120 s, and the figures are for 60 s after 180 s, on commit `ecef2ba`.

| Servers | Partitions | Load machines | Million events/s after the failure | `billing` p99 |
|---|---|---|---|---|
| 3, two runs | 6 | 2 | 1.5 | 559 and 537 ms |
| 3, two runs | 3 and 6 | 1 | 1.36 and 1.34; **not held** | Growing |
| 4 | 4 | 1 | 1.5 | 405 ms |

### 240 servers with broken links

The job had 75 truck tasks and 25 ledger tasks, at 1.5 million events/s, on commit `ecef2ba`. The first fault lasted until the last began.
The last column is an earlier run at half that load.

| Second | Fault | Longest latency; the target is 30 s | At half the load |
|---|---|---|---|
| 52, 54 | 14 servers lose their links to 80 others and to one of four load machines; the controller is killed | 10.4 s | 15.8 s |
| 69 | 24 random servers are killed | 7.3 s | 10.4 s |
| 129 | Those have restarted, and 108 (45%) are killed | 5.1 s | 4.4 s |
| 188 | 8 servers lose their links to one load machine only | 19.7 s | Not measured |

```mermaid
xychart-beta
  title "240 servers: faults at 52, 69, 129 and 188 s"
  x-axis "Seconds since the load began" 0 --> 220
  y-axis "Age of the oldest unread record, s" 0 --> 30
  line [1.9, 0.8, 0.7, 0.9, 1.0, 0.8, 0.8, 0.8, 0.7, 0.7, 0.8, 0.7, 0.7, 2.5, 6.5, 9.4, 1.1, 2.6, 6.6, 7.3, 2.9, 3.5, 3.6, 1.0, 0.8, 0.7, 0.7, 0.7, 0.8, 0.9, 0.6, 0.7, 2.8, 4.4, 0.7, 3.4, 4.0, 4.6, 2.8, 1.0, 0.9, 0.9, 0.8, 0.7, 0.7, 0.7, 0.8, 1.7, 5.7, 9.7, 13.7, 17.7, 19.7, 0.5, 1.8]
```

### 1,000 simulated servers with broken links

    mvn test -pl simulation -am -Dtest='LargeClusterTest#resumes*' -Dsurefire.failIfNoSpecifiedTests=false \
        -DmachineCount=1000 -DmachinesPerPartition=12 -DfirstSeed=1 -DargLine=-Xmx14g

Sixty machines lose a third of the servers, one client, or both. A frame costs 375 µs, and a new connection 3 ms of CPU and a delay of up to 3 s.
Each kill includes the controller. The table gives the simulated time until every key has new output in every sink, for seed 1 on commit `fb75b0a8`. The target is 30 s.

| Fault, with about 260 tasks | Seconds |
|---|---|
| The links break | 17.4 |
| The controller is killed | 3.3 |
| 10% are killed | 6.3 |
| Those restart, and 45% are killed | 17.0 |

A faulty first candidate and a failover to a node that one producer cannot reach together took 13 s in two runs with 50 tasks. The worst delays that each has caused alone [would add up to 33 s](broken-links.md#left-as-it-is).

Without broken links (`LargeClusterTest#resumesAfterSilent*` with `-DmachinesPerPartition=8`, commit `6d78e9e7`), output resumed 7.0 s after 9% fell silent, 8.1 s after 9% were killed, and
10.5 s after a further 36% fell silent. With `-DconnectMillis=20`, a pessimistic cost for a TLS handshake, 1,000 servers deployed 263 tasks in 16 s, and their first records moved none (one run).
[The journal](bug-minority-of-a-large-cluster.md#cost) has the figures of wider stripes.

### 968 servers and 32 load machines

This size was run only before commit `95c3f8c`. The job had 300 truck tasks and 100 ledger tasks. Four load machines sent 1.5 million events/s, and 16 sent 15 million.

| Case | Measured | Target |
|---|---|---|
| First process started until all are ready | 17 s | 60 s |
| Deploy, five times | 6, 6, 8, 9 and 21 s | 30 s |
| 1.5 million events/s, `billing` p99 for 40 s after 60 s | 660 ms | 1 s |
| 15 million events/s from 600,000 trucks, p99 for 40 s after 100 s | 781 ms; the maximum was 22 s | 2 s |
| The controller's machine at those loads | 40 and 48% busy; the node process, 7% | 50% |
| The controller is killed, at 1.5 million events/s | A successor in 1.5 s | 30 s |
| Then 100 random servers, that successor among them | Tasks reassigned in 8 s; the last key resumed after **about 45 s** | 30 s; **missed** |
| Those restart, and 436 (45%) are killed | 180 of 182 tasks restored within 11 s; the last key resumed after **42 s** | 30 s; **missed** |

Each p99 is that of the worst load machine.

```mermaid
xychart-beta
  title "Killed: the controller at 28 s, 100 servers at 48 s, 436 servers at 143 s"
  x-axis "Seconds since the load began" 0 --> 200
  y-axis "Age of the oldest unread record, s" 0 --> 60
  line [3.4, 7.4, 13.4, 17.4, 23.4, 27.4, 33.4, 37.4, 43.4, 47.4, 53.4, 57.4, 59.7, 30.9, 26.5, 30.5, 36.5, 38.2, 44.2, 1.7, 2.4, 3.1, 3.5, 7.2, 1.4, 1.4, 1.1, 1.2, 3.0, 7.0, 11.9, 15.9, 21.9, 25.9, 31.9, 35.9, 41.9, 0.7, 0.6, 0.7, 0.9]
```

**Partial network failures stalled keys for longer than 30 s at this size.** In all three runs, a few machines lost their tunnels to
some peers and still reached the controller. Such a link was reported after 23 s,
and the task could then move to another such machine. The longest latencies, warm-up included, were 34, 70 and 60 s. The first
peak in the plot began before any process was killed. The present [handling of broken links](../docs/internals/controller.md) is checked
by the two sections above, and **has not been run on more than 240 real servers**.
