# Checking keys and windows in an upgrade

## Problem

A model tester upgraded a job to a parser with `toUpperCase()`. The command exited with 0, and all 1,000 totals started again. The
[earlier check](bug-changed-key-selector.md) sampled the input of keyed stages, so only the selector ran on its samples. It also converted them with
placeholders when a record type changed, which gave both false refusals and misses, and it [classified every new key](bug-selector-changes-few-keys.md) on the record path.
A second upgrade resized open `Windows.ofTumbling` windows from 60 to 40 minutes, and gave one of 80: only event-time windows were checked.

## Design

| Part | Choice |
|---|---|
| Samples | A reservoir of raw records for each source and task, in a checkpoint section of its own. A source's schema cannot change, so nothing is converted. The next sampled index is drawn in advance: a batch costs one comparison, and a million records change the section under 1,500 times |
| Comparison | The node that serves the command loads both jars, and runs the samples through every stage that feeds a key. The job has not paused yet |
| Decision | The comparison yields `StateConflict`s. The new tasks refuse the upgrade only if such a stage has state, which only they know. A conflict costs a scan up to the first key with state; an upgrade without one reads no state |
| Rare keys | With both versions at hand, invented input is a valid test. Sampled keys are respelled, and replaced by the string constants and parameter values that differ. That finds a `strip()` or an alias which affects one key in 3,000 |
| Windows | `Stage.windows` holds the definition. The old graph comes from the deployed jar, so jobs of format level 3 are checked too |

A key has changed for a record if one key disappears and another becomes more frequent. A changed filter does only one of those.
The first version reported the simulation's job, which draws accounts at random, as changed. After a difference, the old version is now compared with itself, and random keys count as undecided.

## Stages that no sample reaches

The fleet job's ledger gets a charge only after a plan and several events of one truck, which a uniform sample never has.

| Option | Assessment |
|---|---|
| Always require `--keys-unchanged` | Every upgrade of the main job would need it, even of `windowMs`, so users would add it to their scripts |
| Sample whole histories of a few source keys | It must find the key of every record, which is the cost that was to be removed |
| Load the real state of the sampled keys | The charge's customer then comes from the state, so a changed plan parser passes |
| Sample the ledger's input too, and run the selector | The earlier check. It assumes that the join and the window are unchanged |
| **Pass if the path is the same** | Chosen. The stateful stages got equal records from the samples, the classes on the path have equal code, and only numbers and lists of event-time producers differ among the parameters. An edit of the fleet's parsers or ledger passes; one of `SegmentWindow`, `PlanJoin` or `FleetJob` needs the statement |

A stage behind a keyed stage with the same key needs no decision, since the runtime refuses a record whose key changes there. It inherits that stage's findings, though.

Upgrading the examples on three real servers showed three mistakes of the first version, which its tests had missed:

- The fleet's key is selected by `commitArrivalOrder`, which has no state, so no finding applied to the ledger behind it.
- A broadcast join failed to start outside a task. The trace takes every exception for one of job code, so the stages behind it only looked unreached.
- The invoicing job emits a leg for the second position of a truck, which 64 records of each task rarely have. Tasks now keep 256, in the same 32 KiB.

## The examples

One run on three servers on one machine, without the statement. Each command took 1.0 to 3.3 s.

| Job | Passes | Refused, with the change | Needs `--keys-unchanged` |
|---|---|---|---|
| Word count | Another sum | No lower case | A new jar before the first record after revision 9acb93c8 |
| Clickstream, 20,000 users | The bots' threshold; an edit of the job's class | Another session gap | |
| Invoicing, 120 trucks | A further gateway; another rounding | Upper-case customers in a keyed operator | |
| Invoicing, 40,000 trucks | A further gateway | | Both edits, since no truck had two samples |
| Fleet | The same jar; `windowMs`; an edit of `Ledger` or `TelemetryParser` | | An edit of `SegmentWindow` or `FleetJob` |

## What remains

1. Compare methods instead of classes, so that an edit elsewhere in the job's class needs no statement.
2. Draw upgrades that do change keys in the random simulation, with a mutation check. So far it only checks that unchanged keys are never reported as changed.

## Costs and limits

- Operators run again outside their task. Without that, the examples' parsers, which are `process` stages, could not be checked. They get only real records, and none with `--keys-unchanged`.
- Comparing definitions refuses UTC to Europe/London in January, which the comparison of open windows accepted.
- An upgrade with `--allow-mixed-versions` whose new selector repairs waiting records now needs `--keys-unchanged` as well.
- A change that affects only unsampled records inside a `process` stage still passes. Only a refusal of every changed jar would end that.
- Old code that never returns for a sample delays the command by the 60 s of a build's timeout, and keeps a thread.
- The samples of retired tasks stay with them. When retired tasks are removed, their successors must inherit the section.

**Tests.** `GroupingUpgradeTest`, `JarComparisonTest`, `SourceSampleTest`, `EventTimeUpgradeTest`.
