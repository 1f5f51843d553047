# Splitting and merging ranges while a job runs

**Problem.** A repartitioning paused the whole job, for 75 s at 8 million ids, and left tasks behind: 35 changes turned 16 tasks into 544. One range at a time
should change instead. The first design on paper had counterexamples, so the protocol was modeled before it was built.
[architecture.md](../docs/internals/architecture.md#one-split) describes what was built. [producer-sequences.md](producer-sequences.md), [range-cursors.md](range-cursors.md) and [sealed-logs.md](sealed-logs.md) cover the clients and the finished tasks.

## The model

`RangeChangeModelTest` visits every state of `RangeChangeModel`, in about 10 s. Any batch that a sender could have sent may arrive at any time,
and any task may lose what it has not checkpointed, any number of times. It requires each record and window once, each key's order, no output after its
mark, no late punctual record, no reopened window, and no final state with missing output.

| Scenario, with two hashes | States |
|---|---|
| Split, then merge; one sender with three records and a mark | 46,526 |
| Merge, then split; the same, with one record under a count of format level 3 | 48,786 |
| Split; two senders with a record and a mark each | 21,399 |

| Broken rule | Result |
|---|---|
| A batch may start at the highest subrange; a merge keeps the highest position; a parent loses its owner at the switch | Output is lost |
| A merge keeps the lowest position; a count is taken for a number, or dropped at a split; a sender reroutes from its last acknowledgment; a paused sender's position is dropped | Output is repeated |
| A successor takes input, or timers fire, after the final checkpoint; the switch precedes its durability, or ignores the map's version | Output is repeated |
| A child releases output at once, or waits only for its parents | A key's records are reordered |
| A merge keeps the highest mark | A punctual record is late |
| A merge keeps the lowest mark; a paused sender holds back no mark | A window is closed without every sender's mark |
| A receiver adds children one by one | Output follows its mark |

The model changed the design in two places:

- **Waiting for the parents is not enough.** A parent without output is acknowledged at once, while its own parent's may still be in flight. The cheapest
  implementation is that a task counts as finished only when its parents have finished.
- **The switch needs no comparison of epochs**, if the final checkpoint is durable and children read it from the log. It would be needed if they
  trusted a copy from the owner's memory.

It assumes the log's fencing, and has no idle timers, dead letters, sink readers, backups or shared runs. A sender's own failure is a repeat of its batches.

## Where the code left the model

| Modeled | Built | Why |
|---|---|---|
| A channel numbers its records for each sender, and children keep a position for each subrange | Links keep their byte positions. The closed parent tells each sender its final position, and the sender decodes the rest and runs the key selector again | Numbers need each record's hash and number in the sender's checkpoint, about 5 bytes and a write for every record, and a conversion of stored links. Now only rerouted records cost anything, and no stored format changed. Producers do follow the model, since their records need not contain their keys |
| The parent's final checkpoint is irrevocable, and the switch follows its durability | The switch comes first, and is itself irrevocable. Children and senders wait until the parent's owner says that it is final | One metadata commit less in the pause, and no marker in the log: an epoch that starts after the switch knows from the metadata that it is closed. The model's counterexample needs a child that starts before the final checkpoint |
| A child inherits a mark for each subrange and sender | A child starts without marks and with the least final time. A sender drops the marks in a rerouted suffix, and states its present one after it | The same safety without a table. A paused sender now also delays the timers that its last mark had made due and that the parent had not fired |
| Children keep a paused sender's position | The parent keeps its task until every sender has rerouted durably | A sender needs only the parents of the map that it last routed by, so a suspended sender retains at most those, however many changes follow |

Other decisions:

| Decision | Alternative | Why |
|---|---|---|
| A sender reroutes all of its closed links at once | One link at a time | After a merge, a mark that follows one parent's suffix would overtake the other's |
| A child writes its first snapshot before it takes input | Start at once, and restore from the parents' logs plus its own | A later epoch then needs either the parents or its own log, and finds out which from the snapshot's flag |
| A child holds only ordered and complete channels for its ancestors, each channel separately | Hold all output | A suspended receiver of one channel would stop the others |
| Of a broadcast, a child gets the suffix of the parent that had its first hash | Both suffixes | It has the union of the tables, and a rejected row's dead letter comes once, from the owner of hash 0 |
| A key may change its sender if the two ranges overlap, or the first sender is gone | Accept any sender that is not in the map | The receiver's view may lag behind the child's. The check now also exists behind one sender, which may be split later |
| `job repartition` stores its target plan, and the leader derives the steps from the present map | Store the list of steps | A new leader needs nothing else, and an abort only exchanges the target |
| A step has up to 8 parents or children | Only two | 1 to 300 takes 3 rounds instead of 9 |

**Forwarded records cannot follow a split.** An ordered channel into a stage without a key routes by the sender's position, and its records need not contain their key. After a split, a key's
next record could reach another receiver, whose output and sink partition have no order relative to the first one's. Holding the child until the whole path is flushed would order the
stages, but not a sink's readers. Such channels exist only between unfused stages. Their chains keep the migration into new groups, which upgrades need anyway, and so does a repartitioning that fuses or separates stages.

They now carry their key's routing hash, in the varint that held their origin's partition, and are routed and rerouted by it. Sinks behind them store it too. Two hashes of one source partition may then pass different tasks,
so the check for a changed key compares hashes instead of partitions; comparing ranges would accept a reordering whenever a view is stale. A keyed stage that is fused behind such a channel still checks only its own range.
The old routing remains where no hash exists: behind sources whose producers supply or parse the keys, and for stored records of earlier releases, whose jobs switch at their next pausing repartitioning.

A sender marks a record whose key has the wrong origin by sending it to a task that does not own the key, and rerouting keeps that. One task would accept it, so a stage that makes such dead letters
is merged into a single task only by a migration. The migration of repartitionings is therefore not deleted. It shares all but about 100 lines with that of upgrades.

## What the tests found

| Bug | Found by |
|---|---|
| Unkeyed records were rerouted to any receiver, also to one that had had the sender's later marks, so an event was late. The model has only keyed channels | One of the first 60 seeds |
| A merge into one task accepted 85 waiting dead letters. We had noticed the gap and judged it negligible | `BacklogReconfigurationTest` |
| A restart of the job cleared suspensions only for the initial partition numbers | The same |
| Clients took a changed count for a removed sink | Most seeds with a repartitioning |
| A parent waited for its own parents, as the model suggested, so one suspended sender would have kept every descendant. A parent's delivery already includes that of its ancestors | Writing `RangeChangeTest` |
| A snapshot that was requested during a pass was forgotten, and a split waited 8 s | The benchmark's log |

Random seeds found five of eleven mutations within 28 seeds. Five others are checked by `RangeChangeTest` and `SuffixSplitterTest`. `UnkeyedRoutingTest` checks that a snapshot has the sender's map.

## The pause

`gtflow bench`: the fleet job at 1.5 million events/s, three servers and the load on 8 cores of a 32-core AMD EPYC. Three runs each, with exact output; the last row lacks one, which our 70 s timeout ended. Figures are the highest latencies, which are 0.35 to 0.39 s without a change.

| Version | 3 to 8 partitions | 8 to 3 | Worst of 5 splits | Their median |
|---|---|---|---|---|
| Pausing the job | 2.9, 3.1, 4.0 s | 2.0, 2.2, 2.4 s | | |
| Splits and merges, as many steps at once as nodes; three other benchmarks on the other cores | 2.7, 3.1, 4.3 s | 1.1, 1.3, 1.3 s | 1.0, 1.2, 1.4 s | 0.44 to 0.46 s |
| The parent flushes first, and about one child for each node imports at a time; one other benchmark | 1.2, 1.4 s | 0.9, 0.9 s | 0.9, 1.0 s | 0.36, 0.39 s |

The first version gained nothing for 3 to 8. Ten children started at once, each parsed its parent's whole tail with code that had never run, and the compilers took 2 s of each node.
On 4 busy cores at 700,000 events/s, one run each, the flush alone changed nothing (2.6 s, then 2.7 s), and the lower concurrency with it gave 1.3 s. The flush stays because it bounds the tail, which may otherwise reach an eighth of the state limit.

| Further run, on 4 busy cores | Result |
|---|---|
| Doubling 3 partitions with a tenth of the routine large state (30 million remembered events, 300,000 events/s) | 1.7 s for all six splits. A child imported in at most 56 ms and stored in 28 ms. The highest latency, 0.55 s, was below that of the 10 s before |
| 1,212 splits and merges in 195 s at 200,000 events/s, with a retention of 10 s, before the flush was added | Exact. The worst latency was 0.84 s. Only the last two parents had tasks. A node's live heap was 44 MB after about 550 changes and 47 MB after 1,050, with logs of the last seconds' ranges still open |
| 438 changes in the same way, with the flush and beside a build; measured before them and 30 s after | The nodes' live heaps were 28.2, 27.0 and 28.1 MB, and then 27.9, 27.7 and 28.0 MB, with the same numbers of logs. The median latency of a change was 0.39 s in the first 100 and 0.34 s in the last |

[sealed-logs.md](sealed-logs.md#sizes) has the sizes of the metadata and of cursors after 1,010 changes.

## What remains, in order

1. The doubling at the full routine size, and on hundreds of machines. Every step of a change scans all logs in `JobTable.dropDeletedTasks`, and the leader asks every sender before it removes parents.
2. Placement does not know a child's size before it runs.
3. The first split of a process runs cold code. A child could import the fetched pages once into a scratch store while its parent still runs.
4. Hashes for the records of producers that supply or parse their keys, which would have to send them.
5. `RangeChangeModel` still has the modeled protocol, which holds for producers but not for channels.
