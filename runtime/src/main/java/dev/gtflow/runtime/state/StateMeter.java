package dev.gtflow.runtime.state;

import dev.gtflow.protocol.admin.StageState;
import dev.gtflow.runtime.run.RunStatistics;
import dev.gtflow.runtime.state.format.ColumnIds;
import dev.gtflow.runtime.state.format.StoredKeys;
import dev.gtflow.runtime.state.memory.MemoryAccount;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Measures a store for {@code status} and the metrics. Any thread may call its public methods. */
public final class StateMeter {
  private static final double HALF_LIFE_NANOS = (double) TimeUnit.SECONDS.toNanos(10);

  /** Older heads lose their weight once this much, or all stored heads, have been seen since. */
  private static final long MIN_SAMPLE_BYTES = 1 << 20;

  /** Counts of key accesses, and of waits for stored pages. */
  private record Activity(double accesses, double misses, double reads, double readNanos) {
    static final Activity NONE = new Activity(0, 0, 0, 0);

    Activity addScaled(Activity other, double factor) {
      return new Activity(
          accesses + factor * other.accesses,
          misses + factor * other.misses,
          reads + factor * other.reads,
          readNanos + factor * other.readNanos);
    }
  }

  private final MemoryAccount account;
  private final AtomicLong accessCount = new AtomicLong();
  private final AtomicLong missCount = new AtomicLong();

  /** By column id, its bytes in the heads that were recently flushed or loaded. */
  private long[] sampledBytes = new long[0];

  private boolean hasSizes;
  private Activity totals = Activity.NONE;
  private long totalsNanos;
  private volatile Activity recent = Activity.NONE;
  private volatile Map<String, Long> bytesByColumn = Map.of();
  private volatile RunStatistics statistics;

  StateMeter(MemoryAccount account, RunStatistics statistics) {
    this.account = account;
    this.statistics = statistics;
  }

  public RunStatistics getStatistics() {
    return statistics;
  }

  public long getAccessCount() {
    return accessCount.get();
  }

  /** Returns the count of keys that were looked up in the runs. */
  public long getMissCount() {
    return missCount.get();
  }

  /** Describes the stage whose columns have names that start with one of {@code prefixes}. */
  public StageState describeStage(String stageName, List<String> prefixes) {
    Activity activity = recent;
    return new StageState(
        stageName,
        bytesByColumn.entrySet().stream()
            .filter(column -> prefixes.stream().anyMatch(column.getKey()::startsWith))
            .mapToLong(Map.Entry::getValue)
            .sum(),
        account.getReportedBytes(),
        statistics.debtBytes(),
        Math.round(activity.accesses),
        Math.round(activity.misses),
        Math.round(activity.reads),
        Math.round(activity.readNanos));
  }

  void countAccesses(int count) {
    accessCount.setOpaque(accessCount.getPlain() + count);
  }

  void countMisses(int count) {
    missCount.setOpaque(missCount.getPlain() + count);
  }

  /** A head holds several columns, so the runs know only the size of all of them together. */
  void sampleHead(int columnId, int byteCount) {
    if (columnId >= sampledBytes.length) {
      sampledBytes = Arrays.copyOf(sampledBytes, columnId + 1);
    }
    sampledBytes[columnId] += byteCount;
  }

  void update(StoredKeys stored, RunStatistics next, long nowNanos) {
    if (next.runBytes() != statistics.runBytes() || !hasSizes) {
      updateSizes(stored);
    }
    statistics = next;
    Activity nextTotals =
        new Activity(
            (double) getAccessCount(),
            (double) getMissCount(),
            (double) next.waitCount(),
            (double) next.waitNanos());
    double weight = Math.pow(0.5, Math.max(0, nowNanos - totalsNanos) / HALF_LIFE_NANOS);
    recent = nextTotals.addScaled(totals, -1).addScaled(recent, weight);
    totals = nextTotals;
    totalsNanos = nowNanos;
  }

  private void updateSizes(StoredKeys stored) {
    long headBytes = stored.runs().estimateOwnColumnBytes(ColumnIds.HEAD);
    long sampleBytes = Arrays.stream(sampledBytes).sum();
    hasSizes = sampleBytes > 0 || headBytes == 0;
    Map<String, Long> sizes = new HashMap<>();
    int columnCount = stored.ids().getNames().size();
    for (int id = 1; id <= columnCount; id++) {
      double share =
          sampleBytes == 0
              ? 1.0 / columnCount
              : (double) (id < sampledBytes.length ? sampledBytes[id] : 0) / sampleBytes;
      sizes.put(
          stored.ids().getName(id),
          stored.runs().estimateOwnColumnBytes(id) + (long) (share * headBytes));
    }
    bytesByColumn = sizes;
    if (sampleBytes > Math.max(MIN_SAMPLE_BYTES, headBytes)) {
      Arrays.setAll(sampledBytes, id -> sampledBytes[id] / 2);
    }
  }
}
