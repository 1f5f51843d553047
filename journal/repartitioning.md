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
