# A simulation that can see faults in state

## Problem

The state store, the producer protocol and the message path were about to be replaced together. The random simulation ran one job with six keys for each producer and a state limit of 1 GiB.
With markers in ten classes, 60 seeds never spilled state, and never used event time, a dead letter, an idle timer or a migration. None of its 25 mutations was in `runtime/state` or `runtime/chain`.
[Generated jobs](generated-jobs.md) had models, but met only power losses.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the generated jobs run | In place of the fixed job, behind `JobSpec`, so that every fault and command applies to them | As a second job beside it: each run would cost both, and upgrades and backups would still need to know the job |
| The oracle for state | One `StateProgram` runs on the runtime's states and on plain collections, and mixes its reads into the output | Comparing stored state through the store's classes: the model would change with the store that it must judge. Redundant copies within the job, as in `Stamper`: they miss a key that loses all of them, and need a read at every write |
| Keys that are seldom used | A final audit record for each key reads all its state | Reading everything at each record: a store's blind writes would never meet state that is not in memory |
| When event-time output is checked | At each progress check, against a batch over all lines sent | At each read: a batch is linear in the whole input. An incremental model would be a second implementation of marks |
| Coverage | A Java agent counts calls of the methods that `Feature` names | Markers in production code, or metrics, which exist only for what operators need. A line coverage tool cannot say which features met in one run |
| Mutations | `javac` compiles the one class; a seed counts only if it passes without it | A Maven build for each, about 30 s. And any failing seed used to count, even one that failed anyway |

The buffers of a run with 3,000 keys are up to 256 times the smallest. With 2 KiB of retained output and a checkpoint every 200 ms, such input would miss the 30 s for lack of capacity.
Output behind an idle timer gets the documented 20 s for HTTP requests and 3 s for each window on top of that limit; acknowledgments do not.

## Results

A run of a generated job takes 2 s of one core at the median, and up to 35 s with 3,000 keys or 24 machines. With the spilling store, 116 such runs reached: spilled keys 9, a migration 23,
dead letters 64, idle timers 10, broadcast tables 37, a restored backup 43. Each of 15 mutations in state and chains was detected by one of the first 8 seeds.

| Found | Frequency |
|---|---|
| [Slow reads stopped all commits](bug-slow-reads-collapse.md) | 3 of 120 seeds |
| An upgrade's [check of keys](upgrade-key-check.md) took a random key for a changed one | 10 of 395 seeds, on the day it was written |
| [A status query deleted timers during a split or merge](bug-status-deletes-shared-timers.md) | 1 of 155 seeds with forced repartitionings, after the first half of the fix |
| The replay of a log's tail on a full node kept 523 flushes in memory, seven times the limit | 1 of about 200 seeds, by the new bound on each node's state |
| Pages that idle stores kept from their last reads stalled a small node for good | With a limit of 256 KiB and three such stores |
| Removing an ordered map's first entries read the same five pages again for each | 1 of about 200 seeds, as a stall |
| A reader failed to decode a block, in a seed that did not replay | 1 of 395. Probably [the compiler's bug](bug-compiled-decoder-returns-zeros.md), which depends on how warm the JVM is. A batch now prints where an exception began |

Two sizes were wrong for the store of runs. With 64-byte pages, the resident top indexes take 7 to 15% of the runs, so 3,000 keys exceeded any small limit; such runs now have 256-byte pages and at least 1.5 MiB.
And the bound on a node's state allows 2 MiB more for a log's tail, so it sees only gross excess. A restored job's producers wait for the backup's output, so they now get the idle timers' delay too.

## Upgrades from the previous release

The stored fixtures have one small job, so they say little about the conversion of large state. For one experiment, the simulation's sources were compiled against the jars of `9acb93c8`. They ran 120 generated and
event-time jobs under crashes, repartitionings and migrations, and saved the disks after a power loss (20 of them shortly after the start of a change) or a backup (40). The new code opened each under further faults, got all
input again, and passed the audit. That found [a renamed enum](bug-renamed-enum-suspends-jobs.md), and with the store of runs [a mixed import](bug-upgrade-during-import.md). On `96ed55a2`, with a threefold state limit for 3,000 keys, all 120 pass. The experiment is not in the repository, since both sides need the same frozen jobs; the next release has `simulation.jobs`, so its successor can keep such fixtures.

## Parallel tests

Each module ran its tests in one thread. Forks now scale with the cores: 0.7 each, or 0.2 where tests start real processes. Six long classes also run their seeds on several threads.

## What remains, in order

1. Thousands of seeds on the store of runs, also with `--faults REPARTITION`. It has had only some hundreds, and those found a bug about every 150.
2. Suspended tasks and added sinks in the random run. `GeneratedJobTest` and `EventTimeChangeTest` have them, with power losses only, and repeat some of its driver.
3. Readers of some partitions, and `read --since`, against the model.
4. That no idle timer fires early. The generated windows give the same output whenever they close.
5. The dead letters of the event-time job are not read, only the absence of their effects.
6. The status of an importing task still queries its store between the import's steps. It should report nothing before the restore has ended.
7. A time limit for each seed. One that spins occupies a thread of its batch without a report.
