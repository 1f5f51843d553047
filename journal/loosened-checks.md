# Checks that were loosened after a failure

A survey of the history found nine checks that had been loosened or removed. A model that had written none of those changes
restored each as far as it could, to learn whether the looser form hid a bug.

| Check, and the commit that loosened it | Evidence | Verdict, and the check now |
|---|---|---|
| Idle growth: 60 windows instead of 6 (f7b203ec) | With 6, 500 seeds passed. With a slow disk before every idle period, 1 of 100 seeds grew for longer: the slow server was still moving shards to extents. Its files grew from 1.44 to 1.62 MB in 90 s, and then stayed at 1.55 MB for 280 s | No bug. Only files get 60 windows, and only while a disk is slow |
| Progress first awaited a removal (8bcbacd1) | a7272ced had already restored the 30 s for input and output. 250 seeds with membership changes and partitions passed | No bug. Only the command may take longer |
| A server with unreadable sectors was destroyed before `status` was asked (8bcbacd1) | `VolumeLimitTest` loses a record within the reported tolerance | **It hid a bug**: such sectors stayed unknown for a day. The scrub is now continuous, so the server stays, and `status` must be right after one scrub; 500 seeds passed. The time until that scrub is a known issue |
| A removal may be refused if half of the other servers were cut off (8bcbacd1) | Those 250 seeds also ran without this exemption | No bug found. It stays, since that removal would leave no running majority, and it must succeed afterwards |
| Only journals failed during a repartitioning, not whole disks (bd00c960) | With all disks full for 25 s, the command completed afterwards on 3 seeds, with exact output | No bug: a rollback was not the only right outcome. `reportsItsTrueOutcomeAfterAllDisksWereFull` restores the scenario |
| Any error was accepted from a node without a cluster id (03c54849) | Without it, 1 of 200 seeds got `unknown_job` from servers on empty volumes | **It hid a bug**: a gateway may drop its records after a 404. HTTP has since answered 503 there. Now only `unknown_job` is accepted, and only where HTTP answers 503 or the volumes are another cluster's; 150 seeds passed |
| A cursor after a restore was compared with two reads (2dc41a87) | 100 seeds passed with equality | No bug. The check repeats until both reads are equal |
| The pause scenario may watch another sink (bc9346d4) | The only ledger task cannot commit while it is paused, and the test allows no failover. All other tasks' lag is still checked | The test was wrong. Unchanged |
| Checkpoint counts had two bounds instead of a ratio (712b16d4) | The test has the ratio again, besides both bounds, and passes | No bug |
| A repair test waited 3 s instead of for the tolerance (9cb39e94) | Four intact shards with `k` = 2 tolerate two failures | No bug. `toleratesTwoFailuresAsSoonAsItReportsTheRepair` wipes two disks at that moment |
| A server no longer needs a majority of witnesses to start (bd00c960) | `acknowledgedRecordSurvivesARevertedDiskWhileItsWitnessIsDown` failed on 4cd81f18 | **The deleted tests guarded an open gap**, which that test shows. Their rule would not close it: there, the reverted and the lagging server are a majority |
| A client that reaches nobody moves nothing (62ff98cc) | No placement helps such a client. The old assertions continue in `nodeThatAClientCannotReachStaysEmptyForTenMinutes` | No bug |

The seeds began at 8200000, each batch with `--faults` for its subject. With all of these checks, 150 seeds with any faults passed.

One other of the 100 seeds with a forced slow disk failed: an idle period began during a server's removal, and required it to end within 30 s.
Output was complete after 0.6 s, and the removal, for which no time is promised, after 84 s. That check was left as it is, so a large run may meet this.

## A shard that exceeds the drawn memory budget

Seed 44 with `--jobs GENERATED` failed because a server without tasks exceeded a budget of 256 KiB. It held one shard of 423 KB: a merged task had stored 1.7 MB of inherited state in one entry, which the default of 2 MiB allows.
A journal must admit such a shard, or the log would never advance, and no real node has so small a budget. The check allows one shard more, but only one above half of the budget, and only while a journal has yet to write it.
A first version allowed it for the rest of the process's life after any such frame.

## Bookmarks during an idle period

Seed 15 on a19f5f0b failed the check that disks stop growing without input. The simulation's own client had kept storing a bookmark every 2 s, and those were the only regular checkpoints.
It now only reads bookmarks while the producers are stopped. The limit is unchanged.

## Two caveats of the guarantees

- **Partial effects of an unacknowledged record.** The caveat was stale. 5ab8abec removed it, and `PartialRecordTest` checks the opposite.
- **A receiver that has not learned of a new epoch accepts the old owner's committed messages.** That is true, and no message can tell a receiver of an epoch
  sooner than it arrives. No record differs, since the new owner has the same ones under the same numbers. The two answers that could be stale, a sink's end and
  a producer's position, have tests: `supersededOwnerDoesNotConfirmItsEnd` and `aRestartedProducerOpensAfterItsProbeReachedASupersededOwner`.

## The socket balancer's thresholds

`5954610c` lowered the busy threshold from 0.7 to 0.5 of a core, and with it the share at which `SocketLoopTest` expects no move, from 0.65 to 0.4. That hid no bug, but the test then accepted any threshold from 0.41 to 0.9,
and took its other limits from the class under test. It now has its own constants, and checks 0.49 against 0.51 of a core, 0.31 against 0.29 for the return, and one byte below the least traffic.

## A second reading of the later changes

A model that had written none of them read the four checks that d132c93f made strict again, and two that [had stayed looser](history-check-consumers.md#changed-tests).

| Check | Verdict, and the check now |
|---|---|
| `checkMemoryBudget`, `RangeReaderTest`, the repeated repartitioning of `Administrator` | Each allows only the case that its reason covers |
| `PartitionReaders` | The order was checked, but any `partitions_changed` was accepted, and ended that check. The simulated sinks store their keys' hashes, so that error is now a violation |
| `StateRewrite` accepted `overloaded` | It repeats the query until that succeeds |
| `RangePolicyTest` gave an added node 6 s instead of 2 s | The policy changed on purpose: a node must keep its headroom for 4 s, because [acting on one report split a saturated cluster](load-placement.md). The test now requires no change after 4 s, and an even load after 6 s |
