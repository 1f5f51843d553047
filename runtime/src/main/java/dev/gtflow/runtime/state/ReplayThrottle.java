package dev.gtflow.runtime.state;

import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Makes a replay or an import wait until its flushes are stored. The replay of a task's own tail
 * stops waiting for disks that are full, since its sinks cannot be read meanwhile. That only turns
 * the tail, which is in memory, into flushes in memory.
 */
final class ReplayThrottle {
  private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final EventLoop loop;
  private CompletableFuture<Void> capacity = CompletableFuture.completedFuture(null);
  private Cancellable stallTimer = Cancellable.NONE;

  /** What a stalled replay may hold in unstored flushes; 0 outside the replay of a tail. */
  private long maxUnstoredBytes;

  private boolean isStalled;

  ReplayThrottle(EventLoop loop) {
    this.loop = loop;
  }

  CompletableFuture<Void> getCapacity() {
    return capacity;
  }

  void setMaxUnstoredBytes(long byteCount) {
    maxUnstoredBytes = byteCount;
  }

  boolean isStalled() {
    return isStalled;
  }

  /** Makes the next step wait for {@link #resume}. The runs in memory have {@code heapBytes}. */
  void pause(long heapBytes) {
    boolean mayContinue = heapBytes < maxUnstoredBytes;
    if (capacity.isDone() && !(isStalled && mayContinue)) {
      capacity = new CompletableFuture<>();
      if (mayContinue) {
        stallTimer =
            loop.schedule(
                STALL_NANOS,
                () -> {
                  isStalled = true;
                  capacity.complete(null);
                });
      }
    }
  }

  void resume() {
    stallTimer.cancel();
    isStalled = false;
    capacity.complete(null);
  }

  void close() {
    stallTimer.cancel();
  }

  /** Repeats {@code step} until it returns false, and waits for the capacity between. */
  CompletableFuture<Void> runSteps(BooleanSupplier step) {
    CompletableFuture<Void> finished = new CompletableFuture<>();
    continueSteps(step, finished);
    return finished;
  }

  /** A chain of futures would grow with the number of steps. */
  private void continueSteps(BooleanSupplier step, CompletableFuture<Void> finished) {
    try {
      while (step.getAsBoolean()) {
        if (!capacity.isDone()) {
          capacity.thenRun(() -> continueSteps(step, finished));
          return;
        }
      }
    } catch (RuntimeException | Error e) {
      finished.completeExceptionally(e);
    }
    finished.complete(null);
  }
}
