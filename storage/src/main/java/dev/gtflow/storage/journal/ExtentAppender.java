package dev.gtflow.storage.journal;

import dev.gtflow.protocol.cluster.SegmentId;
import dev.gtflow.protocol.env.MemoryBudget;
import dev.gtflow.protocol.metrics.Counter;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.storage.StorageSettings;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Writes new shards of state logs directly into extents, one extent's queued shards at a time. Runs
 * of all ages would otherwise share journal files, and be copied again to free those. Main loop
 * only.
 */
final class ExtentAppender {
  private static final long MAX_QUEUED_BYTES = 32 << 20;

  /** Merges free memory and disk space, so this much is admitted even if no memory is available. */
  private static final long GUARANTEED_BYTES = 1 << 20;

  /** A smaller batch would gain nothing from bypassing the page cache, and be padded to a page. */
  private static final long MIN_UNCACHED_BYTES = 64 << 10;

  private record Target(
      SegmentId segment, long firstIndex, boolean mayUseReserve, boolean isCached) {}

  private static final class Batch {
    final NavigableMap<Long, Shard> shards = new TreeMap<>();
    final List<Consumer<Boolean>> callbacks = new ArrayList<>();
    long byteCount;
  }

  private final ExtentStore extents;
  private final MemoryBudget budget;
  private final StorageSettings settings;
  private final LongSupplier storedBytes;
  private final Counter byteCounter;
  private final Map<Target, Batch> batches = new LinkedHashMap<>();
  private long queuedBytes;
  private boolean isWriting;

  ExtentAppender(
      ExtentStore extents,
      MemoryBudget budget,
      StorageSettings settings,
      LongSupplier storedBytes,
      Metrics metrics) {
    this.extents = extents;
    this.budget = budget;
    this.settings = settings;
    this.storedBytes = storedBytes;
    byteCounter =
        metrics.counter("gtflow_state_written_bytes_total", "Shard bytes of runs stored.");
  }

  boolean isOverloaded() {
    return queuedBytes >= MAX_QUEUED_BYTES
        || (queuedBytes >= GUARANTEED_BYTES && budget.getAvailableBytes() == 0);
  }

  /** Reports whether the shard became durable. */
  void appendShard(
      SegmentId segment,
      long index,
      Shard shard,
      boolean mayUseReserve,
      boolean isCached,
      Consumer<Boolean> callback) {
    Batch batch =
        batches.computeIfAbsent(
            new Target(segment, ExtentFile.getRange(index).start(), mayUseReserve, isCached),
            unused -> new Batch());
    if (batch.shards.putIfAbsent(index, shard) == null) {
      batch.byteCount += shard.data().length();
      queuedBytes += shard.data().length();
      budget.acquireBytes(shard.data().length());
    }
    batch.callbacks.add(callback);
    writeNextBatch();
  }

  private void writeNextBatch() {
    if (isWriting || batches.isEmpty()) {
      return;
    }
    isWriting = true;
    Target target = batches.keySet().iterator().next();
    Batch batch = Objects.requireNonNull(batches.remove(target));
    long usedBytes = storedBytes.getAsLong();
    // Flushes stop as early as repair does, so that merges and checkpoints can still free space.
    extents.writeShards(
        target.segment(),
        batch.shards,
        target.isCached() || batch.byteCount < MIN_UNCACHED_BYTES,
        freeBytes ->
            target.mayUseReserve()
                ? settings.reservedDiskBytes() / 2
                : settings.getRepairReserveBytes(usedBytes + freeBytes),
        isDurable -> {
          isWriting = false;
          queuedBytes -= batch.byteCount;
          budget.releaseBytes(batch.byteCount);
          byteCounter.add(isDurable ? batch.byteCount : 0);
          writeNextBatch();
          batch.callbacks.forEach(callback -> callback.accept(isDurable));
        });
  }
}
