# Changing partition counts

Tasks checkpoint independently, so there is no global snapshot to redistribute: output in flight is addressed to old
partitions, and producers' positions and readers' cursors are per partition. A change must stay exact and in key order
even if nodes fail midway.

| Option | Assessment |
|---|---|
| Many fixed logical partitions, several per task | Not built. Every producer and channel would keep positions for all of them, a permanent cost for a rare operation |
| Move key ranges while the job runs | Not built. It needs a handover protocol for each channel type |
| **Quiesce, import into new task groups, switch** | No code on the data path. The job pauses for three restores |

1. `QUIESCING`: all tasks restart with closed sources and stopped timers, and are flushed in topological order.
2. `IMPORTING`: the old tasks become read-only. Each new task replays the checkpoint logs of the old partitions that
   overlap its hash range, keeps its own keys, and writes one snapshot.
3. One commit switches the plan. Until then clients see only the old plan, so any failure of job code or a flush that
   takes over 20 s rolls back. Old sources and sinks stay as read-only tasks, which keeps tokens and cursors valid.

Exporting from the old tasks' memory would have sent fewer bytes, but a position in a hash table means nothing after a
failover, while a log index does. Reading logs also needed only a key filter in the existing restore code.

Three mistakes in the first design:

- A flush could be answered by a task's previous epoch, whose sources were still open. It now names a minimum epoch.
- Acknowledgments are not checkpointed, so a task that restarted after its flush could resend at-least-once output. The
  commit that ends `QUIESCING` now fails if any epoch has changed, and the flush is repeated.
- A client that had seen the switch could reach a task still in its importing epoch, and got the permanent error "no such
  source". The first 100 simulated seeds showed this at once. Importing tasks now answer "unavailable".

With the fleet job at 500,000 events/s on 3 nodes, changes from 3 to 8 to 2 partitions and of the ledger to 5 left all
1,124,170 output records exact. The worst latencies were 5.7, 3.0 and 2.6 s, on a 32-core machine whose load average
from other work was about 170.

Costs that remain: every chain is copied even if only one changes, and a retired task's log keeps its last keyed state
until the job is deleted. A job is therefore limited to 32 changes.

## One protocol with upgrades

An upgrade restarted all tasks at once, so records in a channel were produced by one version and consumed by the other: a fee that moved
across a shuffle was paid twice or never. A repartitioning under a backlog rolled back four times of four. Both now use the three steps above, changed as follows.

- `QUIESCING` restarts no task. Tasks follow the job's state, and merely stop taking source input. That saves one of three restores.
- The drain checkpoints the acknowledgments of at-least-once channels. Otherwise the restart replays old output into new code.
- An upgrade's tasks restore with the new code but commit nothing until the switch, so it can be aborted, and needs one restore.
- A suspended task is restarted once. If a source record suspended it, it now drains, and the fix needs no flag.
- The timeout counts from the last fall in the number of waiting records, or from the start in the metadata. A first version gave
  a new leader 10 s more; a test with full disks showed that leader changes then extend it without end.
- A drained task stops working, but a restarted sender may emit more. Each round of the drain therefore resumes the tasks downstream of the one that it waits for.

| Moving a backlog | Assessment |
|---|---|
| New receivers read all old senders' logs | Not built. 300 by 100 transfers, each including the sender's keyed state |
| New senders inherit the old output | Not built. Behind an unkeyed stage, a key's old and new records would come from different senders |
| **Old receivers acknowledge the records into a checkpoint section** | Chosen. The link protocol removes duplicates, the section is imported like keyed state, and an abort needs no undo. It is limited by the receiver's memory |

The same section routes waiting records by a new key selector. Retired tasks now write one snapshot without their keyed state, and
retired plans keep only their sources and sinks.

## Aborting while the jar is checked

The metadata has no record of an upgrade whose jar is still being checked. The first fix let every abort change the definition's checksum, which cancelled
such upgrades, but the abort could not know that, and reported a failure. 45 of 20,400 simulation seeds caught a refused abort that had cancelled a change.
A check that takes over a second now stages the jar's group, as an upload does, and a refused abort writes nothing.
