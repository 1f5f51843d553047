# Cursors in the graph of ranges

**Problem.** A reader finished one generation of partitions after another, and its cursor kept every offset. With single splits, other ranges must not wait, and a cursor must not grow.

## Order without a graph

Children get higher partition numbers than all earlier tasks. So of two ranges that share a hash, the higher number is the later, and a reader needs no parent links: it begins a partition when it has
finished every lower one that overlaps it (`GenerationScan`). That also holds when ranges in between have been deleted, where links would dangle. Generations remain sequential, since a migration may regroup keys.

| Decision | Alternative | Why |
|---|---|---|
| A partition is finished when its owner's response says that it is final | When the routes show it as replaced | The switch precedes the final checkpoint. A reader with old routes would also end before records that the children have committed |
| A cursor lists the partitions that it has begun, with their ranges. Earlier overlapping ones are finished | Only their offsets | Their ranges may have left the metadata |
| It also keeps the last partition with a record for each hash | Only the latest begun | After a restore of older disks or of a backup, a partition number may denote another range. Only a record's history id shows that |
| The metadata keeps the end of the last deleted range of each hash | Offsets continue from parent to child | After a merge, one offset cannot show whether both parents were finished |
| The reader forgets finished partitions only between batches | At once | An HTTP page or a transaction takes its cursor from before batches that were already returned |

Cursors of earlier releases need no conversion: they have begun nothing, so each of their offsets is checked.

## Readers of single partitions

Their numbers index the ranges at their start, and every other partition belongs to the reader of its first hash. That rule does not depend on what a reader has seen, so the readers together get each record once.

| For a partition with keys of two readers | Verdict |
|---|---|
| Filter its records by hash | Impossible in general: a producer may supply a key that the record does not contain, and the task then never has the hash |
| Stop, and start new readers from one common cursor, as between generations | There is no common cut, since the readers' other ranges keep running |
| Move the boundary for good | A reader that is offline may never see an empty mixed range before it is deleted, and the two would disagree |
| Stop both before the partition, and again where its keys return. Each continues from the cursor in its error | Chosen. The stop is what keeps a key's order between two processes |

A cursor of the whole sink is marked as such. At first, one without a frontier was taken for an earlier release's reader of some partitions, whose numbers index the initial ranges.
After a merge from 4 to 2, two readers that started with `--since` thus got half of the records, without an error. An independent check of the commands found that.

A policy that never merges across the boundaries of the initial partitions would spare such readers every stop.

## Producers

A producer replaces only the streams of replaced ranges. Their unacknowledged records wait in streams without grants, the mechanism that suspended tasks already used, and the child's grant removes what it has inherited.
The child must have everything that its parents acknowledged. An anonymous producer's claim is refused if the child has no entry for it, in one round trip instead of a probe and a claim.

The HTTP relay does the same with its queues (`RelayQueues`), for which it keeps four bytes of hash for each queued record. At first it admitted no request with a key of a changing range,
which delayed that request's other keys too. A child of open queues now takes records before its grant.
