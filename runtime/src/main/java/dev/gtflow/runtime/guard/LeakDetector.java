package dev.gtflow.runtime.guard;

import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.Optional;
import java.util.WeakHashMap;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds a stage that fills the heap over many calls, in one task or in all of its tasks on this
 * node. It measures only after {@link HeapWatchdog} has seen a collection leave little free. See
 * journal/job-code-limits.md.
 */
public final class LeakDetector {
  /** Keeps the measurements of a large, legitimate table to a fifth of a task's time. */
  private static final int DELAY_FACTOR = 4;

  /** Leaves room for a legitimate table in each task. */
  private static final int SUM_LIMIT_FACTOR = 2;

  /** The heap that one operator may refer to, as of one collection. */
  record Limit(long collectionIndex, long byteCount) {}

  /** Null while the heap has room. */
  static volatile @Nullable Limit currentLimit;

  /** By the class loader of the job. */
  private static final Map<ClassLoader, WeakReference<StageSizes>> SIZES_BY_JOB =
      new WeakHashMap<>();

  private final LongSupplier nanoClock;
  private final StageSizes jobSizes;

  /** Excesses from before this task started say nothing about its operators. */
  private final long knownExcessCount;

  private @Nullable Limit checkedLimit;
  private long nextCheckNanos = Long.MIN_VALUE;

  /** Called on the task's thread, whose context class loader is that of its job. */
  public LeakDetector(LongSupplier nanoClock) {
    this(nanoClock, Thread.currentThread().getContextClassLoader());
  }

  LeakDetector(LongSupplier nanoClock, ClassLoader jobClassLoader) {
    this.nanoClock = nanoClock;
    jobSizes = getJobSizes(jobClassLoader);
    knownExcessCount = jobSizes.getExcessCount();
  }

  /** Returns whether the last collection left little of the heap free. */
  public static boolean isHeapScarce() {
    return currentLimit != null;
  }

  private static synchronized StageSizes getJobSizes(ClassLoader jobClassLoader) {
    // The sizes refer to the job's classes, so a strong value would keep its key alive.
    StageSizes sizes =
        Optional.ofNullable(SIZES_BY_JOB.get(jobClassLoader))
            .map(WeakReference::get)
            .orElseGet(StageSizes::new);
    SIZES_BY_JOB.put(jobClassLoader, new WeakReference<>(sizes));
    return sizes;
  }

  /** Throws what {@code failureFactory} returns for a stage whose operator exceeds the limit. */
  public void checkOperators(
      Map<String, ?> operatorsByStage,
      BiFunction<String, JobLimitError, RuntimeException> failureFactory) {
    Limit limit = currentLimit;
    if (limit == null || limit.equals(checkedLimit) || nanoClock.getAsLong() < nextCheckNanos) {
      return;
    }
    checkedLimit = limit;
    long startNanos = nanoClock.getAsLong();
    operatorsByStage.forEach(
        (stageName, operator) -> {
          // A fast leak in one task cannot wait for the next round of the sum.
          if (new ObjectSizer(limit.byteCount()).measureBytes(operator, limit.byteCount())
                  > limit.byteCount()
              || jobSizes.measureOperator(
                      stageName, operator, SUM_LIMIT_FACTOR * limit.byteCount(), nanoClock)
                  > knownExcessCount) {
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
}
