# Asynchronous calls

## Problem

A toll service that takes 50 ms allowed 58 calls a second on 3 partitions, because an operator's call blocks its task. A hand-written operator reached 11,000, but could not hold marks back.

## Design

Each key's pending records are a list in keyed state. `AsyncCalls` mirrors the lists in memory, and a restore rebuilds it from the keys whose default timer is set. No restore, migration or import knows about calls.

| Question | Chosen | Rejected |
|---|---|---|
| When a call starts | After the checkpoint that holds the record and its idempotency key | At once: a replay may order records differently, so one key could reach the service with two records |
| The idempotency key | A random prefix for each epoch and a counter, stored with the record | A counter for each key must outlive the queue, so idle keys would keep state. A hash of the record would merge equal records |
| A flow without a key | A hash of the record is the key | A queue for each task would need its own rule for splits and merges |
| An ordered flow without a selector | Rejected with a remedy | Returning an unordered flow: `KeyedFlow` could then not override the method with its stronger type |
| Default after failures | Retry without a limit | A limit turns an outage into dead letters or a suspended task |
| A call in backoff | Keeps its slot | Freeing it sends every queued record to a service that is down |
| `flush` | A barrier that passes the chain's stages in order | Waiting for an empty queue never ends under steady input |
| Idle timers | A call counts as a timer at the input watermark that was known when it was queued | Blocking them while any call is pending starves them under steady input. The time of queueing is too late if the record was in a backlog |
| Drains | Wait at most 5 s | Waiting for all calls would block the upgrade that corrects a wrong address |

Only jobs with idle timers poll the input watermark for their calls.

## Checks

Both generated jobs of the simulation draw keyed and unkeyed calls. `AsyncCallTest` covers an outage, a repartitioning and a power loss during one, flushes and idle timers.
It also carries calls that hold a mark through a migration, a split and a merge.

## Speed

[The manual](measurements-of-interfaces.md#asynchronous-calls) has the figures. The limit is slots divided by latency, 61,000 calls a second for 3 times 1,024 slots; an overloaded run finished about 58,000.

The fleet job's chain took a median of 212 ns for each record before the change and 215 ns after it, in ten alternating runs of `ChainBenchmark` that ranged from 204 to 347 ns.

## Not done

- No run has measured a real HTTP client at the full rate.
- The mirror of the queues, at most 16 MiB of records and 16 MiB of results for each stage and task, is outside the node's memory budget. A merge of full queues starts above that bound.
- An upgrade's samples do not pass the stage, so later keyed stages need `--keys-unchanged`.
