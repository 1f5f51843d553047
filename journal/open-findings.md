# Open findings that have no test yet

Independent model testers and the authors of the fixes reported these. Each needs a reproduction in a test, and then a file of its own.

| Finding | Evidence |
|---|---|
| Since 5b5adc86, records from before a backward clock step may expire early by that step after a restart of all nodes with correct clocks (`ClockSteps`) | By reading |
| Since 5b5adc86, the age that fast clocks added may stay if the leader fails before it has committed the outage (`ClockAuthority`) | By reading |
| `read --since T` may omit records if T precedes the first stored clock reading and the clocks are behind T (`ClockSteps`) | By reading |
| `kafka-source --skip-deleted` counts back as if offsets had no gap, so it may repeat records after a compaction or an accepted truncation (`PartitionForwarder`) | By reading |
| Since 514639b4, `JobClassLoader` holds its `LoadedJob`. If the job has a thread of its own, a leak that a lambda captures may survive an eviction and end the node | By reading |
| An open transaction may make the scan of `--skip-unverified` time out repeatedly, which blocks all partitions (`KafkaSourceCommand`) | By reading |
| `--until-end` may fail on a replica's unresolvable host name, and may use a former leader's end offset with two replicas (`KafkaOptions`) | By reading |
| Beside a former volume, restored servers that start with slow clocks may keep waiting after the clocks are corrected (`StartupCheck`) | By reading |
| `JobCodeCache` may reuse classes whose initializer failed. A damaged confirmed manifest may make a cancelled one visible (`BackupRepository`) | By reading |
| A full restart with many tasks took 23 to over 35 s on an overloaded machine, and 13 to 16 s on a less busy one | One series each; not explained beyond the load |
| At a load average of about 140 on 32 cores, five slow tests missed their time limits on 28aa066e. Starved nodes were evacuated, and isolated ones were declared down only 11.5 s after the election | One run. 9e445eaf ends the evacuation during a takeover |
| With no free byte on any server, `job backup` fails after 180 s without naming the disks | One run |
| A failover bypassed a default hot standby, and took 19.7 s | One run |
| A task that was spilling keys moved twice without a fault. An event-time job with 300,000 spilled keys did not finish a `send` in 280 s | One run each, on busy cores |
| A spill file of 15 MB remained after all keys were cleared | One run |
| An upgrade that restructures a channel's record needs `--allow-regrouping`, although its keys are unchanged | Reproduced |
| After `--allow-regrouping`, an event-time timer that emits under an old key may suspend the next stage | By reading |
| An append that an overloaded journal drops during congestion can wait 15 s | By reading |
| `kafka-source` waits for a suspended partition after a truncation during an unverified replay | By reading |
| A job's JNI library may not load again after a heap recovery | By reading |
| A witness of a reverted disk that has also lost `journal/positions` may not warn | By reading |
