# Review of tasks and chains

A model that had written none of it read `runtime.task`, `runtime.chain` and `runtime.checkpoint` (12,500 lines) before release 0.2.0.
It found no lost or wrong record. Nothing was timed: no change adds an allocation or a virtual call for each record.

## Bugs

Each test was seen to fail without its fix.

| Bug | Cause | Fix | Test |
|---|---|---|---|
| On a node with large state, a change that replaces all tasks had to process its receivers' backlog first. In the test, that is about 90 s of work | A task stored a backlog only below 3/4 of the state memory. That limit is older than the cache, which fills 7/8 | A backlog displaces cached keys, up to 3/4 of the memory for all backlogs and 15/16 in all | `ReconfigurationTest.repartitioningCarriesABacklogBesideStateThatFillsTheCache` |
| Each epoch whose operator factory threw leaked its store | A store registers with the node's `StateMemory` when it is created, and only a finished chain closed it. It kept the job's classes, and lowered every other store's allowance: after 15 resumes, an input's reserve had fallen from 8.4 to 6.0 MB | The store is closed | `BacklogReconfigurationTest.failedFactoryLeavesNoStoreRegistered` |
| A split could pause its keys until the parent's next epoch | The parent waits for a flush. If that commit has to wait, as with four in flight, and the task is suspended meanwhile, it never starts | The last checkpoint is then the final one, as for a parent that was suspended earlier | `TaskClosureTest.becomesFinalIfItIsSuspendedFirst` |
| Any flush could wait for a commit that never came, also that of a parent | While the commit waits, a checkpoint of a single section, such as a sink's retention, can take the only change | The flush then follows the last commit | `TaskClosureTest.becomesFinalIfASingleSectionStoresItsOnlyChange` |
| A service's error text reached the status whole, with control characters | The stall cause of `mapAsync` bypassed the escaping of `StageFailure` | It is escaped, and cut at 1,000 characters | `MapAsyncTest.reportsAServiceErrorOnOneBoundedLine` |

The two hangs were found by reading, and their tests delay the commit artificially. No simulation is known to have reached them.

**A wrong guess.** `DeadLetterGuard` is not re-entrant, and a keyed stage's dead letter flushes earlier stages. That seemed to duplicate the output of a stage with merged inputs between the two.
The test could not build the case, since the planner fuses no keyed stage behind a merge. A comment now states this premise.

## Structure

| Finding | Change |
|---|---|
| Six classes called back into `Task`, which had four nullable fields and 598 lines | They share a `TaskEpoch`. `TaskLifecycle` has the phase and the commits, and `TaskParts` the chain. No class of these packages is in a cycle |
| `OperatorChain`, `MarkTracker` and `InputSelector` ran upgrade checks, and `chain` held migration and administrators' edits | These are in `runtime.evolution` and `runtime.query`, which `chain` does not use |
| `OperatorChain` both wired the stages and ran their callbacks | `ChainWiring` |
| `MarkTracker` also filled broadcast tables | `BroadcastRows` |
| `StageRunner` kept an upgrade's pass over the keys in two nullable fields and a flag | `KeyUpdater`, with three states |
| Task-level state was entry names under a reserved key | `runtime.state.TaskMap`, from the review of the store |
| "History" named input interruptions, request checksums, former field names, a lateness check and time series | `InputInterruptions`, `RequestChecksums`, `FieldNames`, `LatenessCheck`, `StageSeries`. Stored names and the HTTP path are unchanged |
| `InputWatermark` was not the watermark of event time | `InputCutoff` |
| "Deferred" named records, batches, work and commits | Only records and commits |

A search for members that only their declaration names found none, and a search for repeated blocks only boilerplate.

One step broke `FormatDescriptionTest` for ten minutes: it describes every record that a class literal names, and a new record had a logger.

## Not fixed, in order

1. **Event-time jobs defer no record**, so with large state they wait for each batch's reads. Marks would have to stay behind the deferred records, as they do behind pending calls.
2. **A regrouping scans every key within the restore** (`Regroupings.recordRegrouping`), and so does an upgrade's conflict without a key, until it finds state. Both take time in proportion to the state, without yielding. This was not measured.
3. **Key order is still checked in three ways** (`KeyRouter`, `KeySenders`, `KeyOrigins`), and a violation still travels as a deliberately wrong route. A record envelope would replace that, but changes stored channel output.
4. **"Relay" keeps two meanings.** A relay is a server that forwards others' frames, and a relay task ingests HTTP and Kafka requests. The task's name is in stored sections, producer ids and the status, and the server's in metrics and about 50 files.
5. **"History"** means the lineage of a cluster's data, but also remains in `SchemaHistory`, which the client's API exposes, in `LoadHistory`, and in the recorded histories of tests. "Backlog" has three meanings: stored input, a producer's unsent records, and unmerged runs.
6. `Invocation` is shared mutable state, and `StageInput` has nullable fields. Both are on the path of each record, where that is cheapest.
7. `MarkTracker` has ten parameters, and also loads its stored entries. `ChainEnvironment` has defaults that only tests and isolated stages need.
