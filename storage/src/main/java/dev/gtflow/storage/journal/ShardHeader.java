package dev.gtflow.storage.journal;

import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.SegmentId;
import dev.gtflow.protocol.wire.Bytes;
import java.util.Optional;

/** Describes a shard of {@code length} bytes, whose CRC32C is {@code checksum}. */
record ShardHeader(
    SegmentId segment, long index, int shardIndex, int entryLength, int length, int checksum) {
  /** In a file of version 1, the shard index of an empty shard that replaced a corrupt one. */
  private static final int TOMBSTONE_INDEX = Integer.MAX_VALUE;

  boolean isTombstone() {
    return shardIndex == TOMBSTONE_INDEX;
  }

  /** Returns whether the shard's data is in an extent, and not in the journal. */
  boolean isPlaceholder() {
    return segment.log().kind() == LogId.Kind.STATE;
  }

  boolean matchesData(Bytes data) {
    return data.computeChecksum() == checksum;
  }

  /** Returns the shard, or empty if {@code data} is corrupt. */
  Optional<Shard> verifyData(Bytes data) {
    return matchesData(data)
        ? Optional.of(new Shard(shardIndex, entryLength, data))
        : Optional.empty();
  }
}
