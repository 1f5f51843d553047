# The controller's thresholds in version 0.2.0

[The controller](../docs/internals/controller.md) explains these rules. This is their full list, with the exceptions that single incidents added.

## Failure detection

The leader hears every server through Raft's relays, and each server hears its machine's workers. A node that is silent for 60% of
`failure.timeout.ms`, or refuses connections, is **suspected**. Three to six **observers** then probe it for the rest of the timeout. In a large
cluster these are its neighbors in the relay grid, which the leader reaches without a new connection. If it answers nobody, it is declared down, and one commit
records all such nodes and their tasks' new owners; among 16 suspects or more, the first verdict waits up to 0.5 s, while others keep arriving. A wrong decision costs time, never correctness.

The timeout is the same at every cluster size. It is longer in four cases:

| Case | Timeout |
|---|---|
| The cluster is **overloaded**: the median node's pauses or commits take over an eighth of the timeout | Eight times that delay, up to four timeouts. Slow commits raise it by at most a second each second, since a failure also causes them. It falls a third as fast |
| The node answered just after it was declared down, or more than an eighth of the nodes did | Twice as long, while the penalty lasts |
| A worker, while over a third of its machine's other workers report pauses | Four times as long |
| The connection to the node is congested, but still delivers bytes | Probes last up to 11 times as long |

While an observer or the leader reports pauses, the observer's result may arrive up to four timeouts late.

