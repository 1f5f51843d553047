package dev.gtflow.storage.journal;

import dev.gtflow.protocol.cluster.SegmentId;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.wire.Bytes;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads and verifies shards for the main loop, and records which of them are unreadable. */
final class ShardReader {
  private static final Logger LOG = LoggerFactory.getLogger(ShardReader.class);

  /**
   * Each shard may cost a seek, and commits wait on the same loop. A limit in bytes alone lets the
   * queue outlast the readers' timeouts. See journal/bug-slow-reads-collapse.md.
   */
  private static final long MAX_PREFIX_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final DiskLoop diskLoop;
  private final JournalDirectory directory;
  private final ShardIndex index;
  private final Function<SegmentId, IndexRange> neededRanges;
  private final Runnable onCorruption;

  ShardReader(
      DiskLoop diskLoop,
      JournalDirectory directory,
      ShardIndex index,
      Function<SegmentId, IndexRange> neededRanges,
      Runnable onCorruption) {
    this.diskLoop = diskLoop;
    this.directory = directory;
    this.index = index;
    this.neededRanges = neededRanges;
    this.onCorruption = onCorruption;
  }

  /** Reads shards from journal files. The result is empty for each that is unreadable. */
  void readShards(List<StoredShard> shards, Consumer<List<Optional<Shard>>> callback) {
    diskLoop.submit(
        () -> directory.readShards(shards), data -> callback.accept(verifyShards(shards, data)));
  }

  /** Like {@link #readShards}, for as many as the disk delivers in {@link #MAX_PREFIX_NANOS}. */
  void readPrefix(List<StoredShard> shards, Consumer<List<Optional<Shard>>> callback) {
    diskLoop.submit(
        () -> {
          EventLoop loop = diskLoop.loop();
          long startNanos = loop.nowNanos();
          return directory.readShards(
              shards, () -> loop.nowNanos() - startNanos > MAX_PREFIX_NANOS);
        },
        data -> callback.accept(verifyShards(shards, data)));
  }

  /** Runs {@link ExtentDirectory#readShards}. */
  void readExtent(
      SegmentId segment,
      IndexRange range,
      int maxBytes,
      Consumer<NavigableMap<Long, Optional<Shard>>> callback) {
    ExtentDirectory extents = directory.getExtents();
    diskLoop.submit(
        () -> extents.readShards(segment, range, maxBytes),
        shards -> {
          shards.forEach(
              (entryIndex, shard) -> {
                // A failed read must not make a later entry, which no extent holds, look stored.
                if (index.findShard(segment, entryIndex) == null
                    && entryIndex < index.getMarks(segment.log()).durableIndex()) {
                  recordResult(
                      segment,
                      entryIndex,
                      shard.isPresent(),
                      () -> extents.getFilePath(segment, entryIndex));
                }
              });
          callback.accept(shards);
        });
  }

  private List<Optional<Shard>> verifyShards(List<StoredShard> shards, List<Optional<Bytes>> data) {
    return IntStream.range(0, data.size())
        .mapToObj(shardIndex -> verifyShard(shards.get(shardIndex), data.get(shardIndex)))
        .toList();
  }

  private Optional<Shard> verifyShard(StoredShard stored, Optional<Bytes> data) {
    ShardHeader header = stored.header();
    Optional<Shard> shard = data.flatMap(header::verifyData);
    // The file of a shard that is no longer live may have been recycled during the read.
    if (index.isLive(stored)) {
      // After a failed read the shard may be intact, so it stays until it is read or repaired.
      if (data.isPresent() && shard.isEmpty()) {
        index.deleteShards(header.segment(), header.index(), header.index() + 1);
        index.markFileCorrupt(stored.fileId());
      }
      recordResult(
          header.segment(),
          header.index(),
          shard.isPresent(),
          () -> directory.getFilePath(stored.fileId()));
    }
    return shard;
  }

  private void recordResult(
      SegmentId segment, long entryIndex, boolean isIntact, Supplier<String> path) {
    UnreadableShards unreadable = index.getUnreadableShards();
    if (isIntact) {
      unreadable.removeShards(segment, entryIndex, entryIndex + 1);
    } else if (neededRanges.apply(segment).contains(entryIndex)) {
      if (unreadable.getIndexes(segment).isEmpty()) {
        LOG.warn(
            "entry {} of log {} is corrupt or unreadable in {}",
            entryIndex,
            segment.log(),
            path.get());
      }
      unreadable.addShard(segment, entryIndex);
      onCorruption.run();
    }
  }
}
