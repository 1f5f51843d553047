package dev.gtflow.storage.journal;

import dev.gtflow.protocol.cluster.SegmentId;
import org.jspecify.annotations.Nullable;

/**
 * A live shard in the {@link ShardIndex}. It is one object, since a server indexes and deletes a
 * thousand a second with cold caches.
 */
final class IndexedShard {
  final long index;
  final FileUsage file;
  final int storedBytes;

  /** The neighbors in the list of {@link #file}. */
  @Nullable IndexedShard previous;

  @Nullable IndexedShard next;

  private final SegmentId segment;
  private final FileFormat format;
  private final long offset;
  private final int shardIndex;
  private final int entryLength;
  private final int length;
  private final int checksum;

  /** {@code segment} equals that of {@code shard}, and is shared by all of its shards. */
  IndexedShard(SegmentId segment, StoredShard shard, FileUsage file) {
    this.segment = segment;
    this.file = file;
    ShardHeader header = shard.header();
    index = header.index();
    storedBytes = ShardIndex.estimateStoredBytes(header);
    format = shard.format();
    offset = shard.offset();
    shardIndex = header.shardIndex();
    entryLength = header.entryLength();
    length = header.length();
    checksum = header.checksum();
  }

  StoredShard toStoredShard() {
    return new StoredShard(
        new ShardHeader(segment, index, shardIndex, entryLength, length, checksum),
        file.id,
        format,
        offset);
  }
}
