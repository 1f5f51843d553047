# Seeds and mutations for release 0.2.0

**Problem.** The whole mutation check had never run on this design, three mutations were undetected, and several features had no invariant.

## The mutation check

Four scripts ran one mutation after another. Most started Maven for each, and every search began at seed 0.
`.ci/check-mutations` builds once, compiles only the mutated class, runs one mutation on each core, and tries the recorded case first.
A case must also pass without the mutation, which now holds for tests too; that result is shared by all mutations.

A first version waited for all mutations after each batch of seeds. One slow batch of event-time seeds then left three of four cores idle for 7 minutes.

## Mutations that were undetected

| Mutation | Why | Change |
|---|---|---|
| `kafka_continues_unknown_stream_anywhere` | A stream's second batch seldom existed before the first was stored | A stream's first batch has two records, and its leader changes often until then |
| `chained_flush_omits_upstream` | A fused job acknowledges input only after its output, so no flush found a backlog upstream | A slow stage behind a channel, and a slowdown before half of the flushes |
| `chained_key_selector_is_ignored` | Every simulated sink stored hashes | Half of the chained runs have JSON that the producers parse. Two wrong guesses came first: a sink directly behind the source, and JSON that the source parses. Both have known keys |
| `receipt_covers_held_frames`, which the first whole run found | Since two relays share a cell's shards, its test killed a relay that did not hold the frame | The test runs for both relays |

## New checks

Queries have a model in event-time and chained jobs, and may get `task_not_processing` only if they overlap a stop. Workers leave as with `remove.on.stop`. The status's bottleneck is checked. Each has a mutation.
The Iceberg connector is not simulated: its library blocks on real files and threads.

## Failures

| Failure | Cause | Outcome |
|---|---|---|
| Seed 10000069 on 7718f49b: a reader group stopped | Its only member had started while all servers had empty volumes, and the simulation ignored its `unknown_job` | That member now exits and restarts. Any other failure to start is a violation. The first fix never ran, which seed 11010643 showed |
| A split seemed never to end, in a seed that the mutation check ran without a mutation | The simulation read the metadata of a paused former controller | It takes the leader of the latest term |
| Seeds 11000396 and 11000662 on 83dd072c: `concurrent_change` directly after a restore | The backup was cut between two steps of a repartitioning, which the restored job continued | The refusal is right, so the simulation now requires that repartitioning to end first. Making the cut wait instead never finished, because a backup holds range changes |
| Seed 11000987 on 83dd072c: disks grew in an idle period | The period began during the deployment, so the reader group that started later kept changing its members, which is input | Clients that start in an idle period are suspended too. The limit is unchanged |
| Seed 11001239 on 83dd072c: after a power loss, HTTP reported a gap in acknowledged records | **A bug**, although no record was lost. A split had rerouted a request, and one child got none of its records, so its position never passed them. The request's end was not yet durable, and the next relay task took that child's part for missing | A rerouted request is acknowledged only when its end is durable, at the cost of one checkpoint |
| Seed 11001321 on 83dd072c: a query got `task_not_processing` | **A bug** that the stricter check found. A task that refused an upgrade in place reported its suspension, which the rollback ends | Queries are retried until an upgrade has committed or failed. Only that seed showed it; it has no test of its own |
| `job resume` returned without the error of a record that fails again, in 2 of 8 seeds | It returned once the task had restored, which can precede the sender's resend | A resume of a running job checks again after 1 s. A first fix did so only for suspensions in the metadata, which lacks those for a class that does not load |
| `FatalJobCodeTest`: no status for 10 s | Only the handler of a collection's notification released the heap's reserve early, and it must allocate. With one core shared with six busy loops, 14 further full collections passed first, and 2 of 3 cases failed | Tasks make that check themselves after each collection. All 3 cases then passed under the same load, with 13 to 16 full collections each; with two busy loops they had needed 18 to 39. One run each |
| `OverloadTest` without fusion: a failover at a load average of 75 | Probably a collection. On three shared cores the test passed, but one of its 59 full collections took 2.4 s, and the failure timeout is 2 s. The failed run's logs are gone | No change: a node that pauses for that long is meant to lose its tasks. The slow tests need idle cores |

## Results

On 83dd072c, all 217 mutations were detected: 215 in one run of 801 s on 12 shared cores, and the two that had just been recorded in another.
Before that commit, about 700 new seeds on the day's commits had no wrong or lost record.

On 5201b545, 216 were detected. The fix of queries had masked `query_fails_during_import`, which now mutates that fix, and is detected by seed 1.

| Product code | First seeds | Passed | Failed |
|---|---|---|---|
| 83dd072c | 11000000, 11010000 | 2,836 | 8: five errors of the simulation, two fixed bugs, one open finding |
| 5201b545 | 12000000 | 2,001 | 3, all open |

Each batch reached every feature, and was ended with some seeds unfinished, so the goal of 5,000 on the final code was not reached. None had a lost or wrong record.
The table above has the failures that were explained, and [open findings](open-findings.md#from-the-seeds-of-release-020) the others.

## Where a seed's time goes

The profile of a batch is flat. The sum of a simulated disk's file sizes took 8%, and is now kept up to date. No other method took over 3%.
