# Faults on separate machines, and a soak test

These runs precede the store of runs and the splits of ranges, and were not repeated. [Fault tests](../docs/internals/fault-tests.md) has the commands.

## Separate machines

Commit `e794258` ran on virtual machines whose network is a tunnel, for 510 s, one run each. Each cluster reflected every
event exactly, and a second read found no change. `InterfaceAudit` used the 5-machine cluster, three Kafka brokers and
PostgreSQL 15, and found 2,550,000 segments exact on each path. For each fault, the table gives the age that the oldest
unread record reached, in seconds, the fault's own duration included. It is sampled once a second.

| | 3 machines | 5, TLS | 9, TLS, unfused | HTTPS send |
|---|---|---|---|---|
| Cores of each machine | 1 | 2 | 1 | |
| `--rate` | 20,000 | 40,000 | 20,000 | |
| Events | 10,220,431 | 20,437,809 | 10,220,431 | |
| Power loss of one machine | 0.4 | 1.7 | 2.8 | 0.9 |
| Power loss of all, started again after 3 s | 12.9 | 13.7 | 19.8 | 13.8 |
| The same, with a pending `job repartition` | 15.6 | 15.7 | **29.6** | 13.4 |
| The same, with a pending `job upgrade` | 14.6 | 16.2 | 26.1 | 16.4 |
| A minority cut off; clients reach both sides | 2.4 | 3.7 | 4.6 | 10.9 |
| One-way partition of a minority | 2.4 | 2.7 | 4.6 | 9.9 |
| No majority for 10 s | 12.3 | 11.7 | 13.8 | 12.1 |
| One machine cut off from the clients only, for 30 s | 10.4 | 9.8 | 10.5 | 0.4 |
| One disk at 10 IOPS; on 9 machines, while tasks were moving to it | 0.4 | 0.5 | 5.6 | 0.3 |
| Clocks stepped by an hour; 3% packet loss with reordering | 0.4 | 0.5 | 0.6 | 0.7 |
| All disks full for 20 s; on 3 machines, output never stopped | 0.4 | 21.2 | 23.0 | 21.7 |
| A minority wiped | 0.5 | 0.7 | 2.8 | 5.4 |
| After repair, another minority cut off and wiped | 2.4 | 2.7 | 4.6 | 10.3 |

**One-core machines leave little margin to the 30 s promise.** In the worst case, output was current 27 s after the
processes started: 9 s until a controller was elected, 11 s to restore and repartition the job, and 7 s to catch up.
The slowest record took 30.1 s, of which 3 s were the outage, which the promise does not count.

| Further run | Result |
|---|---|
| The clusters of 3 and 5 machines were founded by `29bc2e3`, and lost power during a job's input | `e794258` continued that job, its producers, cursor files and all three connectors, with the output of an uninterrupted job |
| A cursor of another cluster; a connector's position with another table or topic | Each was refused |
| Three one-core machines with 100 ms round trips, unfused, lost power in the middle of two repartitionings and two upgrades | All four commands completed, and 3,022,231 events were exact. The slowest record took 25.2 s |
| Power loss of each Kafka broker, one of them silently | The reader of the Kafka topic was 15.9 to 22.1 s behind; a producer waited 12.6 to 13.9 s for Kafka alone |
| Power loss of PostgreSQL, and of the connectors' machine | At most 7.8 s and 11.2 s behind |
| The connectors paused, replaced and continued | At most 9.4 s behind; every replaced one exited with an error |
| On the earlier commit `ecef2ba`, 25 two-core machines with TLS: 12 cut off and wiped, and after repair 12 others | The age reached 2.9 and 3.3 s, and 5,041,700 events were exact |

These machines' power loss discards unsynced pages, but keeps `O_DIRECT` writes and tears no block. Only the
[simulation](../docs/internals/simulation.md) covers those cases.

## Soak test

On commit `e794258`, with a six-core virtual machine for the cluster and the load, all 67,980,506 records of 5,400,566,805 events
were exact through 53 kills and 66 pauses. The longest stall was 1.0 s after a kill, and 4.7 s during a pause.

| Median of quarter hour | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Heap after a full collection, MiB | 30 | 31 | 32 | 33 |
| Resident memory, MiB | 425 | 427 | 428 | 428 |
| Open files | 88 | 88 | 88 | 88 |
| Threads | 25 | 25 | 25 | 25 |
| Checkpoint journal, MiB | 165 | 135 | 137 | 137 |
| Stall after a kill, ms | 500 | 526 | 533 | 563 |

The sinks had no retention, so their logs and the journal's index of them grew throughout.
