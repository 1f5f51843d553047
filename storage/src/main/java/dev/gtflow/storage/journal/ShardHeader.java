package dev.gtflow.storage.journal;

import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.SegmentId;
import dev.gtflow.protocol.wire.Bytes;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Describes a shard of {@code length} bytes, whose CRC32C is {@code checksum}. */
record ShardHeader(
    SegmentId segment, long index, int shardIndex, int entryLength, int length, int checksum) {
  /** In a file of version 1, the shard index of an empty shard that replaced a corrupt one. */
  private static final int TOMBSTONE_INDEX = Integer.MAX_VALUE;

  // The generated methods are slow without C2; see journal/forwarding.md.
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ShardHeader that
        && index == that.index
        && shardIndex == that.shardIndex
        && entryLength == that.entryLength
        && length == that.length
        && checksum == that.checksum
        && segment.equals(that.segment);
  }

  @Override
  public int hashCode() {
    return (segment.hashCode() * 31 + Long.hashCode(index)) * 31 + checksum;
  }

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
