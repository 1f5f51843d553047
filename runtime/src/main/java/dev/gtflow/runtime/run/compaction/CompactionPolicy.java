package dev.gtflow.runtime.run.compaction;

import static dev.gtflow.runtime.run.manifest.RunLocation.Logged.BASE_LEVEL;
import static dev.gtflow.runtime.run.manifest.RunLocation.Logged.FLUSH_LEVEL;
import static dev.gtflow.runtime.run.manifest.RunLocation.Logged.LEVEL_COUNT;

import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.runtime.run.read.ExpiryTimes;
import dev.gtflow.runtime.run.read.Run;
import dev.gtflow.runtime.run.read.RunReference;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Chooses a store's next merge.
 *
 * <p>Logs can only be trimmed at their start, so every level must be consumed in the order in which
 * it was written. Upper levels are merged whole. The base is rewritten by sweeps, which cycle
 * through the hashes, so that the temporary space is one sweep's run and not a copy of the state.
 */
public final class CompactionPolicy {
  /** Upper levels may reach this fraction of the base before sweeps start. */
  private static final double UPPER_RATIO = 0.4;

  /** Above this fraction, sweeps are no longer paced. */
  private static final double URGENT_UPPER_RATIO = 0.6;

  /**
   * Paced sweeps write this many bytes for each flushed one, which slightly outruns the flushes.
   */
  private static final double SWEEP_BYTES_PER_FLUSHED_BYTE = 2.5;

  private static final double GARBAGE_RATIO = 0.25;

  /** Bounds the number of base runs, and so the size of the manifest. */
  private static final int MAX_SWEEPS_PER_CYCLE = 64;

