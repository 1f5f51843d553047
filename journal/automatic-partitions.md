# Choosing splits and merges by load

**Problem.** An added server got no work until an operator repartitioned, and equal ranges do not carry equal loads. [Reconfiguration](../docs/reconfiguration.md#automatic-partitions) has the rules.

**It is opt-in.** It becomes the default for new jobs once it has had a full independent history check on real processes. Two histories were exact, with about 35 automatic splits under faults.
They had no isolated key, split by size, added node, large state, or fault during an automatic merge.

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

## What remains, in order

1. The history check, and then the default.
2. Placement evens the counts of tasks, not their loads. From 3 to 4 nodes, six equal ranges leave the busiest node as busy as before, and the idle neighbors of an isolated key count as much as it does.
3. A node's capacity is measured only after 15 s of saturation, and a new leader forgets it. It should start from the container's CPU limit.
4. A migration should start from the present number of ranges.
5. A split that is proposed just as a repartitioning to the present count ends can leave that fixed job with unequal ranges. The step needs the job's version as a precondition.
6. The mode for single stages.
7. On idle machines: the latencies above, a load that swings, and the CPU time against the best fixed layout. A split by size has run only in the model.
8. The CPU utilization follows a container's limit, but not `taskset`.
