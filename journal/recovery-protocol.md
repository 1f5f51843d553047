# Recovery protocol

## Problem

Exactly-once output must survive three failures that appear only in large graphs:

1. A task with 300 senders restarts, and all of them replay at once.
2. One of 300 merged senders pauses for 10 s.
3. A process that was replaced wakes up with a full send buffer.

With 400 processes, something is nearly always slow or restarting. A protocol in which one process can hold up or roll
back all others is therefore unavailable most of the time. User code is ordinary Java, so it cannot be assumed to be
deterministic, and a merge's arrival order never is.

## Options

These were compared by reasoning from their published mechanisms. Only the chosen one was built, so the table has no
measurements.

| Protocol | One sender pauses | One task dies | Needs determinism |
|---|---|---|---|
| Barriers that flow through the graph (Flink, Jet, RisingWave) | No checkpoint completes, so no sink commits | Everything connected by a shuffle rolls back | No |
| The same with unaligned barriers | Barriers pass queued data, but the paused task must still answer | The same | No |
| Logging nondeterministic choices between barriers (Clonos) | As with barriers | One task | No, but every source of nondeterminism must be intercepted |
| Logging input and executing it again (Ambrosia) | Only its own records wait | One task | Yes; one clock read silently changes an invoice |
| Broker transactions (Kafka Streams) | Its open transaction blocks readers of every partition that it wrote | One task | No |
| Independent checkpoints, output sent early | Only its own records wait | Rollback cascades to whoever saw the output | No |
| **Independent checkpoints, output sent after the checkpoint** (MillWheel's strong productions, batched as in Gazette) | Only its own records wait | One task | No |

## Decision

A task appends one atomic checkpoint holding its changed state, its input positions and its new output. When that is
durable it acknowledges the input and sends the output. A receiver thus only ever sees records that the sender's log
already holds, and the latest checkpoints of all tasks form a consistent snapshot without any coordination.

The price is one checkpoint interval and one quorum write of latency per task on a record's path, and every record that
crosses a checkpointing task's boundary is written to a log. Fusing stages that share a key removes most boundaries.

MillWheel remembers an identifier per record. Here a sender's output to one receiver is a single stream, so the receiver
keeps one epoch and one position per sender.

## Details, and the alternatives that were rejected

**Sequence numbers are byte offsets.** With record counts, credit (bytes) and positions (records) need a mapping, and
dropping the duplicate prefix of a frame means walking its records. With offsets both are subtractions.

**No handshake.** A handshake per link would cost 60,000 messages in a 300 by 100 shuffle before the first record, and
put a round trip into every failover. Instead each link has a reserved credit that both ends compute from the plan. A
sender that learns of a new receiver epoch sends up to that credit from its oldest unacknowledged byte, and the reply
tells it the real position. A link with nothing unacknowledged sends nothing, even across a failover.

**Grants follow reported backlog only.** Standing grants would save a round trip per burst, but idle senders would hold
the budget and revocation would be the normal case. As it is, only a paused or dead sender leaves a grant unused. It is
revoked after 250 ms if others wait.

**A timeout sends a probe, not the data.** Over TCP a frame is lost only with its connection, so a missing
acknowledgment nearly always means a slow receiver, and resending would add load exactly then.

**Rolling snapshots.** A snapshot as of one instant needs copy-on-write or a pause. Instead, during a pass, each
checkpoint also carries the next slice of the full state, and the log is trimmed to the start of the last complete pass.
Unacknowledged output is rewritten in the pass. Waiting for it to be acknowledged would save those bytes, but then a
stalled receiver would stop the sender's trimming, and one task would wait for another.

**A suspended task commits nothing more.** Undoing one failed invocation would put a cost on every record. The task
instead keeps its dirty memory out of the log, and its next epoch restores the last checkpoint.

**Fencing does not rely on the receivers.** A woken process can only send output that was durable before its log was
sealed, which its successor sends too, with the same offsets. Receivers reject the old epoch anyway, because that tells
the process to stop, and because at-least-once links restart their offsets in each epoch.
