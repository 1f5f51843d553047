package dev.gtflow.runtime.guard;

import java.util.Map;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds an operator of one task that fills the heap over many calls. It measures only after {@link
 * HeapWatchdog} has seen a collection leave little free. See journal/job-code-limits.md.
 */
public final class LeakDetector {
  /** Keeps the measurements of a large, legitimate table to a fifth of a task's time. */
  private static final int DELAY_FACTOR = 4;

  /** A measurement allocates 1/64 of its limit, so a first one with this limit passes most. */
  private static final long SMALL_OPERATOR_BYTES = 1 << 20;

  /** A measurement takes memory when little is free, so only one task runs one at a time. */
  private static final Lock MEASUREMENT_LOCK = new ReentrantLock();

  /** The heap that one operator may refer to, as of one collection. */
  record Limit(long collectionIndex, long byteCount) {}

  /** Null while the heap has room. */
  static volatile @Nullable Limit currentLimit;

  private final LongSupplier nanoClock;
  private @Nullable Limit checkedLimit;
  private long nextCheckNanos = Long.MIN_VALUE;

  public LeakDetector(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /** Returns whether the last collection left little of the heap free. */
  public static boolean isHeapScarce() {
    return currentLimit != null;
  }

  /** Throws what {@code failureFactory} returns for a stage whose operator exceeds the limit. */
  public void checkOperators(
      Map<String, ?> operatorsByStage,
      BiFunction<String, JobLimitError, RuntimeException> failureFactory) {
    Limit limit = currentLimit;
    if (limit == null
        || limit.equals(checkedLimit)
        || nanoClock.getAsLong() < nextCheckNanos
        || !MEASUREMENT_LOCK.tryLock()) {
      return;
    }
    try {
      measureOperators(limit, operatorsByStage, failureFactory);
    } finally {
      MEASUREMENT_LOCK.unlock();
    }
  }

  private void measureOperators(
      Limit limit,
      Map<String, ?> operatorsByStage,
      BiFunction<String, JobLimitError, RuntimeException> failureFactory) {
    checkedLimit = limit;
    long startNanos = nanoClock.getAsLong();
    operatorsByStage.forEach(
        (stageName, operator) -> {
          if (exceedsSize(operator, Math.min(SMALL_OPERATOR_BYTES, limit.byteCount()))
              && exceedsSize(operator, limit.byteCount())) {
            throw failureFactory.apply(
                stageName,
                new JobLimitError(
                    "the fields of job code refer to over %d MiB, more than the heap has free"
                        .formatted(limit.byteCount() >> 20)));
          }
        });
    long endNanos = nanoClock.getAsLong();
    nextCheckNanos = endNanos + DELAY_FACTOR * (endNanos - startNanos);
  }

  private static boolean exceedsSize(Object operator, long limitBytes) {
    return new ObjectSizer(limitBytes).measureBytes(operator, limitBytes) > limitBytes;
  }
}