After a restart of the whole cluster, nobody is declared down until 3 s after the last node returned, or for 15 s at most.
Tasks on workers that kept running [get new epochs](../docs/internals/identity.md#incarnations-and-start-tokens), because the servers may have been restored.

## Health

A node that answers probes can still show a **symptom**. Each report of one counts for 5 s. A symptom that lasts is **confirmed**, and the node's tasks move.
`Symptom` and `Tuning` hold the constants.

| Symptom | Confirmed after, by default | Ends when |
|---|---|---|
| It fails its [self-check](../docs/internals/storage.md#tolerance), or does not finish starting | 1.4 s | It passes the check |
| It is the end of a broken link that has no HTTP clients, or else more broken links | 2 s on one link; 8 s with 64 nodes or more | The reports end |
| Its tasks cannot commit | 4 s; 8 s with 64 nodes or more | The reports end |
| A client cannot reach it, or loses its large packets to it | The same, and two reports. Also until the reporting clients together have waited as long as a move would stall all of the node's clients (1 s, plus a second for each 100 MiB of its runs), at most 20 s. None counts in the first 3 s after the node's return or an election | The reports end. A quarantine of 10 minutes follows. Both affect only that client's jobs |
| It is **slow**: its pauses, commits or producers' lag exceed twice the median by 200 ms. A pause must also exceed the median commit by as much, since an overload delays the relays first | 1.4 s, plus the time to restore its state. Without pauses, also a second for each 100 MiB of its runs, up to 15 s | Its pauses do not recur, and it passes a bandwidth test at 1.5 times the mean input rate. Tests back off from 5 s to a minute |
| It is **saturated**: its CPU is 75% busy and its tasks are late, while the median has 15% less | 15 s. Its **capacity** falls to its load per busy core, relative to the median | It is measured again once a quarter less busy than the median for 15 s, while that is 20% busy |

A node that has started a task is not slow for 10 s. After a takeover it is neither slow nor stalled for that time, and for 10 s more, up to a minute, for each earlier owner that lost the task before it had restored it.

The lag of a **heavy** task, which is busy most of the time or has twice the median input, is no evidence that its node is slow. Nor is lag in the first 10 s after a move, or after a majority of the servers was silent or the cluster was overloaded (up to 20 s if that lasted so long).
A slow node also gives up the leadership, and new segments avoid it. `status` names it and the resource.
A leader that is blamed for a broken link gives up the leadership when a job is upgraded or repartitioned.

Each failure and each confirmed symptom gives the node a **penalty** of one minute, which runs down with the clock. An incident during the
penalty adds a **quarantine**: a quarter of the remaining penalty after a failure, and 16 times it after a symptom, up to 10 minutes.

A dead node's tasks always move. For live nodes, four rules prevent harm from a common cause:

1. A symptom that most responsive task owners have is never confirmed. While most nodes report pauses, only a failed self-check is. An overload prolongs each confirmation as much as the failure timeout, and a task must then stall without a break, and for 10 s longer.
2. No node is confirmed as slow while tasks that have moved to others are still late (more than one for each 16 nodes), and only one while the median machine is saturated.
3. A token bucket allows 4 confirmations in 10 s, plus one for each 16 nodes.
4. Quarantines are ignored while more than one node, and more than an eighth of all, have one. Those for clients hold unless a majority has one.

When a task fails, an exception from job code suspends it. An I/O error, a class that does not load or a failed restore moves it instead, and
suspends it only if it fails again on another node that passes its self-check.

A task that job code has suspended stays suspended on later owners, until `job resume` or an upgrade. It runs no job code there.
A call that fills the heap suspends its task also if the collections have moved it meanwhile.

When a node's heap is full, it clears all soft references, unless a JVM option acts on each `OutOfMemoryError`. If that frees too little, its tasks wait while it stops one job after another, until it has found the one that held most. If the heap is still full after the first stop, it waits up to 2 s for the JIT compiler to release that job's classes. All restart in new epochs, with their classes loaded again.
Whenever a job is found again within 10 minutes, half of its running tasks on that node are suspended, until the node has fewer tasks, or until `job resume`.

A node that crashes, that job code exits, or whose heap stays full, first reports the suspected tasks. One that crashed, exited or filled the heap in a single call is suspended at once. Otherwise the job that allocated most is suspected,
and its tasks on a node are suspended when one of them loses its second owner within 10 minutes.

Slow nodes, capacities, state sizes, suspensions and task failures are in the metadata. A new leader learns the rest again.

## Placement

A task that must move goes to the node that is best by these criteria, in this order:

1. Its state fits in the node's memory. A task that fits nowhere waits, and `status` lowers the tolerance beforehand. Retired tasks and stopped jobs need no memory.
2. The node's condition: healthy, quarantined, suspected or with a symptom, with a confirmed symptom, draining. A symptom of most responsive owners does not count.
   A node with **recurring pauses** ranks as quarantined: its pauses of over 200 ms in the last minute exceed twice the median count by four. Nodes count them, so a new leader knows them too.
   A node that has **twice an even share** of the stage's tasks, or of all tasks, ranks as suspected; any majority can take all tasks within that bound. One on which the task has just failed follows those.
3. Affinity: in a failover, a node that runs the same stage or job, whose code is compiled.
   That holds within the same bound, and not for a task with three times the mean load.
4. The lowest [load](../docs/guides/scaling.md#moves) with it. For a light task, the fewest tasks of its stage, and then of all, relative to capacity. Ties go to workers first and to the leader last.

Rebalancing evens those counts unless that unbalances the loads, by moves to healthy nodes that have run for 3 s. It never takes a node's only task, a suspended or blocked one, or one of a light pair unless the target has none. With 64 servers or more, a node that is under half loaded keeps four. It makes one move a second, plus one for each 16 nodes, but at most 8 with 64 servers or more.
It waits after a failover, and while any task cannot commit, but makes at least one step a minute.

Before a drain or a rebalancing moves a task, the target probes the owners of the job's other stages and the servers of the task's logs, and then copies the state while
the task keeps running. Each step gets at most 20 s, and the move follows the task's next checkpoint. A failover waits for neither.
With 64 servers or more, the owner's clients also connect to the target beforehand.
With 64 servers or more, each node with tasks keeps its links open to those owners, to its stripe group and to the next group, which supplies spare members.
It probes up to eight idle ones a second, so a failover needs no new connection, and broken links are found before they are needed.
