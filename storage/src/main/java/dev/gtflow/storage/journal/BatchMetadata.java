package dev.gtflow.storage.journal;

import dev.gtflow.protocol.cluster.LogId;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Everything in a journal batch except the shards' data.
 *
 * @param manifest present in the first batch of a file: every older file that is in use
 * @param releasedFileIds files that are no longer in use
 * @param marks the marks that changed, or all marks in the first batch of a file
 */
record BatchMetadata(
    Optional<List<FileSummary>> manifest,
    List<Long> releasedFileIds,
    Map<LogId, LogMarks> marks,
    List<ShardHeader> shards) {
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
