# The Kafka port

**Problem.** Gateways with a Kafka client needed brokers, which alone take about 1.5 cores at the peak load.

## Design

A stream is one producer id and topic partition. It is a producer of the HTTP relay's outbox, so failovers, splits and merges needed no new code. `RelayAdmission` is the part that both share.
Every node accepts every partition; the announced leader is only the node of the partition's relay. The module is loaded by its own class loader, and only with `kafka.enabled`.

| Question | Choice | Why |
|---|---|---|
| Producer ids | 63 random bits | A counter repeats in a cluster that restores a backup, and lets one token fence another's producer. A new id meets one of 100,000 with probability 10^-14 |
| A gap | First a retriable error; `OUT_OF_ORDER_SEQUENCE_NUMBER` only if the same batch comes next | Clients answer the latter by repeating their batches in a new epoch. Here an earlier batch may still be on its way through another node |
| A forgotten stream, or lost records that the client gave up | Continue at such a repeated batch, and refuse lower numbers | Accepting any first sequence, as Kafka does, would take an overtaken first batch for a repeat |
| Repeats | Checksums of the last five batches, without timestamps | kafkajs reuses sequence numbers for concurrent sends, and sets timestamps again |
| kafkajs | One leader for all partitions | Its source retries only brokers that have not answered, so it would drop a partition that moved to one that has |
| Decompression | Block functions and one buffer | The streams for Snappy and zstd allocate what the input declares |

## What the tests found

- **Stale metadata.** A response was computed at once but queued behind produce requests, so it arrived after a newer one from another node. librdkafka 2.0.2 then stayed with the dead leader for good, after some kills.
  It is now computed when it is due; 14 of 14 kills then passed. A node whose metadata lags could still cause this. Leader epochs would prevent it, but must never go back, also after a restore.
- **Idle timers** waited for ever for a client of a lost node that had no further record for that relay. They now wait for the client's own timeout.
- A forgotten stream whose second batch in flight starts exactly at the wrap looks like a new stream. Its first batch then gets an error. The simulation avoids that case.

## Measurements

**The target of 1.5 cores at 1.5 million events/s from 100 producers is not shown.** `gtflow bench --kafka --set kafka.enabled=true`, default Java clients, three servers. Every run that finished was exact.

| Run | Result |
|---|---|
| 100 producers, sharing 8 cores of an idle AMD EPYC with the servers, before the changes below | The clients took 4.7 to 5.4 cores and fell behind. With 12, 6 and 3 partitions: 737,000, 624,000 and 512,000 events/s, on 1.31, 1.18 and 1.16 cores. gtflow's own client held the load with 0.85 |
| The same with a linger of 25 ms in the port and coalesced polls; 12 and 6 partitions | 721,000 and 618,000 events/s: no gain, so neither was kept |
| 100 producers and the servers on 16 cores, three runs | The cold start left backlogs of 17 to 41 s. The highest rates seen were 1.3, 2.6 and 2.1 million events/s. Each run was cut off before it reported CPU or checked its output |
| 20 producers, 300,000 events/s, one node, 3 cores of a busy machine | 0.55 cores, of which the compiler 0.15. Nanoseconds per event: the job 564, the relay 253, the port 216, the main loop 103. Acknowledgments: p50 189 ms |
| One producer, the same cores | 238,000 events/s |

After the first two rows, copies of each record were removed from the port and the relay. After the fourth, which ran before the third and fifth, the relay's usual request lost its test of each record. Neither change was timed by itself.

## The cold start and the cost

All runs are on a shared Intel Xeon whose load was 30 to 60. The target remains **not shown**: no run held 1.5 million events/s.

| Run | Result |
|---|---|
| 100 producers on 10 cores, 5.6 of them idle before | 43 s behind after 75 s, and then ended. In the first 20 s the servers took 3 cores, 2 of them for the compilers. Afterwards they took 1 core for 0.9 million events/s, while the clients' process stood in collections for 35% of the time |
| The same with a young generation of 3 GiB for the clients; 3.5 cores idle | Exact, 207 million events. 1.06 million/s on 0.88 cores, with the clients on 5.2 and 2 minutes behind. Collections took 42%, so that size was not kept |
| 20 producers, 300,000 events/s, 3 cores | Held, on 0.74 cores including the compilers |

So the backlog starts with compilation, and stays because of the clients. Each keeps objects for every record in its 32 MiB, so a backlog makes their one shared heap slow. The servers' threads were mostly idle.
Full batches are the cheapest, so 0.83 µs for each event is a lower bound for a run that keeps up.

| Change | Own gain |
|---|---|
| A checkpoint at once when a connection has five requests with full batches (commit "Checkpoint at once for a Kafka client whose window is full") | **A wrong guess.** Three producers caught up at 227,000 instead of 220,000 events/s, and one sent 280,000 instead of 245,000, within the noise. Five full requests already reach the size that causes a checkpoint. Removed |
| A linger of 30 ms for each connection instead of 10 ms for all, which a full window ends | One pair of `perf` profiles of the last row, relative to the job's own tasks: the relay tasks fell from 0.61 to 0.45, the main loops from 0.95 to 0.81, and the port stayed at 0.57. The p99 of acknowledgments fell from 429 to 245 ms |

No function takes over a tenth of the relay task or an eighth of the port.

## What remains

1. Measure the target on idle cores, with the clients in several processes (`--processes`), or with a small `buffer.memory`.
2. Measure binary sources, whose key rule still decodes the whole record, and TLS.
3. Leader epochs, as above. The random simulation chooses leaders itself, and does not use the port's metadata.
4. One thread serves a node's port, and offsets are always -1.
