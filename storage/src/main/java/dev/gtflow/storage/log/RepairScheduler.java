package dev.gtflow.storage.log;

import dev.gtflow.protocol.env.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/**
 * Admits the repair steps of all logs of a node. Several run at once while there is spare capacity.
 * Once a live append or a step is slow, only one runs, for half of the time.
 */
final class RepairScheduler {
  private static final int MAX_RUNNING_COUNT = 4;
  private static final long SLOW_APPEND_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long SLOW_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long CONGESTION_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A bounded amount of repair work, which must call {@code onDone} exactly once. */
  interface Step {
    void run(Runnable onDone);
  }

  private final EventLoop loop;
  private final Deque<Step> waitingSteps = new ArrayDeque<>();
  private int runningCount;
  private long congestionEndNanos;

  RepairScheduler(EventLoop loop) {
    this.loop = loop;
  }

  void submitStep(Step step) {
    waitingSteps.add(step);
    loop.execute(this::startSteps);
  }

  void recordAppendLatency(long nanos) {
    if (nanos > SLOW_APPEND_NANOS) {
      recordCongestion();
    }
  }

  private void startSteps() {
    while (!waitingSteps.isEmpty() && runningCount < (isCongested() ? 1 : MAX_RUNNING_COUNT)) {
      runningCount++;
      long startNanos = loop.nowNanos();
      waitingSteps.remove().run(() -> endStep(loop.nowNanos() - startNanos));
    }
  }

  private void endStep(long durationNanos) {
    if (durationNanos > SLOW_STEP_NANOS) {
      recordCongestion();
    }
    loop.schedule(
        isCongested() ? Math.min(durationNanos, CONGESTION_NANOS) : 0,
        () -> {
          runningCount--;
          startSteps();
        });
  }

  private void recordCongestion() {
    congestionEndNanos = loop.nowNanos() + CONGESTION_NANOS;
  }

  private boolean isCongested() {
    return loop.nowNanos() < congestionEndNanos;
  }
}
