# Producer protocol

**Problem.** Raw input is not stored, so a producer's acknowledgment is the receiving task's
checkpoint. A producer that crashes leaves every partition at a different point of its input. Its
successor must add nothing twice, must not skip different input silently, and must work after the
source was repartitioned. All of that may cost the cluster only a few nanoseconds per record.

Unless stated, figures are from 3 nodes on a shared 32-core machine under heavy other load, so only
figures from the same row or table compare.

## Positions

Format level 4 replaced this choice with the first option; see [producer-sequences.md](producer-sequences.md).

| Option | Verdict |
|---|---|
| One counter per producer, sent with each record | Not built. A checkpoint can fall inside a batch, so every record would need its number on the wire |
| A (count, CRC32C) pair per producer and partition | Chosen. Only the client knows the global order |

The checksum covers the length-prefixed bytes, so it does not depend on batch boundaries. Batches
carry both end positions and frames are already checksummed, so a task hashes only when a batch is
split. Validating the framing costs 4 to 7 ns per record. The price is that an overlap is verified
only at its end: until then nothing in it is acknowledged, and new records are held back.

Repartitioning moves no producer state. Retired tasks keep answering with their final positions,
and a record belongs to the oldest generation that has stored it, or else to the newest.

## Epochs

The first version took the highest epoch seen plus one. The cluster simulation failed 4 of 2,600
seeds with a new instance fenced by its predecessor, and we blamed a delayed claim for the same
epoch. That tie was possible, and probes now return rising numbers that exclude it. But three of the
seeds still failed: there the predecessor was paused before its first message and really did open
later. No protocol can tell it from a newer process, so the model was changed.

## Flow control

Credits would cost a round trip or idle reservations for each of 10,000 producers, so they were not
built. Producers send within an advisory window, and a task with a full queue refuses the batch.
After a second of silence a producer sends an empty probe, never the data, so a slow task gets no
retransmissions.

## Finding the owner

A client keeps a request waiting at two nodes. In simulation it reaches a paused owner's successor
within 100 ms of the reassignment. **Wrong guess:** that a stale node is a silent node. On real
machines split 4 against 5, a client that reached both sides waited 18 s, because both requests sat
at minority nodes that truthfully knew nothing newer. A node without a controller now refuses them.

## Linger

1.5 million lines/s from 10,000 producers that share 4 connections:

| Limit on the linger | Cluster ns/event | Rate reached | The same cluster with 8 producers |
|---|---|---|---|
| 100 ms | 2,710 | 0.55 M/s | 571 |
| 500 ms, from the task's count of senders | 1,138 | 0.75 M/s | not run |
| The same, with 4 generator threads instead of 1, and later runtime tuning | 544 | 1.5 M/s | 409 |

With 500 connections and the 100 ms limit the run did not finish in 200 s, and over 40% of the
cluster's CPU went to socket calls. 10,000 separate connections were not measured.

For fast producers, 50 ms instead of 25 ms cut the nodes' main loops from 124 to 105 ns per event.
Sends fall on a wall-clock grid 20 ms ahead of the checkpoints; with 10 ms the last batch missed its
checkpoint.

## Compression

Three alternating pairs of `send` over loopback, 12 million lines each, while the JIT was still
improving the cluster:

| | Cluster ns/event | `send` CPU seconds |
|---|---|---|
| None | 575, 511, 463 | 8.0, 8.6, 8.7 |
| zstd level 1 | 609, 545, 508 | 11.8, 12.2, 11.8 |

On loopback it costs the cluster about 40 ns and the client about 290 ns per event, so it is an
option for expensive links.

## Idle ids

Entries stayed for ever, at several hundred bytes in every partition, and the 100,001st id was refused: 100 days of daily ids from 1,000 gateways.

| Option | Verdict |
|---|---|
| Delete idle entries | No. A file that is sent again months later would be stored twice, silently |
| Keep an 8-byte hash, and refuse the id | No. A truck that returns after a long repair could not continue |
| Keep the hash with the position, in 20 bytes | Chosen: 7.3 MB per partition for each year of those ids |

Idle time is counted by the task's own timer and checkpointed, so a wrong wall clock expires nothing. Only anonymous ids are deleted, after 30
days without the probe that an open producer sends every 10 minutes.

## Suspended partitions

A claim must be durable, and a suspended task writes nothing, so no producer could open. Such a task now answers with its position, which cannot
change in that epoch, and the producer claims it when it runs again. If an earlier instance got there first, the producer compares what that stored
with its own batches.

## HTTP

The relay stores each request once more, which is the cost of clients that cannot partition. At first it forwarded through one ordinary
producer, whose resume token describes a prefix. One record for a suspended partition therefore withheld the answers to all later requests,
and then filled the buffer. Answering each request by its own partitions would not have freed that buffer, and one producer for each partition
would have made the handshakes quadratic. So the relay now partitions before its checkpoint, and keeps a queue for each partition. A repeat
needs no saved state: its body shows which queues it must wait for. It forces a
checkpoint at the source only for bodies of 256 KiB or more: a sequential uploader is bound by
latency, while many small requests would multiply the main job's checkpoints.
