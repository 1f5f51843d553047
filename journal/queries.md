# Queries of committed state

**Problem.** `state get` selected the key, flushed its task and waited for that checkpoint: 50 ms and a disk write for each key. A portal needs 50,000 reads a second at a p99 of 10 ms, beside the fleet job's peak load.
[The guide](../docs/queries.md) describes the result.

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

## What remains, in order

1. Earlier versions of ordered maps and large collections, from their lists of changes, and a cursor for those above 1 MiB.
2. A task answers nothing while it writes a section or a flush, or runs one slow record.
3. From 64 nodes on, a busy log confirms ownership by its next entry, up to a tick later. That was not measured; it needs a lease for which successors wait.
4. A collection that needs over 8 rounds of page reads blocks its task for the rest. The records of an unfinished external sort are moved into declared state, which is a change.
5. A stopped job cannot be queried. The Java client returns JSON, not the job's classes.
