package dev.gtflow.protocol.cluster;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The segment lists, in the same replica as the {@link ClusterView}. Main loop only. */
public interface LogCatalog {
  /** Error code: the task has a higher epoch, or no longer exists. */
  String STALE_EPOCH = "stale_epoch";

  /** Error code: the segment list's version is not the expected one. */
  String VERSION_CONFLICT = "version_conflict";

  /**
   * Returns the segment list, or {@link SegmentList#EMPTY}. A node that has seen its assignment
   * sees the segment list as of that commit or later.
   */
  SegmentList getSegmentList(LogId log);

  /** Returns every published segment list. */
  Map<LogId, SegmentList> getSegmentLists();

  /** Returns whether the log's task was removed for good; false if it is merely unknown yet. */
  boolean isDeleted(LogId log);

  /**
   * Replaces the segment list if both the task's epoch and the segment list's version match.
   * Retries until the outcome is known, and fails only with {@link #STALE_EPOCH} or {@link
   * #VERSION_CONFLICT}.
   */
  CompletableFuture<SegmentList> publishSegments(
      LogId log, long epoch, long expectedVersion, List<Segment> segments);
}
