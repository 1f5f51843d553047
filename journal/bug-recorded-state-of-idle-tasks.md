# Retired and stopped tasks blocked failovers

**Found by** an independent model tester of reconfiguration.

**Symptom.** After two repartitionings, one killed server stopped the job for good: `status` counted 203 of 196 MiB on nodes that held 61.
A stopped job blocked another job's failover in the same way.

**Cause.** Only a running task reports its state size, and the controller kept the last one until the group was deleted. Neither a retired
nor a stopped task loads keyed state.

**Fix.** The leader sets the size of every retired task to 0 in each step, which also repairs sizes that are already recorded. Letting those tasks
report 0 would not do: one that has no owner cannot report. A stopped job keeps its sizes, but placement and `status` do not count them.
Since it no longer reserves memory, `job resume` is refused if it would bring a node to over one and a half times its limit.

**Test.** `RecordedStateSizeTest`.
