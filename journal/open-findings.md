# Open findings that have no test yet

Independent model testers and the authors of the fixes reported these. Each needs a reproduction in a test, and then a file of its own.

| Finding | Evidence |
|---|---|
| A full restart with many tasks took 23 to over 35 s on an overloaded machine, and 13 to 16 s on a less busy one | One series each; not explained beyond the load |
| At a load average of about 140 on 32 cores, five slow tests missed their time limits on 28aa066e. Starved nodes were evacuated, and isolated ones were declared down only 11.5 s after the election | One run. 9e445eaf ends the evacuation during a takeover |
| With no free byte on any server, `job backup` fails only after 180 s | Reproduced; the error names the unwritable store |
| With more owners than `StatusCollector` asks directly, an operation that only polls statuses may not notice a broken link | By reading |
| An upgrade that adds an event-time producer for a final time exits with 1, although other incompatible upgrades exit with 3 | Reproduced; the job continues unchanged |
| `ClusterLayout.withFreePorts` checks ports about 1 s before a node binds them, so parallel tests may choose the same | By reading |
| A leak in a static field ends a node, because stopping its job frees nothing. The retaining reference is unknown | 5 of 16 runs on busy cores |
| An isolated server gives a new client stale routes, with the endpoints and schemas from before an upgrade (`RouteService`) | By reading |
| `producers` waits while every write fails on all disks, since its confirmation of ownership writes marks | Reproduced twice |
| `kafka-sink` reports a false loss after a topic's `cleanup.policy` changes from compact to delete | Reproduced |
| `state set` refuses a map key above 50,000 characters. A paused bootstrap broker delays `--until-end` by 64 to 138 s | Reproduced |
| An upgrade that an earlier client sends to an earlier server in a mixed cluster has that release's migration bugs | By reading |
| Without a quorum, each abandoned read or repeated body retains a few futures (`OwnershipConfirmer`) | Seen in a heap histogram |
| A follower that waits at a superseded owner may get one checkpoint's trimmed records, if its acknowledgments were delayed beyond the takeover and the trim (`SinkReadService`) | By reading |
| Restarting a majority while the minority was unreachable took 29.3 s, of which 13 s were the wait for witnesses | The slowest of nine histories |
| An HTTP producer waited 43 s, once with paused nodes and once with syncs of 1.5 s | One run each, on busy cores |
| An event-time job with 300,000 spilled keys did not finish a `send` in 280 s | One run on busy cores. Later runs with up to 1.2 million keys took 9 to 71 s |
| The JNI library of a job with its own thread may not load again after a heap recovery | By reading. Without a thread, it loaded in two runs |
