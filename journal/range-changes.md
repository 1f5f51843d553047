# Splitting and merging ranges while a job runs

**Problem.** A repartitioning pauses the whole job, and leaves tasks behind. One range at a time should change instead. The first design on paper had
counterexamples, so the protocol was modeled before it was built. **It is not built yet**; the last section says what exists.

## The protocol

1. The children, with unused partition numbers (`RangeMap.splitRange`, `mergeRanges`), share their parents' state and follow their logs.
2. Each parent writes a **final checkpoint**. After it, the task takes no input and fires no timer, in any epoch. It cannot be aborted.
3. Once all final checkpoints are durable, one metadata commit replaces the range map, if its version is still the expected one.
4. A child starts from the final checkpoints. For each subrange and sender it keeps the position and the mark, until the sender has passed them.
5. Each sender, whenever it learns of the map, asks the children for those positions and sends the rest. It may skip any number of versions.
6. A parent keeps an owner until its output is acknowledged. A child releases output only once that of **all its ancestors** is.
7. A sender that has not rerouted still holds back the child's mark. A receiver replaces a parent by all its children in one step.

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

## What exists, and what remains, in order

Producers, the HTTP relay and the Kafka source follow steps 4 and 5, and today's repartitioning uses them ([producer-sequences.md](producer-sequences.md)).

1. Store the range map in `TaskGroup`, and list tasks from it. Partition numbers then have gaps: `OutboundChannel`, `SenderMarks` and `InputWatermark` index arrays by them.
2. Number a channel's records for each sender, as a producer does. Links count bytes for each receiver now, which cannot be split. `StreamBatch`,
   `RangeTable` and `UnacknowledgedRecords` fit, but a sender must then retain each record's routing hash.
3. The final checkpoint, as an explicit state of `Task`; the switch; and the release of a child's output.
4. Marks for each subrange. `KeyRouter` signals a dead letter by misrouting, and `KeySenders` rejects a key's second sender; both would reject valid records during a change.
5. Producers must rerun their handshake when the map's version changes, not only the generation, and only for the changed ranges, so that other keys do not wait. A relay
   restarts at a change; it should reroute its queues instead.
6. Readers follow the graph of parents, and a cursor keeps only its frontier. Bookmarks live in partition 0 of a source's first generation, and must move before that task can end.
7. One service for sealed logs, in place of retired tasks (below).
8. The policy.

## Retired tasks

A retired task no longer has producers' positions. It still serves its sinks, owns the state logs whose runs its children share (`RetiredRunTrimmer`),
and keeps a source's bookmarks and sample records. The last two can move with `TaskPlugin.installImport`, as the positions did.

| Option for the logs | Assessment |
|---|---|
| Run retired tasks on one shared loop | Saves threads, but not metadata, epochs or route entries, which are what reach the limit |
| Copy old records into the child's log | The pause or the disk traffic grows with the retained history |
| One task for each job owns the sealed logs | Preferred. A `LogId` names its task, and the controller fences and deletes logs by that task's epoch, so this needs a metadata command that changes a log's owner. The sink's tail must first be rolled from the checkpoints into blocks |
