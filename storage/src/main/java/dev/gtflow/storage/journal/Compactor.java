package dev.gtflow.storage.journal;

import dev.gtflow.protocol.cluster.SegmentId;
import dev.gtflow.protocol.env.DiskFile;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.storage.StorageSettings;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Moves live shards, one step at a time: the oldest into extents when the index has too many, and
 * those of sparse or corrupt files to the end of the journal. Main loop only.
 */
final class Compactor {
  private static final int STEPS_PER_FILE = 16;
  private static final int EVICTION_STEP_BYTES = 4 << 20;
  private static final long ALLOWED_GARBAGE_FILE_COUNT = 8;
  private static final int MAX_LIVE_RATIO_ON_FULL_DISK = 3;
  private static final int SHARDS_PER_BATCH = 8;
  private static final int MIN_BATCH_LIMIT = 64;
  private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final EventLoop mainLoop;
  private final ShardIndex index;
  private final ShardReader reader;
  private final GroupCommitter committer;
  private final ExtentStore extents;
  private final StorageSettings settings;
  private final long indexedShardCount;
  private boolean isCompacting;
  private boolean isEvicting;

  /** Set when the disk is full, until all files that qualify then are compacted. */
  private boolean isReclaimingSpace;

  /** Shards beyond {@code indexedShardCount} are moved into extents. */
  Compactor(
      EventLoop mainLoop,
      ShardIndex index,
      ShardReader reader,
      GroupCommitter committer,
      ExtentStore extents,
      StorageSettings settings,
      long indexedShardCount) {
    this.mainLoop = mainLoop;
    this.index = index;
    this.reader = reader;
    this.committer = committer;
    this.extents = extents;
    this.settings = settings;
    this.indexedShardCount = indexedShardCount;
  }

  /** Starts the steps that are due. */
  void moveShards() {
    compactFiles();
    evictShards();
  }

  private void compactFiles() {
    if (isCompacting) {
      return;
    }
    List<StoredShard> stored = selectShardsToCompact();
    if (stored.isEmpty()) {
      return;
    }
    isCompacting = true;
    reader.readShards(
        stored,
        shards -> {
          for (int i = 0; i < stored.size(); i++) {
            if (shards.get(i).isPresent() && index.isLive(stored.get(i))) {
              committer.addShard(stored.get(i).header(), shards.get(i).orElseThrow().data(), false);
            }
          }
          committer.awaitCommit(
              () ->
                  scheduleNextStep(
                      stored,
                      () -> {
                        isCompacting = false;
                        compactFiles();
                      }));
        });
  }

  private List<StoredShard> selectShardsToCompact() {
    boolean isDiskFull = committer.findWriteFailure().isPresent();
    if (isReclaimingSpace || isDiskFull) {
      // A file is released only once all its shards are copied, so they must fit into the reserve.
      long maxLiveBytes = isDiskFull ? settings.reservedDiskBytes() * 3 / 4 : Long.MAX_VALUE;
      List<StoredShard> shards =
          takeStep(index.streamShardsOfSparseFiles(MAX_LIVE_RATIO_ON_FULL_DISK, maxLiveBytes));
      isReclaimingSpace = !shards.isEmpty();
      return shards;
    }
    if (index.hasExcessGarbage(ALLOWED_GARBAGE_FILE_COUNT * settings.journalFileBytes())) {
      return takeStep(index.streamShardsOfSparseFiles(1, Long.MAX_VALUE));
    }
    return index.findCorruptFileId().isPresent()
        ? takeStep(index.streamShardsOfCorruptFiles())
        : List.of();
  }

  private List<StoredShard> takeStep(Stream<StoredShard> shards) {
    return ShardIndex.takeShards(
        shards.iterator(),
        Math.max(DiskFile.PAGE_BYTES, settings.journalFileBytes() / STEPS_PER_FILE));
  }

  private void evictShards() {
    if (isEvicting || !isEvictionDue()) {
      return;
    }
    ShardHeader oldest = index.findOldestShard(this::isEvictable).orElse(null);
    if (oldest == null) {
      return;
    }
    isEvicting = true;
    List<StoredShard> stored =
        ShardIndex.takeShards(
            index
                .streamShards(oldest.segment(), ExtentFile.getRange(oldest.index()))
                .filter(shard -> isEvictable(shard.header()))
                .iterator(),
            EVICTION_STEP_BYTES);
    reader.readShards(stored, shards -> writeExtent(oldest.segment(), stored, shards));
  }

  private void writeExtent(
      SegmentId segment, List<StoredShard> stored, List<Optional<Shard>> shards) {
    NavigableMap<Long, Shard> intactShards = new TreeMap<>();
    for (int i = 0; i < stored.size(); i++) {
      long entryIndex = stored.get(i).header().index();
      // A repair may have replaced the shard by one with another shard index.
      if (index.isLive(stored.get(i)) && !extents.isWritePending(segment, entryIndex)) {
        shards.get(i).ifPresent(shard -> intactShards.put(entryIndex, shard));
      }
    }
    if (intactShards.isEmpty()) {
      endEviction(stored);
      return;
    }
    extents.writeShards(
        segment,
        intactShards,
        freeBytes -> settings.reservedDiskBytes(),
        isDurable -> {
          if (isDurable) {
            intactShards
                .keySet()
                .forEach(entryIndex -> index.deleteShards(segment, entryIndex, entryIndex + 1));
            committer.scheduleWrite();
          }
          endEviction(stored);
        });
  }

  private void endEviction(List<StoredShard> stored) {
    scheduleNextStep(
        stored,
        () -> {
          isEvicting = false;
          evictShards();
        });
  }

  /** Delays {@code step} if a failed read or write has left one of {@code moved} in its file. */
  private void scheduleNextStep(List<StoredShard> moved, Runnable step) {
    mainLoop.schedule(moved.stream().anyMatch(index::isLive) ? RETRY_NANOS : 0, step);
  }

  /** The shard count bounds the heap. The batch count bounds the start-up scan's random reads. */
  private boolean isEvictionDue() {
    return index.getShardCount() > indexedShardCount
        || index.countBatchesOfCompleteFiles()
            > Math.max(MIN_BATCH_LIMIT, indexedShardCount / SHARDS_PER_BATCH);
  }

  private boolean isEvictable(ShardHeader header) {
    return !header.isPlaceholder()
        && header.index() < index.getMarks(header.segment().log()).durableIndex()
        && !index.getUnreadableShards().containsShard(header.segment(), header.index());
  }
}
