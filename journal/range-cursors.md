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

Their numbers index the ranges at their start. A reader then reads every partition that overlaps those hashes, and drops other keys' records by the hash that the sink stores (`KeySelection`).

The first design stored no hashes. It gave a partition to the reader of its first hash, and stopped the readers concerned before a mixed partition, and again where its keys returned. That kept the order of two readers,
but three stop unequally often, so one could continue before another had read a key's earlier records ([history-check-ranges.md](history-check-ranges.md)). It also gave a new reader no order with earlier partitions, which automatic splits made common.

| Sink | Its records' hashes | Cost |
|---|---|---|
| Behind a keyed stage | That of the active key | 4 bytes and one hash a record |
| Behind a source and stateless stages | The source's key rule, on the present input record | The same, and finding the key again |
| The lines of a source with a delimited key, such as the fleet's archive | The block names the field, and a reader of a part finds the key | None. Stored hashes would add 4 bytes to 42 |
| Unordered | Derived from the offset | None |
| Records of earlier releases, unfused sinks, and keys that only the producer has | None | Readers stop before such records in a later mixed partition, until they accept any order |

| Rejected | Why |
|---|---|
| 16 bits of the hash | Boundaries are arbitrary, so the bucket at one would belong to both readers |
| Hashes only in merged partitions | A reader that starts after a split, or one of more members than partitions, needs them in any |
| Filtering on the server | It would decompress blocks on the task's thread. Readers of the present partitions fetch nothing extra |

Two partitions that overlap each other and one interval have a common hash in it, so the frontier needs no clipping, and a cursor is valid for any part of its range.
A shared partition can be trimmed only to the earliest of its readers, so `trim` takes several cursors.

An unfused sink's partition follows from its sender's index, not from a hash. After a change of the senders' count, a key can thus move to another reader unnoticed. Carrying the hash in that channel would fix it.

A cursor of the whole sink is marked as such. At first, one without a frontier was taken for an earlier release's reader of some partitions, whose numbers index the initial ranges.
After a merge from 4 to 2, two readers that started with `--since` thus got half of the records, without an error. An independent check of the commands found that.

## Producers

A producer replaces only the streams of replaced ranges. Their unacknowledged records wait in streams without grants, the mechanism that suspended tasks already used, and the child's grant removes what it has inherited.
The child must have everything that its parents acknowledged. An anonymous producer's claim is refused if the child has no entry for it, in one round trip instead of a probe and a claim.

The HTTP relay does the same with its queues (`RelayQueues`), for which it keeps four bytes of hash for each queued record. At first it admitted no request with a key of a changing range,
which delayed that request's other keys too. A child of open queues now takes records before its grant.
