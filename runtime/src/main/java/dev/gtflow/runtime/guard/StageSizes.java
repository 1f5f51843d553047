package dev.gtflow.runtime.guard;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Sums the heap that each stage of one job refers to, over its tasks on this node. Each task
 * measures its own operators, and an object that they share counts once in a round. Thread-safe.
 */
final class StageSizes {
  /** Every task that has input runs within this time. */
  private static final long MIN_ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final Map<String, Long> bytesByStage = new HashMap<>();
  private final Map<String, Long> excessNumbersByStage = new HashMap<>();
  private ObjectSizer sizer = new ObjectSizer(0);
  private long roundEndNanos = Long.MIN_VALUE;
  private long excessCount;

  synchronized long getExcessCount() {
    return excessCount;
  }

  /** Returns the excess count as of the stage's last excess of a limit, or 0 if it had none. */
  synchronized long measureOperator(
      String stageName, Object operator, long limitBytes, LongSupplier nanoClock) {
    long startNanos = nanoClock.getAsLong();
    if (startNanos >= roundEndNanos) {
      sizer = new ObjectSizer(limitBytes);
      bytesByStage.clear();
      roundEndNanos = startNanos + MIN_ROUND_NANOS;
    }
    long stageBytes =
        bytesByStage.merge(stageName, sizer.measureBytes(operator, limitBytes), Long::sum);
    roundEndNanos += nanoClock.getAsLong() - startNanos;
    if (stageBytes > limitBytes) {
      excessNumbersByStage.put(stageName, ++excessCount);
      roundEndNanos = Long.MIN_VALUE;
    }
    return excessNumbersByStage.getOrDefault(stageName, 0L);
  }
}
