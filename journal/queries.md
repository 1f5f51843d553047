# Queries of committed state

**Problem.** `state get` selected the key, flushed its task and waited for that checkpoint: 50 ms and a disk write for each key. A portal needs 50,000 reads a second at a p99 of 10 ms, beside the fleet job's peak load.
[The guide](../docs/guides/queries.md) describes the result.

## Where the durable version comes from

A busy key differs from its durable version from its first record after a tick until that tick's checkpoint is durable. Only the chosen option was built; the others were rejected on paper.

| Option | Assessment |
|---|---|
| Read the present version, and answer when it is durable | No copies, but a busy key waits for a checkpoint. It remains the fallback |
| A second store on its own thread, which applies durable sections | Takes no time from the task, but doubles the memory of changed keys, must follow manifests and trims, and is itself busy while it applies a section |
| Images of recently queried keys, encoded at each checkpoint | Uniform queries make every key recent, and a key's first query still waits |
| **Copy the queried columns at a key's first selection in each section** | Chosen. The copy is made while the row is in the processor's cache. A read swaps it in, so the existing accessors serve every kind of state |

A task that nobody queries tests one null field when it selects a key, and one empty queue for each batch. `SectionUndo` has no copy of ordered maps and large collections, nor of a key whose slot was freed, which a deletion or an eviction after a flush does.
Such a key is first *deferred*, and its client asks again in a request of its own, so that it delays no other key.

## The path of a query

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who routes? | The client, by a route of its own. A server encodes only composite keys | Any server: a dead owner or a slow task would delay every batch |
| How does it reach the task? | A queue that the task polls between batches of records | The mailbox releases held input early, and an action waits for a time slice of 20 ms |
| Ownership | A poll that starts after the request arrived, on the main loop and in parallel with the read | The [read lease](read-lease.md) allows stale answers for 1 s, since only trims wait for it |
| How many requests? | One in flight for each task and reader, at most every 2 ms | A request costs far more than a key: with 1 ms, 10,000 keys/s added 0.85 cores, and with 2 ms, 50,000 added 0.8 (one run each, three busy cores) |

**A wrong guess.** `confirmOwnershipForQuery` seemed to need no disk. It records the log's marks, so the first query after each checkpoint synced every member, and waited for a disk that hung.
`StateQueryTest` found it. `Log.confirmEpoch` polls with only the epoch, and falls back to the other poll after 200 ms of silence.

The benchmark's first check required `LAST_SEQ` to rise, and failed because the generator rewinds counters. It now orders answers by segment number and event count.

## Measurements

    gtflow bench --warmup 18 --duration 8 --query-rate 50000

Revision `98c277eb` on a 32-core AMD EPYC: three servers and the load on 12 cores, beside two other benchmarks. Queries are open-loop, of uniformly chosen trucks in stage `window`, at the peak load.
The warm-up is short, so the JIT compiler's work is probably included. Without queries the cluster used 1.26 to 1.51 cores, and the p99 of acknowledgments was 320 to 344 ms.

| Queries | Runs | p50; p99 | Cluster's cores | p99 of acknowledgments |
|---|---|---|---|---|
| Java, 50,000 single keys/s | 3 | 3.3 ms; **23, 28, 28 ms** | 1.9 to 2.1 | 307 to 328 ms |
| Java, 50,000/s in batches of 100 | 1 | 4.6 ms; 54 ms | 2.2 | 328 ms |
| Java, 150,000/s from one process, which used 3 cores | 1 | Overloaded: 96,500/s at 3.2 s; the rest waited or was refused | 2.7 | 578 ms |
| HTTP, 50,000/s in batches of 100 | 1 | 5.9 ms; 319 ms | 4.0 | 324 ms |
| HTTP, 10,000 and 25,000 single keys/s | 1 each | **Not held**: no query of the measured interval was answered before the end | 5.1; 5.0 | 1,277 ms; 418 ms |
| Java, 5,000/s of stage `join`, with 200 s of remembered events for each of 6,000 trucks, at 500,000 events/s | 1 | 3.7 ms; 239 ms | 2.3 | 325 ms |

The rate is met with the Java client, and the p99 of 10 ms is **missed**. No profile shows where the tail comes from. The HTTP runs use the JDK's client, which took up to 4 cores, so they do not isolate the servers' limit.

State on disk has **no valid figure**. Two runs with 2 million trucks and heaps of 256 MiB did not end within their 40 s. With a million trucks on three busy cores, where the job itself was 22 s behind, 2,000 keys/s had a p50 of 94 ms and a p99 of 799 ms.

A job that nobody queries made 0.99, 1.17 and 1.19 million events for each CPU second, and 1.00, 1.15 and 1.19 million with the hooks removed, in alternating runs. That resolves no small difference.

The random simulation detects five mutations within 18 seeds. It missed an answer from the uncommitted version in two sets of 30 seeds, so `QueryRollbackTest` checks that one.

## Profiles

Three servers and the load shared 3 cores of a busy Intel Xeon. **The JDK's client had limited the HTTP runs.** These use one `wrk -t1 -c64` for each server, with uniform keys, after 30 s of warm-up, and no input for the job.
The loop is closed, so it understates a tail.

| Version | Single keys/s | p99 | Servers' CPU time for each |
|---|---|---|---|
| Before | 45,700; 41,800 while profiled | 9.4; 10.2 ms | 51; 57 µs |
| Routes are split once, and a JSON writer is reused | 61,300; 60,000 | 6.9; 6.5 ms | 36; 36 µs |

Each version had one cluster, so the runs did not alternate. Splitting had taken 16% of the HTTP thread, and creating writers 14%.

With the Java client, 50,000 keys/s beside 300,000 events/s had a p50 of 2.7 ms and a p99 of 19 ms on those cores, so the target is still **missed**. The peak load was not measured again.
At that input, `perf` shows 5 to 6 ms for each checkpoint of a task, four times a second, so over 2% of queries wait for one. A node's collections take 3 to 9 ms every 2 s, and the client's 6 to 10 ms.
A query during a checkpoint needs a read that changes neither the key table nor the selected key, while `SectionWriter` iterates them.

## What remains, in order

1. Answer between the keys of a section and of a flush. Then time HTTP at the peak load, state on disk, the command, and a kill under load.
2. Earlier versions of ordered maps and large collections, from their lists of changes, and a cursor for those above 1 MiB.
3. A task answers nothing while it writes a section or a flush, or runs one slow record.
4. From 64 nodes on, a busy log confirms ownership by its next entry, up to a tick later. That was not measured; it needs a lease for which successors wait.
5. A collection that needs over 8 rounds of page reads blocks its task for the rest. The records of an unfinished external sort are moved into declared state, which is a change.
6. A stopped job cannot be queried. The Java client returns JSON, not the job's classes.
