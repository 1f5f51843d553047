package dev.gtflow.storage.log;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/**
 * Bounds the shards that a node's rebuilds of ranges have in flight. Each rebuild holds k times its
 * range, so the read-ahead of merges alone would fill a small heap once many members are down.
 * Pages have a bound of their own, and never wait for read-ahead. Main loop only.
 */
final class RebuildQueue {
  private static final long MAX_LANE_BYTES = 8 << 20;

  private record Rebuild(long byteCount, Consumer<Runnable> action) {}

  private final Lane pages = new Lane();
  private final Lane readAhead = new Lane();

  /** Runs {@code action} when there is room. It must run its argument once, when it has ended. */
  void addRebuild(boolean isReadAhead, long byteCount, Consumer<Runnable> action) {
    Lane lane = isReadAhead ? readAhead : pages;
    lane.waitingRebuilds.add(new Rebuild(byteCount, action));
    lane.startRebuilds();
  }

  private static final class Lane {
    final Deque<Rebuild> waitingRebuilds = new ArrayDeque<>();
    private long runningBytes;

    /** Rebuilds that end at once must not recurse. */
    private boolean isStarting;

    void startRebuilds() {
      if (isStarting) {
        return;
      }
      isStarting = true;
      while (runningBytes < MAX_LANE_BYTES && !waitingRebuilds.isEmpty()) {
        Rebuild rebuild = waitingRebuilds.remove();
        runningBytes += rebuild.byteCount();
        rebuild.action().accept(() -> endRebuild(rebuild));
      }
      isStarting = false;
    }

    private void endRebuild(Rebuild rebuild) {
      runningBytes -= rebuild.byteCount();
      startRebuilds();
    }
  }
}
