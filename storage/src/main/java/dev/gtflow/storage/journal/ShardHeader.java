package dev.gtflow.storage.journal;

import dev.gtflow.protocol.cluster.SegmentId;
import dev.gtflow.protocol.wire.Bytes;

/** Describes a shard of {@code length} bytes, whose CRC32C is {@code checksum}. */
record ShardHeader(
    SegmentId segment, long index, int shardIndex, int entryLength, int length, int checksum) {
  private static final int TOMBSTONE_INDEX = Integer.MAX_VALUE;

  /**
   * Returns the header that stands for this shard, without data, once it is known to be corrupt.
   */
  ShardHeader toTombstone() {
    return new ShardHeader(
        segment, index, TOMBSTONE_INDEX, entryLength, 0, Bytes.EMPTY.computeChecksum());
  }

  boolean isTombstone() {
    return shardIndex == TOMBSTONE_INDEX;
  }

  boolean matchesData(Bytes data) {
    return data.computeChecksum() == checksum;
  }
}
