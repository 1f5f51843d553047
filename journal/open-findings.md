# Open findings that have no test yet

Independent model testers and the authors of the fixes reported these. Each needs a reproduction in a test, and then a file of its own.

| Finding | Evidence |
|---|---|
| A full restart with many tasks took 23 to over 35 s on an overloaded machine, and 13 to 16 s on a less busy one | One series each; not explained beyond the load |
| At a load average of about 140 on 32 cores, five slow tests missed their time limits on 28aa066e. Starved nodes were evacuated, and isolated ones were declared down only 11.5 s after the election | One run. 9e445eaf ends the evacuation during a takeover |
| A leak of 128 KiB buffers sometimes consumes the heap's reserve despite the inserted check, and ends a node | 2 of 12 runs on busy cores; cause unknown |
| A paused bootstrap broker delays `--until-end` by minutes if the bootstrap addresses differ from the advertised ones | By reading |
| An unclean election that loses only a commit marker, followed by an abort, may hide that transaction's records from `kafka-sink`'s check | By reading |
| An upgrade that an earlier client sends to an earlier server in a mixed cluster has that release's migration bugs | By reading |
| Without a quorum, each abandoned `flush`, `state` or backup request retains a few futures (`OwnershipConfirmer`) | By reading |
| Restarting a majority while the minority was unreachable took 29.3 s, of which 13 s were the wait for witnesses | The slowest of nine histories |
| An HTTP producer waited 43 s, once with paused nodes and once with syncs of 1.5 s | One run each, on busy cores |
| During job changes and backups, acknowledgments waited 133 s with cut links, 57 s with full disks, and 38 s while certificates were replaced | One series each, with up to six clusters on four cores |
| An event-time job with 300,000 spilled keys did not finish a `send` in 280 s | One run on busy cores. Later runs with up to 1.2 million keys took 9 to 71 s |

## Since the store on runs

| Finding | Evidence |
|---|---|
| A migration that copies may fill a heap of 128 MiB, and is then rolled back | One run on real processes; the output was exact. Large state now migrates in place, which passed on that heap |
| Waits of 35 to 94 s on saturated cores, during migrations and repartitionings, or for HTTP behind a Java producer's backlog | Five runs on earlier commits; the longest on 2ac64cb5 was 29 s |
| After a restart, tasks log the error "the log of jar … is not open", and recover | Real processes. Three restarts of all nodes, two of them after an upgrade, did not repeat it. By reading, only a request for another deployment could end the retries of a fetch; that is fixed, without a test |
| `BackupTest` once halted a simulated server, whose HTTP client was told that its job had been deployed again | Commit a1751420; by reading, a race in the test |
| No test covers the status of a slow read, the rollback of an import on full disks, the warning "could not hold", the flag `--skip-unverified`, or a paused relay with cells | An independent reading of the changed tests |

## Since splits and merges

Seeds are for `simulation/simulate SEED` on commit c40b76b4, where 698 of 700 seeds from 9100000 on passed, and reached every feature.

| Finding | Evidence |
|---|---|
| No test fails if a failover ignores the relays that its own commit chooses | Its author's mutation |

## Since chained jobs, groups and the Kafka port

| Finding | Evidence |
|---|---|
| No run of 100 Kafka producers has held the peak load | [Their process limited each](kafka-port.md#the-cold-start-and-the-cost) |

## From the seeds of release 0.2.0

None has a lost or wrong record. [The results](release-simulation.md#results) name the other failures.

| Finding | Evidence |
|---|---|
| In a restored cluster of 4 servers and 12 workers, a chained job's output missed the limit of 30 s after a power loss and a destroyed machine. The election took 12 s, mostly the wait for witnesses, and the failover 4 s; the rest is unexplained | Seed 11010267 on 83dd072c, with the simulation's later wait for a restored repartitioning |
| An upgrade is unfinished after 60 s. In the traced seed it never began, while ranges changed without a break; unlike a backup, an upgrade does not hold them. That cause is not confirmed | Seeds 12000264 and, not traced, 12000546 on 5201b545 |
| The heap of a server with a hung disk grows by about 2.4 KB/s without input, under chained jobs with a retention of 1 ms | Seed 12000730 on 5201b545 |
