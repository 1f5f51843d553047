# Resuming the Kafka source without a replay

Format level 4 replaced intents with the third option below; see [producer-sequences.md](producer-sequences.md#kafka).

## Problem

The connector saved its position once a second. After a restart it sent the same records again, and the source recognized them by count
and hash. That assumes that Kafka replays the same records, which three ordinary events break:

| Event | Effect |
|---|---|
| Compaction | The hash differed, and the connector stopped for good |
| Retention, with `--skip-deleted` | It took a new producer id, and sent the surviving records twice |
| Truncation of a log | The saved offset pointed into new records, of which the earlier ones were skipped |

## Options

| Option | Result |
|---|---|
| Flush and save at SIGTERM | Does nothing for a crash. Not built |
| Save an upper bound of the offsets sent, and skip to it | No duplicates, but loses records that Kafka still has. Not built |
| Store the Kafka offset with each batch at the source | A checkpoint can fall inside a batch, so every record would need its offset on the wire. Not built |
| Save each record's offset, leader epoch and routing hash before sending it | Chosen |

What a source has stored is a prefix for each of its partitions, not of the producer's sequence. The routing hashes and the partitions' counts
therefore identify the stored records exactly. The cost is 8 bytes a record in the state topic, and one Kafka transaction for each poll.

Copying 6,000,000 lines of 80 bytes from three partitions with `--until-end` took 8.1 to 8.8 s, against 6.5 to 7.5 s for release 0.1.0. Those are three
alternating runs each, start-up included, each version with its own cluster, on a busy 32-core machine. The transaction does not overlap with the next poll, which probably explains the difference.

The first version failed its test on a source without keys, which routes by sequence number instead of content.

## Intents during a replay

The job can have records that no intent names: after the loss of the state topic, or under a position that release 0.1.0 saved. The producer then verifies a
replay. The connector saved intents for that replay too, so after a mismatch its next run took them for the stored records. With the state topic
deleted and the first 100 of 300 records expired, the first run failed, and the second exited with 0 and left 200 in the job. It now saves no intent until the replay is verified.
