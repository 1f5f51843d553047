package dev.gtflow.storage.journal;

import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.SegmentId;
import dev.gtflow.protocol.env.Environment;
import dev.gtflow.protocol.env.EventLoop;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The extents of state logs that are open for reading, with their tables, so that a range costs one
 * system call. Every file is closed within two periods, which frees it if it was deleted, and drops
 * a table that a repair has outdated. Thread-safe; reads block.
 */
final class OpenExtents {
  private static final Logger LOG = LoggerFactory.getLogger(OpenExtents.class);
  private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final int MAX_FILE_COUNT = 1024;

  private record Key(SegmentId segment, long firstIndex, boolean isCached) {}

  private final Environment environment;
  private final Map<Key, ExtentFile> files = new ConcurrentHashMap<>();

  /** Replaced in this period. Another thread may still read them. */
  private List<ExtentFile> retiredFiles = new ArrayList<>();

  private @Nullable EventLoop closingLoop;
  private boolean isClosingScheduled;

  OpenExtents(Environment environment) {
    this.environment = environment;
  }

  /** Returns empty if the shard is not stored. */
  Optional<Shard> readRange(ShardRange range, boolean isCached) throws IOException {
    Key key = new Key(range.segment(), ExtentFile.getRange(range.index()).start(), isCached);
    ExtentFile cached = files.get(key);
    Optional<Shard> shard = Optional.empty();
    try {
      shard = cached == null ? shard : cached.readRange(range);
    } catch (ClosedChannelException e) {
      // It was retired, or another reader was interrupted. It is opened again below.
    }
    if (shard.isPresent()) {
      return shard;
    }
    // The shard may have been appended since the table was loaded.
    ExtentFile extent =
        JournalDirectory.ofKind(environment.getDisk(), LogId.Kind.STATE.getJournalKind())
            .getExtents()
            .openExtent(range.segment(), range.index());
    boolean isRetained = false;
    try {
      if (isCached) {
        extent.loadTable();
      } else {
        extent.loadTableUncached();
      }
      shard = extent.readRange(range);
      isRetained = shard.isPresent() && tryRetain(key, extent);
      return shard;
    } finally {
      if (!isRetained) {
        extent.close();
      }
    }
  }

  private synchronized boolean tryRetain(Key key, ExtentFile extent) {
    if (files.size() + retiredFiles.size() >= MAX_FILE_COUNT) {
      return false;
    }
    Optional.ofNullable(files.put(key, extent)).ifPresent(retiredFiles::add);
    scheduleClosing();
    return true;
  }

  private void scheduleClosing() {
    if (closingLoop == null) {
      closingLoop = environment.createLoop("range-read-closer");
    }
    if (!isClosingScheduled) {
      isClosingScheduled = true;
      closingLoop.schedule(PERIOD_NANOS, this::retireFiles);
    }
  }

  private void retireFiles() {
    List<ExtentFile> unused;
    synchronized (this) {
      unused = retiredFiles;
      unused.addAll(files.values());
      files.clear();
      retiredFiles = new ArrayList<>();
      isClosingScheduled = false;
    }
    // A read that is still in progress then fails, and is served by other members.
    Objects.requireNonNull(closingLoop).schedule(PERIOD_NANOS / 4, () -> closeFiles(unused));
  }

  private static void closeFiles(List<ExtentFile> unused) {
    for (ExtentFile extent : unused) {
      try {
        extent.close();
      } catch (IOException e) {
        LOG.debug("cannot close an extent: {}", e.toString());
      }
    }
  }
}
