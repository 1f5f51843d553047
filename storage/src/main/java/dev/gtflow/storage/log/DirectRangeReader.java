package dev.gtflow.storage.log;

import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.Segment;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.storage.EntryRange;
import dev.gtflow.storage.coding.ReedSolomon;
import dev.gtflow.storage.journal.ExtentRangeReader;
import dev.gtflow.storage.journal.Shard;
import dev.gtflow.storage.journal.ShardRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Reads this server's shards on the caller's thread, which saves three wake-ups. Such a read cannot
 * be hedged, so it is refused while the disk is slow, and the caller is told if it hangs.
 * Thread-safe.
 */
final class DirectRangeReader {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A longer read would have been hedged. */
  private static final long SLOW_READ_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  private static final long SLOW_DISK_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Ticks do not count a pause of this process. Moving a task takes about as long as these. */
  private static final int STALL_TICK_COUNT = 30;

  /** Parallel reads of more ranges are faster, unless the page cache has them. */
  private static final int MAX_SERIAL_READ_COUNT = 2;

  private static final int MAX_LOG_COUNT = 4096;

  /** A read that is in progress, or was slow. */
  private static final class Read {
    final Runnable onStall;
    long endNanos = Long.MAX_VALUE;
    int tickCount;

    Read(Runnable onStall) {
      this.onStall = onStall;
    }
  }

  private final EventLoop mainLoop;
  private final String nodeId;
  private final ExtentRangeReader extents;

  /** A list may be outdated. The shard is then missing, or fails the caller's checksum. */
  private final Map<LogId, List<Segment>> segmentsByLog = new ConcurrentHashMap<>();

  private final List<Read> reads = new ArrayList<>();
  private long slowEndNanos = Long.MIN_VALUE;
  private long lastSlowReadNanos = Long.MIN_VALUE;
  private boolean isTicking;
  private boolean hasRead;

  DirectRangeReader(EventLoop mainLoop, String nodeId, ExtentRangeReader extents) {
    this.mainLoop = mainLoop;
    this.nodeId = nodeId;
    this.extents = extents;
  }

  void setSegments(LogId log, List<Segment> segments) {
    if (segmentsByLog.size() >= MAX_LOG_COUNT) {
      segmentsByLog.clear();
    }
    segmentsByLog.put(log, segments);
  }

  synchronized void markDiskSlow() {
    slowEndNanos = mainLoop.nowNanos() + SLOW_DISK_NANOS;
  }

  /** See {@link dev.gtflow.storage.RangeReader#tryReadLocalRange}. */
  @Nullable Bytes tryReadRange(EntryRange range, int pendingCount, Runnable onStall) {
    if ((pendingCount > MAX_SERIAL_READ_COUNT && !extents.arePagesCached())
        // An interrupt would close the file.
        || Thread.currentThread().isInterrupted()) {
      return null;
    }
    Segment segment =
        StripedRangeReader.findSegment(segmentsByLog.getOrDefault(range.log(), List.of()), range);
    if (segment == null) {
      return null;
    }
    int memberIndex = segment.members().size() - 1;
    while (memberIndex >= 0 && !segment.members().get(memberIndex).nodeId().equals(nodeId)) {
      memberIndex--;
    }
    ReedSolomon code = StripedRangeReader.createCode(segment);
    int shardLength = code.computeShardLength(range.entryLength());
    int offset = range.offset() - (code.computePartCount() == 1 ? 0 : memberIndex * shardLength);
    Read read = new Read(onStall);
    if (memberIndex < 0 || offset < 0 || offset + range.length() > shardLength || !tryBegin(read)) {
      return null;
    }
    long startNanos = mainLoop.nowNanos();
    try {
      Shard shard =
          extents.readPage(new ShardRange(segment.id(), range.index(), offset, range.length()));
      return shard.shardIndex() == memberIndex && shard.data().length() == range.length()
          ? shard.data()
          : null;
    } finally {
      endRead(read, startNanos);
    }
  }

  private synchronized boolean tryBegin(Read read) {
    if (mainLoop.nowNanos() < slowEndNanos) {
      return false;
    }
    reads.add(read);
    hasRead = true;
    if (!isTicking) {
      isTicking = true;
      mainLoop.schedule(TICK_NANOS, this::handleTick);
    }
    return true;
  }

  /** A simulated read returns at once, with a clock that is ahead of the main loop's. */
  private synchronized void endRead(Read read, long startNanos) {
    read.endNanos = mainLoop.nowNanos();
    if (read.endNanos - startNanos < SLOW_READ_NANOS) {
      reads.remove(read);
      return;
    }
    // A single pause of this process prolongs all reads that overlap it, but no later one.
    if (lastSlowReadNanos <= startNanos && lastSlowReadNanos >= startNanos - SLOW_READ_NANOS) {
      markDiskSlow();
    }
    lastSlowReadNanos = read.endNanos;
  }

  private void handleTick() {
    countTick().forEach(read -> read.onStall.run());
  }

  /** Returns the reads that have just stalled. */
  private synchronized List<Read> countTick() {
    reads.removeIf(read -> read.endNanos <= mainLoop.nowNanos());
    for (Read read : reads) {
      if (read.tickCount++ * TICK_NANOS > SLOW_READ_NANOS) {
        markDiskSlow();
      }
    }
    isTicking = hasRead || !reads.isEmpty();
    hasRead = false;
    if (isTicking) {
      mainLoop.schedule(TICK_NANOS, this::handleTick);
    }
    return reads.stream().filter(read -> read.tickCount == STALL_TICK_COUNT).toList();
  }
}
