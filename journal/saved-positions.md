# Positions that outlive what they refer to

Fault tests restart processes, but keep the cluster, job, table and topic. A model asked what each saved position does when one
of those is replaced by another of the same name.

| Case | Before | How it was shown |
|---|---|---|
| A cursor on a rebuilt cluster | Accepted, because every cluster numbers its jobs from 1 | `read` printed 200 of 300 records, without an error |
| A sink connector with another or a recreated table or topic | Continued its cursor, so the target lacked the earlier records | Reading |
| A topic recreated under a running `kafka-source` | The consumer kept its offsets. A restart then read the new topic from its start | `KafkaTopicChangeTest` on the old code |
| `kafka-source` after retention | Its error advised a new name, which sends the other partitions' records again | Reading |
| Two `read` processes with one cursor file | Both printed the same records | Reading |
| `read --cursor C >> FILE`, then a power loss | Only the cursor was synced | Reading. The fix was checked with `strace`, not by a power loss |

## Identifying the cluster

| Option | Assessment |
|---|---|
| Random job ids | Not built. Routes and deleted jobs are recognized by the order of ids, and every batch carries one |
| The job's deployment id | Not built. An upgrade changes it |
| **The cluster id in routes and cursors** | Chosen. A cursor of format 1 is accepted by any cluster, and gains the id when it is next saved |

Resume tokens are unchanged: a source compares their counts and checksums with its own.

## Identifying a table or topic

| Option | Assessment |
|---|---|
| The name alone | Not built. It misses a recreated table or topic |
| One position for each name and target | Not built. A renamed or restored table would get every row again |
| A new column in `gtflow_cursors` | Not built. `ALTER TABLE` needs ownership, which a connector may lack |
| **The name and the OID or topic id, appended to the cursor** | Chosen. A mismatch is an error, because only the operator knows whether the earlier records belong in the new target |

PostgreSQL compares the OID in the statement that inserts. The Kafka connectors ask for the topic id after each poll and before each
commit of records. A broker whose metadata lags could still answer with the old id. On 1.5 million records and five busy cores,
three alternating runs showed no cost above the noise: the source took 2.9 to 4.5 s before and 2.9 to 3.7 s after, the sink 3.1 to
4.6 s and 3.8 to 4.6 s.

The first version of that check failed after 15 s when its broker was paused. **Wrong guess:** that a short `request.timeout.ms`
makes the admin client try another broker; it still made one attempt. With attempts of 1 to 5 s, the check took about 1 s.

## Empty lines

`Producer.sendLine("")` sent a record, and the testkit dropped it. Dropping it in the producer looked consistent with `send`, but
`ResumeToken.recordCount` would no longer count the caller's lines, and a resumed producer would repeat some. The testkit changed instead.

## A history that diverges

After all directories were restored from copies, the cluster id, job id, epochs and offsets all repeated. A cursor at 10,000 skipped
4,000 new records.

| Option | Assessment |
|---|---|
| The task's epoch, like Kafka's leader epoch | Not built. The restored cluster issues the same epochs |
| A running checksum of the records | Not built. It costs CPU for each record, and checking it inside a block means reading the block |
| **A random 32-bit id for each epoch that writes, in the checkpoint and the cursor** | Chosen. It costs about 10 bytes for each such epoch, and nothing for each record |

A cursor can also have passed a repartitioning that the restored job never had. Its ids in the old generation then match, so the reader
also refuses a partition that the cursor had finished and that has grown since. `trim` checks the ids too, or it would delete unread records.
