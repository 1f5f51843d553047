package dev.gtflow.storage.journal;

import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.SegmentId;
import dev.gtflow.protocol.wire.FormatLevel;
import dev.gtflow.protocol.wire.Since;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Everything in a journal batch except the shards' data.
 *
 * @param manifest present in the first batch of a file: every older file that is in use
 * @param releasedFileIds files that are no longer in use
 * @param marks the marks that changed, or all marks in the first batch of a file
 * @param olderShards in the first batch of a file: the {@link IndexRanges} of the live shards in
 *     the manifest's files
 * @param unreadableShards in a batch with a manifest or released files: the {@link IndexRanges} of
 *     the shards that were stored, but are corrupt or lost
 */
record BatchMetadata(
    Optional<List<FileSummary>> manifest,
    List<Long> releasedFileIds,
    Map<LogId, LogMarks> marks,
    List<ShardHeader> shards,
    @Since(FormatLevel.V2) Map<SegmentId, long[]> olderShards,
    @Since(FormatLevel.V2) Map<SegmentId, long[]> unreadableShards) {
  /** What a scan must find in a complete file. */
  record FileSummary(long id, long length, int batchCount) {}

  long sumShardLengths() {
    long total = 0;
    for (ShardHeader shard : shards) {
      total += shard.length();
    }
    return total;
  }
}
