package dev.gtflow.storage;

import dev.gtflow.protocol.cluster.LogId;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Opens the logs of the tasks that this node owns. Main loop only. */
public interface LogService {
  /**
   * Seals the log against lower epochs, recovers its tail and publishes a new segment; creates the
   * log if it does not exist. A log is opened at most once per epoch. The future never fails.
   *
   * @param onFenced runs once, also during recovery, if the epoch is superseded or the task is
   *     deleted; the log is closed by then
   */
  CompletableFuture<Log> open(LogId log, long epoch, Runnable onFenced);

  RangeReader getRangeReader();

  /** Returns whether any owner has finished opening the log. */
  boolean exists(LogId log);

  /** Returns whether a backup is copying the log, which must then not be deleted. */
  default boolean isPinned(LogId log) {
    return false;
  }

  /** Returns the most members that a new segment may have. */
  int getMaxStripeWidth();

  /** Returns how long this node's latest appends took, apart from an outlier; 0 without any. */
  default long getCommitLatencyNanos() {
    return 0;
  }

  /** Returns why a log that is open, or being opened, on this node makes no progress. */
  Optional<String> findStallCause(LogId log);
}
