package dev.gtflow.storage.journal;

import dev.gtflow.protocol.cluster.SegmentId;
import dev.gtflow.protocol.wire.Bytes;

/** Describes a shard of {@code length} bytes, whose CRC32C is {@code checksum}. */
record ShardHeader(
    SegmentId segment, long index, int shardIndex, int entryLength, int length, int checksum) {
  boolean matchesData(Bytes data) {
    return data.computeChecksum() == checksum;
  }
}
