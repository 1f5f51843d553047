package dev.gtflow.runtime.task;

import dev.gtflow.runtime.state.KeyedStore;
import dev.gtflow.runtime.state.SpillPolicy;
import dev.gtflow.runtime.state.StateMemory;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Spills an idle task's state for its neighbors, and makes a task wait for a disk without room. */
final class SpillDriver {
  private static final long RETRY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final int RESTORE_RETRIES_PER_MOVE = 5;
  private static final long NOT_PAUSED = Long.MIN_VALUE;

  /** For this long, a paused task waits for other tasks to spill. */
  private static final long REQUEST_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  /** Eighths of the state limit at which a restore waits. A failover may take 11 tenths. */
  private static final int MAX_EIGHTHS_WITHOUT_DISK = 9;

  /** The same for state that cannot spill. A resumed job may take 12 eighths. */
  private static final int MAX_EIGHTHS = 13;

  private final SpillPolicy policy;
  private final StateMemory memory;
  private final TaskLoop loop;
  private final HostPort host;
  private boolean isSpillRequested;
  private boolean isRestoreWaiting;
  private boolean hasRequestedMove;
  private boolean isRetryScheduled;
  private boolean isRetryDue;
  private long pauseStartNanos = NOT_PAUSED;

  SpillDriver(KeyedStore store, TaskLoop loop, HostPort host) {
    this.loop = loop;
    this.host = host;
    policy = store.getSpillPolicy();
    memory = store.getNodeMemory();
    policy.setRequestListener(() -> loop.execute(() -> isSpillRequested = true));
    store.setRestoreGate(() -> awaitRestoreMemory(1));
  }

  /** Called between invocations, and regularly while the state limit pauses the task. */
  void spillIfDue(BooleanSupplier isBlockedByState) {
    if (isSpillRequested) {
      isSpillRequested = false;
      policy.spillIfUnchanged();
    }
    boolean isPaused =
        (policy.getGrowthBytes() > 0 || !policy.isDiskWritable())
            && isBlockedByState.getAsBoolean();
    if (!isPaused) {
      pauseStartNanos = NOT_PAUSED;
    } else if (pauseStartNanos == NOT_PAUSED) {
      pauseStartNanos = loop.nowNanos();
    } else if (loop.nowNanos() - pauseStartNanos >= REQUEST_TIMEOUT_NANOS) {
      policy.spillNow();
    }
    if (isRetryDue) {
      isRetryDue = false;
      isRetryScheduled = false;
      policy.retrySpill();
      if (isPaused && !policy.isDiskWritable() && !hasRequestedMove) {
        hasRequestedMove = true;
        // If this recurs on the next owner, the task stays there and remains readable.
        loop.executeOnMainLoop(() -> host.reportFailure(/* isNodeFault= */ false, () -> {}));
      }
    }
    if (!isRetryScheduled && !policy.isDiskWritable() && memory.isScarce()) {
      isRetryScheduled = true;
      loop.schedule(RETRY_INTERVAL_NANOS, () -> isRetryDue = true);
    }
  }

  boolean isRestoreWaiting() {
    return isRestoreWaiting;
  }

  String describeLimit() {
    return memory.describeLimit()
        + (policy.isDiskWritable() ? "" : ", or free disk space so that state can spill");
  }

  private CompletableFuture<Void> awaitRestoreMemory(int retryCount) {
    if (exceedsLimit(MAX_EIGHTHS_WITHOUT_DISK)) {
      policy.retrySpill();
    }
    isRestoreWaiting =
        exceedsLimit(policy.isDiskWritable() ? MAX_EIGHTHS : MAX_EIGHTHS_WITHOUT_DISK);
    if (!isRestoreWaiting) {
      return CompletableFuture.completedFuture(null);
    }
    loop.executeOnMainLoop(host::releaseReplayPermit);
    if (retryCount % RESTORE_RETRIES_PER_MOVE == 0) {
      loop.executeOnMainLoop(() -> host.reportFailure(/* isNodeFault= */ true, () -> {}));
    }
    CompletableFuture<Void> elapsed = new CompletableFuture<>();
    loop.schedule(RETRY_INTERVAL_NANOS, () -> elapsed.complete(null));
    return elapsed.thenCompose(ignored -> awaitRestoreMemory(retryCount + 1));
  }

  private boolean exceedsLimit(int eighths) {
    return memory.isShareExhausted()
        && memory.getUsedBytes() / eighths > memory.getLimitBytes() / 8;
  }
}
