# Transport and message encoding

## Problem

The same protocol classes must run on sockets and in a seeded simulation. A message costs 50 to
400 µs of CPU and a byte about 0.5 ns, so the design has to save messages first. A worker must also
fit in 150 MiB, 400 times on one machine.

## Decisions

None of these alternatives was built and measured; each was decided by the reasoning given.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Delivery contract | Best effort; every protocol retries and is idempotent | A reliable layer cannot survive a restart of either end, so each protocol would need its own retries anyway |
| Buffers | Immutable heap slices | Reference-counted direct buffers save one copy (about 0.1 ns a byte), but a slice is shared by a replay buffer, a checkpoint and several sockets, and one missed count corrupts an invoice |
| Encoding | A positional form derived from Java records | Jackson or Protocol Buffers would add class loading to every worker, or a code generator to the build. Messages carry batches, so reflection is paid per batch |
| Disk interface | Blocking calls on a loop of their own | With an asynchronous interface every caller becomes a state machine. The simulator instead charges virtual time for a sync, and can cut the power inside one |
| Urgent messages | They overtake at a frame boundary, on the same socket | A second connection doubles 30,000 sockets in the 400-process graph |
| Authentication | Mutual challenge and response over the token | A token sent in clear goes to whichever local process takes a dead node's port |
| Task threads | One for each task | On a shared pool, user code that never returns takes other tasks with it |

`TCP_USER_TIMEOUT` is 10 s. Without it, retransmission back-off after a long partition could keep a
healed connection silent for longer than the 30 s in which progress is promised.

## What real machines showed

On 25 one-core virtual machines at 1.5 million events/s, with 25-wide stripes and a fixed 20 ms
interval for downstream tasks, each machine was 77 to 82% busy. The node process accounted for 38 to
43 points (tasks 6, main loop 11 to 15, journal 3 to 5, JIT 17 to 20); the rest was the machines'
packet handling. That led to checkpoint intervals that grow with the stripe width.
