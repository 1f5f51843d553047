package dev.gtflow.storage.journal;

import dev.gtflow.protocol.env.Environment;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.metrics.Counter;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.wire.Bytes;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads ranges of the shards of state logs, unverified. It has threads of its own, which start when
 * the disk needs the depth. No read waits for a sync. Thread-safe.
 */
public final class ExtentRangeReader {
  /** The result for a shard that is missing or unreadable. It belongs to no member. */
  public static final Shard MISSING_SHARD = new Shard(-1, 0, Bytes.EMPTY);

  private static final Logger LOG = LoggerFactory.getLogger(ExtentRangeReader.class);

  /** Allows 12,000 reads a second at 10 ms. */
  private static final int MAX_LOOP_COUNT = 128;

  private static final int MAX_QUEUED_READ_COUNT = 1 << 14;

  /** By then the caller has asked again, and an overloaded disk must not serve both requests. */
  private static final long QUEUE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** A read that the page cache serves takes less than waking another thread. */
  private static final long CACHED_READ_NANOS = TimeUnit.MICROSECONDS.toNanos(30);

  /** Longer reads are read-ahead, which must not delay a blocked task or count as slow. */
  public static final int MAX_PAGE_BYTES = 32 << 10;

  /** One read in a hundred that takes milliseconds makes the mean exceed a cached read. */
  private static final long MAX_SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  private static final int MEAN_SAMPLE_COUNT = 64;

  /** A wake-up costs nearly as much CPU time as a read, so each loop takes reads for this long. */
  private static final long MAX_QUEUE_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  private static final long NO_PAGE = -1;

  private record Read(ShardRange range, long deadlineNanos, Consumer<Shard> callback) {}

  private final Environment environment;
  private final OpenExtents extents;
  private final Deque<Read> pageReads = new ArrayDeque<>();
  private final Deque<Read> bulkReads = new ArrayDeque<>();
  private final Deque<EventLoop> idleLoops = new ArrayDeque<>();
  private final Counter readCounter;
  private final Counter byteCounter;
  private int loopCount;

  private volatile long meanPageNanos;

  public ExtentRangeReader(Environment environment, Metrics metrics) {
    this.environment = environment;
    extents = new OpenExtents(environment);
    readCounter = metrics.counter("gtflow_range_reads_total", "Reads of parts of shards of state.");
    byteCounter = metrics.counter("gtflow_range_read_bytes_total", "Bytes of those reads.");
  }

  /** Passes each result and the index of its range to {@code callback}, on any thread. */
  public void readRanges(List<ShardRange> ranges, ObjIntConsumer<Shard> callback) {
    if (!tryEnqueue(ranges, callback)) {
      IntStream.range(0, ranges.size()).forEach(i -> callback.accept(MISSING_SHARD, i));
    }
  }

  /** Reads on the caller's thread. */
  public Shard readPage(ShardRange range) {
    long startNanos = environment.getMainLoop().nowNanos();
    Shard shard = readRange(range);
    recordPageNanos(environment.getMainLoop().nowNanos() - startNanos);
    return shard;
  }

  /** Returns whether the page cache has served most recent reads. */
  public boolean arePagesCached() {
    return meanPageNanos <= CACHED_READ_NANOS;
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // A lost sample does no harm.
  private void recordPageNanos(long pageNanos) {
    meanPageNanos += (Math.min(pageNanos, MAX_SAMPLE_NANOS) - meanPageNanos) / MEAN_SAMPLE_COUNT;
  }

  private synchronized boolean tryEnqueue(List<ShardRange> ranges, ObjIntConsumer<Shard> callback) {
    if (pageReads.size() + bulkReads.size() >= MAX_QUEUED_READ_COUNT) {
      return false;
    }
    long deadlineNanos = environment.getMainLoop().nowNanos() + QUEUE_TIMEOUT_NANOS;
    for (int i = 0; i < ranges.size(); i++) {
      int index = i;
      ShardRange range = ranges.get(i);
      (range.length() > MAX_PAGE_BYTES ? bulkReads : pageReads)
          .add(new Read(range, deadlineNanos, shard -> callback.accept(shard, index)));
    }
    wakeLoop();
    return true;
  }

  /** Each loop that takes a read from a long queue wakes the next, so the depth follows it. */
  private void wakeLoop() {
    if (idleLoops.isEmpty() && loopCount < MAX_LOOP_COUNT) {
      idleLoops.push(environment.createLoop("range-read-" + loopCount++));
    }
    EventLoop loop = idleLoops.poll();
    if (loop != null) {
      loop.execute(() -> serveReads(loop, NO_PAGE));
    }
  }

  /** Each slow read is an action of its own, so that simulated loops overlap as threads do. */
  private void serveReads(EventLoop loop, long lastPageNanos) {
    long pageNanos = lastPageNanos;
    for (Read read = takeRead(loop, pageNanos); read != null; read = takeRead(loop, pageNanos)) {
      long startNanos = loop.nowNanos();
      Shard shard = startNanos < read.deadlineNanos() ? readRange(read.range()) : MISSING_SHARD;
      long elapsedNanos = loop.nowNanos() - startNanos;
      pageNanos = read.range().length() > MAX_PAGE_BYTES ? NO_PAGE : elapsedNanos;
      read.callback().accept(shard);
      if (elapsedNanos > CACHED_READ_NANOS) {
        long slowNanos = pageNanos;
        loop.execute(() -> serveReads(loop, slowNanos));
        return;
      }
    }
  }

  /** {@code pageNanos} is the duration of the loop's last read, or negative if that was no page. */
  private synchronized @Nullable Read takeRead(EventLoop loop, long pageNanos) {
    if (pageNanos >= 0) {
      recordPageNanos(pageNanos);
    }
    boolean isSlow =
        pageReads.isEmpty()
            || pageReads.size() * meanPageNanos > (loopCount - idleLoops.size()) * MAX_QUEUE_NANOS;
    Read read = pageReads.isEmpty() ? bulkReads.poll() : pageReads.poll();
    if (read == null) {
      idleLoops.push(loop);
    } else if (isSlow && !(pageReads.isEmpty() && bulkReads.isEmpty())) {
      wakeLoop();
    }
    return read;
  }

  private Shard readRange(ShardRange range) {
    try {
      // The kernel would read megabytes ahead for each input of a merge, and evict them unused.
      Shard shard =
          extents
              .readRange(range, /* isCached= */ range.length() <= MAX_PAGE_BYTES)
              .orElse(MISSING_SHARD);
      readCounter.increment();
      byteCounter.add(shard.data().length());
      return shard;
    } catch (IOException e) {
      // Other members rebuild the range, and the scrub reports the shard if the fault persists.
      LOG.debug("cannot read {}: {}", range, e.toString());
      return MISSING_SHARD;
    }
  }
}
