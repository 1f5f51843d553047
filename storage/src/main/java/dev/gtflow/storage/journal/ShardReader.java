package dev.gtflow.storage.journal;

import dev.gtflow.protocol.cluster.SegmentId;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.wire.Bytes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads and verifies shards for the main loop, and scrubs the whole journal once a day. */
final class ShardReader {
  private static final Logger LOG = LoggerFactory.getLogger(ShardReader.class);
  private static final int SCRUB_STEP_BYTES = 2 << 20;
  private static final long SCRUB_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long SCRUB_INTERVAL_NANOS = TimeUnit.DAYS.toNanos(1);

  private final EventLoop mainLoop;
  private final EventLoop diskLoop;
  private final JournalDirectory directory;
  private final ShardIndex index;
  private final Runnable onCorruption;
  private final Map<SegmentId, Long> lastCorruptIndexes = new TreeMap<>();
  private Iterator<StoredShard> unscrubbedShards = Collections.emptyIterator();
  private long scrubbedFileId;

  ShardReader(
      EventLoop mainLoop,
      EventLoop diskLoop,
      JournalDirectory directory,
      ShardIndex index,
      Runnable onCorruption) {
    this.mainLoop = mainLoop;
    this.diskLoop = diskLoop;
    this.directory = directory;
    this.index = index;
    this.onCorruption = onCorruption;
  }

  /**
   * Reads shards that are live now. Their files are recycled on the same loop, so not before this
   * read has finished.
   */
  void readUnverified(List<StoredShard> shards, Consumer<List<Optional<Bytes>>> callback) {
    diskLoop.execute(
        () -> {
          List<Optional<Bytes>> data = directory.readShards(shards);
          mainLoop.execute(() -> callback.accept(data));
        });
  }

  /** Reads the shards, and returns those that precede the first corrupt one. */
  void readVerified(List<StoredShard> shards, Consumer<List<Shard>> callback) {
    readUnverified(
        shards,
        data -> {
          List<Shard> intactPrefix = new ArrayList<>();
          for (int i = 0; i < shards.size(); i++) {
            ShardHeader header = shards.get(i).header();
            if (header.isTombstone() || data.get(i).filter(header::matchesData).isEmpty()) {
              recordCorruption(shards.get(i));
            } else if (intactPrefix.size() == i) {
              intactPrefix.add(
                  new Shard(header.shardIndex(), header.entryLength(), data.get(i).orElseThrow()));
            }
          }
          callback.accept(intactPrefix);
        });
  }

  /** Returns the segments that have a live shard which failed its checksum. */
  List<SegmentId> listCorruptSegments() {
    lastCorruptIndexes
        .entrySet()
        .removeIf(entry -> index.findShard(entry.getKey(), entry.getValue()) == null);
    return List.copyOf(lastCorruptIndexes.keySet());
  }

  void startScrub() {
    scrubbedFileId = 0;
    continueScrub(index.getLastFileId());
  }

  private void continueScrub(long lastFileId) {
    if (!unscrubbedShards.hasNext()) {
      List<StoredShard> shards = index.listShardsOfNextFile(scrubbedFileId);
      if (shards.isEmpty() || shards.get(0).fileId() > lastFileId) {
        mainLoop.schedule(SCRUB_INTERVAL_NANOS, this::startScrub);
        return;
      }
      scrubbedFileId = shards.get(0).fileId();
      unscrubbedShards = shards.iterator();
    }
    readVerified(
        ShardIndex.takeShards(unscrubbedShards, SCRUB_STEP_BYTES).stream()
            .filter(index::isLive)
            .toList(),
        shards -> mainLoop.schedule(SCRUB_STEP_NANOS, () -> continueScrub(lastFileId)));
  }

  /** Requests the repair of a shard that is corrupt or unreadable. */
  void recordCorruption(StoredShard shard) {
    ShardHeader header = shard.header();
    if (!lastCorruptIndexes.containsKey(header.segment())) {
      LOG.warn(
          "entry {} of log {} is corrupt in {}",
          header.index(),
          header.segment().log(),
          directory.getFilePath(shard.fileId()));
    }
    lastCorruptIndexes.merge(header.segment(), header.index(), Math::max);
    onCorruption.run();
  }
}