  /** Sweeps that may gain nothing are this far apart, for each {@code sweepBytes} of their size. */
  private static final long IDLE_SWEEP_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** The input that has waited for a split goes before the copying of the inherited runs. */
  private static final long INHERITANCE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);

  /**
   * All tasks of a split copy at once, so each pauses for this multiple of its last sweep's time.
   */
  private static final int COPY_PAUSE_FACTOR = 3;

  /** A flush that takes this long probably waits for disk space, which only sweeps can free. */
  private static final long FLUSH_STALL_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Sweeps for such a flush may add this many of their runs: half of the disks' usual reserve. */
  private static final int MAX_STALL_GROWTH_FACTOR = 8;

  private final RunSettings settings;
  private final long startNanos;
  private final HashRange range;
  private long sweepHash;
  private long creditBytes;
  private long inlineBytes;
  private long sweepStartNanos;
  private long sweepEndNanos;

  /** When the flush that is being stored began, or {@link Long#MAX_VALUE}. */
  private long storingStartNanos = Long.MAX_VALUE;

  /** By how much sweeps have enlarged the base since that flush began. */
  private long baseGrowthBytes;

  /** Whether the last sweep found much garbage, as the following ones then probably do. */
  private boolean isShrinking;

  public CompactionPolicy(RunSettings settings, HashRange range, long sweepHash, long nowNanos) {
    this.settings = settings;
    inlineBytes = settings.inlineBytes();
    this.range = range;
    this.sweepHash = sweepHash;
    startNanos = nowNanos;
    sweepStartNanos = nowNanos;
    sweepEndNanos = nowNanos;
  }

  public long getSweepHash() {
    return sweepHash;
  }

  /** It must precede the first sweep. A hash outside the range is ignored. */
  public void startSweepsAt(long hash) {
    sweepHash = range.containsHash((int) hash) ? hash : sweepHash;
  }

  /** Has no effect on a store whose runs all stay inline. */
  public void limitInlineBytes(long byteCount) {
    inlineBytes =
        settings.inlineBytes() == Long.MAX_VALUE
            ? inlineBytes
            : Math.min(settings.inlineBytes(), byteCount);
  }

  public void recordFlush(long byteCount) {
    creditBytes += (long) (SWEEP_BYTES_PER_FLUSHED_BYTE * byteCount);
  }

  public void recordStoring(boolean isStoring, long nowNanos) {
    storingStartNanos = isStoring ? nowNanos : Long.MAX_VALUE;
    baseGrowthBytes = 0;
  }

  /** Records a sweep of {@code mergedRange}, before its result replaces {@code inventory}. */
  public void recordSweep(
      RunInventory inventory,
      HashRange mergedRange,
      long outputBytes,
      long durationNanos,
      long nowNanos) {
    sweepStartNanos = nowNanos - durationNanos;
    sweepHash = mergedRange.end() == range.end() ? range.start() : mergedRange.end();
    creditBytes = Math.max(0, creditBytes - outputBytes);
    sweepEndNanos = nowNanos;
    double inputBytes = 0;
    for (Run run : RunReference.listRuns(inventory.listLevel(BASE_LEVEL))) {
      inputBytes +=
          run.getDescriptor().byteCount()
              * RunInventory.computeShare(run.getDescriptor().hashes(), mergedRange);
    }
    isShrinking = outputBytes < (1 - GARBAGE_RATIO) * inputBytes;
    baseGrowthBytes += outputBytes - (long) inputBytes;
  }

  /**
   * Returns whether all runs belong into the manifest. Logged runs return there only well below the
   * limit, so that state of about that size does not move back and forth.
   */
  public boolean fitsInline(RunInventory inventory, boolean hasNewFlush) {
    // An inline merge may grow a run slightly beyond the limit, which alone is no reason for a log.
    if (!hasNewFlush && inventory.references().size() == 1 && inventory.listLogged().isEmpty()) {
      return true;
    }
    return RunReference.sumRunBytes(inventory.references())
        <= inlineBytes / (inventory.listLogged().isEmpty() ? 1 : 4);
  }

  /** Returns the merge of a store that {@link #fitsInline}, unless that would gain nothing. */
  public Optional<CompactionPlan> planInlineMerge(
      RunInventory inventory, boolean hasNewFlush, ExpiryTimes expiryTimes, long nowNanos) {
    boolean isDue =
        hasNewFlush
            || inventory.references().size() > 1
            || !inventory.listLogged().isEmpty()
            || !inventory.references().stream().allMatch(RunReference::coversRun)
            || (nowNanos - sweepEndNanos >= IDLE_SWEEP_NANOS
                && hasGarbage(inventory, expiryTimes, true));
    if (!isDue) {
      return Optional.empty();
    }
    sweepEndNanos = nowNanos;
    return Optional.of(CompactionPlan.createInlineMerge(inventory.references(), range));
  }

  /** Returns the most urgent merge of logged runs, if one is due. */
  public Optional<CompactionPlan> planMerge(
      RunInventory inventory, ExpiryTimes expiryTimes, long nowNanos) {
    long baseBytes = inventory.estimateBaseBytes();
    // Otherwise flushes that outrun the merges of their level would postpone sweeps for ever.
    if (computeSweepDebtBytes(inventory) <= baseBytes + settings.sweepBytes()) {
      for (int level = LEVEL_COUNT - 1; level >= FLUSH_LEVEL; level--) {
        // Sweeps soon consume a level that is large, so it is merged only to bound the reads.
        int factor = inventory.sumLevelBytes(level) > UPPER_RATIO * baseBytes ? 2 : 1;
        if (inventory.countRuns(level) >= factor * settings.mergeFanIn()) {
          return Optional.of(
              new CompactionPlan(
                  CompactionPlan.Kind.LEVEL,
                  inventory.listLevel(level),
                  range,
                  Math.min(level + 1, LEVEL_COUNT - 1),
                  Long.MAX_VALUE));
        }
      }
    }
    long sweepBytes = Math.max(settings.sweepBytes(), baseBytes / MAX_SWEEPS_PER_CYCLE);
    creditBytes = Math.min(creditBytes, 2 * sweepBytes);
    return isSweepDue(inventory, expiryTimes, sweepBytes, nowNanos)
        ? Optional.of(
            new CompactionPlan(
                CompactionPlan.Kind.SWEEP,
                inventory.listLogged(),
                new HashRange(sweepHash, range.end()),
                BASE_LEVEL,
                sweepBytes))
        : Optional.empty();
  }

  /** Returns the bytes of runs that are overdue for a merge. */
  public long computeDebtBytes(RunInventory inventory) {
    return computeSweepDebtBytes(inventory)
        + IntStream.range(FLUSH_LEVEL, LEVEL_COUNT)
            .filter(level -> inventory.countRuns(level) > 2 * settings.mergeFanIn())
            .mapToLong(inventory::sumLevelBytes)
            .sum();
  }

  /** Returns whether more flushes would make reads or the disk space grow without bound. */
  public boolean isBacklogged(RunInventory inventory) {
    return inventory.countRuns(FLUSH_LEVEL) >= 4 * settings.mergeFanIn()
        || computeSweepDebtBytes(inventory)
            > UPPER_RATIO * inventory.estimateBaseBytes() + 4 * settings.sweepBytes();
  }

  private long computeSweepDebtBytes(RunInventory inventory) {
    return Math.max(
        0, inventory.sumUpperBytes() - (long) (URGENT_UPPER_RATIO * inventory.estimateBaseBytes()));
  }

  private boolean isSweepDue(
      RunInventory inventory, ExpiryTimes expiryTimes, long sweepBytes, long nowNanos) {
    if (inventory.listLogged().isEmpty()) {
      return false;
    }
    boolean isCopyDue =
        nowNanos - startNanos >= INHERITANCE_DELAY_NANOS
            && nowNanos - sweepEndNanos >= COPY_PAUSE_FACTOR * (sweepEndNanos - sweepStartNanos)
            && !inventory.listInheritedIndexes().isEmpty();
    if (isCopyDue || computeSweepDebtBytes(inventory) > 0) {
      return true;
    }
    long baseBytes = inventory.estimateBaseBytes();
    long idleNanos = IDLE_SWEEP_NANOS * (sweepBytes / settings.sweepBytes());
    boolean isFlushStalled = nowNanos - FLUSH_STALL_NANOS >= storingStartNanos;
    // The upper levels are freed only after a whole cycle, so new keys would use up the reserve.
    if (isFlushStalled
        && inventory.sumUpperBytes() > 0
        && baseGrowthBytes < MAX_STALL_GROWTH_FACTOR * settings.sweepBytes()) {
      return true;
    }
    boolean isIdleSweepDue = nowNanos - sweepEndNanos >= idleNanos || isFlushStalled;
    if (inventory.sumUpperBytes() > UPPER_RATIO * baseBytes
        && (isIdleSweepDue || creditBytes >= Math.min(sweepBytes, baseBytes))) {
      return true;
    }
    return hasGarbage(inventory, expiryTimes, isShrinking || isIdleSweepDue);
  }

  private static boolean hasGarbage(
      RunInventory inventory, ExpiryTimes expiryTimes, boolean countsPossible) {
    RunInventory.Garbage garbage = inventory.estimateGarbage(expiryTimes);
    return garbage.likelyBytes() + (countsPossible ? garbage.possibleBytes() : 0)
        > GARBAGE_RATIO * RunReference.sumRunBytes(inventory.references());
  }
}
