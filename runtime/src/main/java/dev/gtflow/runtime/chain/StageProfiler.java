package dev.gtflow.runtime.chain;

import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.graph.StageKind;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Counts the records and the time of each fused stage. Reading the clock between all stages would
 * double the cost of a fast job, so it samples some slices and callbacks, and extrapolates the
 * others from those. See journal/bottlenecks.md.
 */
public final class StageProfiler {
  /** What {@link #enterStage} need not return, since the present work is not sampled. */
  static final int NOT_SAMPLED = -1;

  /** At about 40 ns for each, an entry point spends under 0.1% of a core on sampling. */
  private static final double CLOCK_READS_PER_MILLI = 20;

  /** The unused budget of this long is kept, so the bursts of a light load are counted exactly. */
  private static final long MAX_CREDIT_MILLIS = 500;

  /** A longer wait for the next sample follows a backward step of the cluster's time. */
  private static final long MAX_DEBT_MILLIS = 5_000;

  /** Beyond this many sampled records or callbacks, the earlier ones lose half of their weight. */
  private static final int MAX_SAMPLED_COUNT = 2048;

  /** A place where work enters the chain: an input, or the callbacks of a stage. */
  final class EntryPoint {
    private final int stageIndex;
    private final double[] sampledCounts = new double[meters.size()];
    private final double[] sampledNanos = new double[meters.size()];
    private double sampledUnitCount;
    private long skippedUnitCount;
    private double nextSampleMillis = Double.NEGATIVE_INFINITY;
    private boolean isSampled;

    private EntryPoint(int stageIndex) {
      this.stageIndex = stageIndex;
    }

    void beginWork(long timeMillis) {
      // Work within other work belongs to that sample.
      isSampled =
          ++depth == 1
              && (timeMillis >= nextSampleMillis
                  || nextSampleMillis - timeMillis > MAX_DEBT_MILLIS);
      if (isSampled) {
        nextSampleMillis =
            Math.max(
                (double) (timeMillis - MAX_CREDIT_MILLIS),
                Math.min(nextSampleMillis, (double) timeMillis));
        isSampling = true;
        currentIndex = stageIndex;
        changeNanos = clock.getAsLong();
      }
    }

    /** Ends the work on {@code unitCount} records or callbacks. */
    void endWork(long unitCount) {
      if (meters.get(stageIndex).getStage().kind() == StageKind.SOURCE) {
        pendingCounts[stageIndex] += (double) unitCount;
      }
      if (--depth == 0 && !isSampled) {
        skippedUnitCount += unitCount;
      } else if (isSampled) {
        finishSample(unitCount);
      }
    }

    private void finishSample(long unitCount) {
      leaveStage(stageIndex);
      isSampling = false;
      double weight = sampledUnitCount > MAX_SAMPLED_COUNT ? 0.5 : 1;
      sampledUnitCount = sampledUnitCount * weight + (double) unitCount;
      for (int index = 0; index < counts.length; index++) {
        sampledCounts[index] = sampledCounts[index] * weight + counts[index];
        sampledNanos[index] = sampledNanos[index] * weight + (double) nanos[index];
        pendingCounts[index] += counts[index];
        pendingNanos[index] += (double) nanos[index];
        counts[index] = 0;
        nanos[index] = 0;
      }
      nextSampleMillis += (clockReadCount + 1) / CLOCK_READS_PER_MILLI;
      clockReadCount = 0;
    }

    private void extrapolateSkippedWork() {
      if (skippedUnitCount > 0 && sampledUnitCount > 0) {
        double factor = (double) skippedUnitCount / sampledUnitCount;
        for (int index = 0; index < counts.length; index++) {
          pendingCounts[index] += sampledCounts[index] * factor;
          pendingNanos[index] += sampledNanos[index] * factor;
        }
        skippedUnitCount = 0;
      }
    }
  }

  /** The only field that a record reads outside a sample. */
  boolean isSampling;

  private final LongSupplier clock;
  private final List<StageMeter> meters;
  private final List<EntryPoint> entryPoints = new ArrayList<>();

  /** Of the present sample. */
  private final int[] counts;

  private final long[] nanos;

  /** Since the last {@link #publishTotals}. */
  private final double[] pendingCounts;

  private final double[] pendingNanos;
  private int depth;
  private int currentIndex;
  private int clockReadCount;
  private long changeNanos;

  public StageProfiler(List<Stage> stages, LongSupplier clock) {
    this.clock = clock;
    meters = stages.stream().map(StageMeter::new).toList();
    counts = new int[meters.size()];
    nanos = new long[meters.size()];
    pendingCounts = new double[meters.size()];
    pendingNanos = new double[meters.size()];
  }

  /** Any thread may call this. */
  public List<StageMeter> getMeters() {
    return meters;
  }

  /** Adds records that the caller has counted itself, such as those of a sink. */
  public void addRecords(int stageIndex, long recordCount) {
    pendingCounts[stageIndex] += (double) recordCount;
  }

  /** Adds the work since the last call to the meters. */
  public void publishTotals() {
    for (int index = 0; index < entryPoints.size(); index++) {
      entryPoints.get(index).extrapolateSkippedWork();
    }
    for (int index = 0; index < counts.length; index++) {
      if (pendingCounts[index] > 0 || pendingNanos[index] > 0) {
        meters.get(index).addWork(pendingCounts[index], pendingNanos[index]);
        pendingCounts[index] = 0;
        pendingNanos[index] = 0;
      }
    }
  }

  public int getStageIndex(String stageName) {
    return meters.stream().map(meter -> meter.getStage().name()).toList().indexOf(stageName);
  }

  EntryPoint createEntryPoint(String stageName) {
    EntryPoint entryPoint = new EntryPoint(getStageIndex(stageName));
    entryPoints.add(entryPoint);
    return entryPoint;
  }

  /** Called only while {@link #isSampling}. Returns the argument for {@link #leaveStage}. */
  int enterStage(int stageIndex, int recordCount) {
    int outerIndex = currentIndex;
    counts[stageIndex] += recordCount;
    leaveStage(stageIndex);
    return outerIndex;
  }

  /** Charges the elapsed time to the present stage, and continues in that at {@code nextIndex}. */
  void leaveStage(int nextIndex) {
    long nowNanos = clock.getAsLong();
    nanos[currentIndex] += nowNanos - changeNanos;
    changeNanos = nowNanos;
    currentIndex = nextIndex;
    clockReadCount++;
  }
}
