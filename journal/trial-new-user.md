# Trials as a new user

**A language model made these trials**, in the role of a team that runs Kafka with Flink. It had written none of the features. It used the manual, the commands' help, the job template,
and the API's signatures from `javap`, since its quick build had no Javadoc. It read product source only for the fixes below, after the first three runs.
The jobs, senders and checkers were its own, and are not in the repository. Three nodes and all clients shared three cores of a busy machine, without TLS, so no figure here measures speed.

## The pipeline

- 302,949 Protobuf positions of 120 trucks over 35 days, up to 2 hours out of order, and one invalid record. Python's confluent-kafka sent them with zstd to 6 partitions, keyed by truck, in 76 s.
- 12,000 fuel purchases from kafkajs with gzip, to 2 partitions. Two thirds were exactly 10 minutes from a position, or 1 ms more.
- Derived marks for each partition, `process` for distances, `leftJoinInterval`, and `mapAsync` against an HTTP service that took 50 ms and failed every 200th call. Invoices were by customer and day.
- Meanwhile: `iceberg-sink --trim` of the positions, a second job with two `readSink` sources, a reader group on its output, and queries of its state.

A Python program computed every expected record from the generated input. It compared values and each key's order, and read the table with PyIceberg 0.11.

| Run | Revision | Faults |
|---|---|---|
| 1 | `bebc9001` | `kill -9` of two nodes in turn, of the connector twice, and of two members |
| 2, 3 | `df2dabdd` | The same. In run 2 the query checker failed on the `null` of a key without state, which the manual did not describe yet |
| 4 | Main, shortly before `3ae5153a` | A node paused for 10 s; both jobs repartitioned; the toll service paused for about 19 s, with a node killed meanwhile; the connector and two members killed |
| 5 | `02dd8230` | As run 1 |

| Result | Outcome | Did the manual suffice? |
|---|---|---|
| 738 invoices | Exact in all runs; in run 1 only after a later mark, see below | Yes |
| 30,027 tolls | 169 to 866 repeated calls, each with its first idempotency key | Yes |
| 302,949 rows in Iceberg | Exact in all runs | Yes |
| The second job's 738 balances and 302,949 numbered positions | Exact in all runs | Yes |
| Reader group | Complete, and in order within each member, in all runs. No kill fell between an effect and its commit, so a further trial forced that and killed a node too: 800 records were repeated, as documented | Yes |
| Replay of 8 days at another tariff | 168 invoices, exact: once with the connector and a node killed partway, once with the zone as the producer field | **No** |
| Queries, runs 3 to 5 | None of 17,207 HTTP answers went back, or was older than the sink. Run 5 added 2,407 batches of 120 keys from Java, without an error or a step back; the slowest took 1.2 s. Final values were exact | Yes, once `queries.md` existed |

## Operating

A gateway's token was refused for another prefix, another job, reading and `status`, each with the cause. It was then revoked while confluent-kafka, HTTP and `send --follow` were sending.
Neither of the first two got an acknowledgment after `token revoke` had returned, and their acknowledged records were exactly the stored ones. `send` exited with the cause 0.7 s later.

Three bottlenecks were planted in one fused chain: a sleep in a `map`, computation with a hot key, and `maxInFlight` of 2. About 25 s after the load began, a screenshot from Chromium named the right stage, cause and remedy each time,
and the hot key. It also named the paused toll service of run 4. The model knew what it had planted, so this shows that the banner is right, not how fast a person finds it.

## What misled, and the fixes

| Finding | Fix |
|---|---|
| `iceberg-source` into the Protobuf source was refused with advice to upgrade with `--default`. The recipe did not say that the second job needs a JSON source | A replay now passes decoded records to a binary source |
| The last day's invoices were missing after marks at midnight. The interval join holds them for 10 more minutes, which the manual said abstractly | An example in the manual |
| The bootstrap servers were only in `status --json` | A column in `status` |
| After a repartitioning, the page said of a failover of 10 tasks that no task had moved | The sentence is removed |
| The banner listed consumers that held 0 records | They are omitted |

A wrong guess: the disks of run 1 did not open with `df2dabdd`, whose relay reported malformed data. `f1341115` had changed an unreleased encoding; a restart on one revision worked.

## Remaining, in order

1. Repartitioning the invoicing job from 3 to 5 under load took 14 s, shortly after a node's pause. Whether output paused was not measured.
2. Not tried: TLS, S3, DuckDB, Avro, an added Kafka partition, `readSinkEvents`, and reader groups in Java or over HTTP.
