# Choosing splits and merges by load

**Problem.** An added server got no work until an operator repartitioned, and equal ranges do not carry equal loads. [Scaling](../docs/guides/scaling.md) has the rules.

It began as an option, and is now the default for new jobs. [load-placement.md](load-placement.md) replaced the rule on a node's share below, and has the later measurements.

## Decisions

| Decision | Alternative | Why |
|---|---|---|
| The leader polls the nodes' status reports every 2 s, and stores nothing | Samples in the load reports; decisions in the metadata | A cluster without such a job pays nothing, and large clusters already relay those reports. A new leader only waits longer; it does forget the backoff |
| Load is the time that a task's thread works | Records or bytes a second | One thread is the limit that a split removes, whatever the job's code costs. But waiting for a core counts too, hence the rule on saturation |
| Hashes are sampled every 4 ms, and reported as 32 quantiles | The sample of hot keys, which takes one key in 32 batches | Slow job code has a few batches a second, and would need minutes for a median |
| A range is busy above 1.25 times a node's share, within 10% to 60% | A count that is a multiple of the nodes | A light job would be split for each added node, and each change leaves a log |
| Ranges are idle up to 5% together, a constant | Half of the split threshold | That threshold follows the other ranges' load, which could then merge and split a steady range in turn |
| A merge that is undone prolongs the next wait fourfold | Only a gap between the thresholds | The gap does nothing against a periodic load: a burst every 7 minutes costs 618 changes in 12 hours without the backoff, and at most 15 with it |
| The mode is a flag of the plan | A setting for each stage | It commits and reverts with a repartitioning. Stages with fixed counts beside automatic ones would need `Repartitioner` to skip groups |

`RangePolicyTest` runs the default limits against a model of keys, for up to 12 simulated hours.

**A wrong assumption.** A task's stored size counted each inherited run whole. Both children of a large range would have been as large as their parent until a compaction, and so been halved again and again.
`status` showed the same inflated sum. The size now counts a run by the share of its hashes.

## On real processes

One run each of `gtflow bench --config FILE --auto-partitions --rate 1200000 --gateways 2`, all with exact output. The servers and the load shared 4 cores of a 32-core machine with a load average of 50 to 80,
so the latencies are upper bounds, and the nodes' CPU figures were the whole machine's.

| Case | Result |
|---|---|
| 3 servers grow to 6, with a lower threshold of 20% | The three tasks worked 20% to 23% of the time. The last split came about 35 s after the servers' start, so the threshold is now 10% |
| The same with 10% | Three splits, about 13 s after the servers' start. At 30 s each server had one of the six tasks, whose records in the next 22 s were within 4% of even. Latency reached 5.0 s, while three cold JVMs started on those cores |
| Three of the six are drained | Two tasks on each server, and no split or merge. Latency reached 0.5 s |
| Two trucks have 30% of the events, and change every 30 s | Four splits in 3 minutes, the last after 135 s, and no merge. p99 was 2.5 s, which includes the end of the cold start's backlog; from 60 s to 155 s, latency reached 1.8 s |

In 24 seeds of `simulate --faults AUTO_PARTITIONS`, 12 reached an automatic split and 14 a merge. The event-time job has no slow stage, so it is never busy there.

## Making it the default

| Problem | Decision |
|---|---|
| Polling every node's status every 2 s would have become every cluster's cost | The leader polls that often only while the load reports show a task above 45% or a surplus, and otherwise every 30 s |
| `job repartition --partitions ledger=8` was refused for an automatic job | The plan lists its fixed stages |
| Readers numbered the ranges that they found. One that began after a split would have silently missed keys | They number the least ranges, which no merge crosses |
| A migration returned to the least count | New groups start with the present ranges, as if those had replaced empty equal ones. That state was already reachable, so no reader or sender changed |
| A split could follow a repartitioning that had just fixed the count | It names the job's version |
| Overlapping changes left a backup no cut in two minutes | The leader defers new splits for 3 s after each attempt, and after each refused upgrade or stop. It stores nothing, since senders repeat their proposals |

Half of the simulation's deploys are automatic. `PolicyInvariants` requires that unrequested changes leave fixed stages and least boundaries alone; both mutations were found within six seeds.
`RangePolicyTest` now runs the load balancer too, and has its loads from before the threshold was lowered again beside the lower ones. Its added node gets work after 6 s instead of 2, since saturated nodes no longer split until a surplus has lasted.

## What remains

A split by size has run only in the model. [load-placement.md](load-placement.md#what-remains-in-order) lists the rest.
