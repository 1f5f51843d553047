package dev.gtflow.storage.journal;

import dev.gtflow.protocol.cluster.LogCatalog;
import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.Segment;
import dev.gtflow.protocol.cluster.SegmentId;
import dev.gtflow.protocol.env.Environment;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.storage.StorageSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * Stores the shards and marks of many logs in one sequence of files, with one sync per batch. Main
 * loop only; the disk is accessed on a loop of the journal's own.
 */
public final class Journal {
  private static final long MAX_QUEUED_BYTES = 64 << 20;
  private static final int MAX_CALLBACK_COUNT = 1 << 16;
  private static final int COMPACTION_STEP_BYTES = 2 << 20;
  private static final long ALLOWED_GARBAGE_FILE_COUNT = 8;

  private final ShardIndex index;
  private final Optional<String> damage;
  private final StorageSettings settings;
  private final GroupCommitter committer;
  private final ShardReader reader;
  private boolean isCompacting;

  private Journal(
      Environment environment,
      EventLoop diskLoop,
      JournalDirectory directory,
      JournalScanner.Result content,
      StorageSettings settings,
      Metrics metrics,
      Runnable onCorruption) {
    this.settings = settings;
    index = content.index();
    damage = content.damage();
    reader = new ShardReader(environment.getMainLoop(), diskLoop, directory, index, onCorruption);
    committer =
        new GroupCommitter(
            environment, diskLoop, directory, index, settings, metrics, this::compactFiles);
    metrics.gauge(
        "gtflow_journal_live_bytes",
        "Stored bytes that are still needed.",
        () -> (double) index.sumLiveBytes(),
        "journal",
        directory.path());
    reader.startScrub();
  }

  /** Loads the journal in the directory {@code path}. The future completes on the main loop. */
  public static CompletableFuture<Journal> open(
      Environment environment,
      String path,
      StorageSettings settings,
      Metrics metrics,
      Runnable onCorruption) {
    CompletableFuture<Journal> result = new CompletableFuture<>();
    EventLoop diskLoop = environment.createLoop(path.replace('/', '-'));
    JournalDirectory directory = new JournalDirectory(environment.getDisk(), path);
    diskLoop.execute(
        () -> {
          JournalScanner.Result content;
          try {
            content = JournalScanner.scanJournal(directory);
          } catch (IOException e) {
            environment.halt(new UncheckedIOException("cannot read the journal in " + path, e));
            return;
          }
          EventLoop mainLoop = environment.getMainLoop();
          mainLoop.execute(
              () ->
                  result.complete(
                      new Journal(
                          environment,
                          diskLoop,
                          directory,
                          content,
                          settings,
                          metrics,
                          onCorruption)));
        });
    return result;
  }

  /** Returns the number of batches ever synced. Only a loss of data lowers it. */
  public long getPosition() {
    return index.getPosition();
  }

  /** Returns the loss of durable batches that was found at start-up, if any. */
  public Optional<String> findDamage() {
    return damage;
  }

  /** Returns why no more shards can be stored, if that is the case. */
  public Optional<String> findRefusalCause() {
    if (index.getShardCount() >= settings.maxShardCount()) {
      return Optional.of(
          "journal index is full at "
              + settings.maxShardCount()
              + " shards; enlarge the heap or trim sinks");
    }
    return committer.findWriteFailure();
  }

  /** Returns a description of a full or slow disk. */
  public Optional<String> findProblem() {
    return findRefusalCause().or(committer::findSlowWrite);
  }

  /** Returns whether the write queue is at its bound, so that requests must be dropped. */
  public boolean isOverloaded() {
    return committer.getQueuedBytes() >= MAX_QUEUED_BYTES
        || committer.getCallbackCount() >= MAX_CALLBACK_COUNT;
  }

  public List<SegmentId> listCorruptSegments() {
    return reader.listCorruptSegments();
  }

  /** Returns the log's marks, including those that are not durable yet. */
  public LogMarks getMarks(LogId log) {
    return committer.getAcceptedMarks(log);
  }

  /**
   * Raises the log's marks. When {@code onDurable} runs, each shard of a lower epoch that was
   * accepted earlier is durable or will never be.
   */
  public void writeMarks(LogId log, LogMarks marks, Runnable onDurable) {
    if (index.getMarks(log).includesMarks(marks)) {
      onDurable.run();
    } else {
      committer.addMarks(log, marks);
      committer.awaitCommit(onDurable);
    }
  }

  /** Stores a shard with its log's marks, and reports whether both became durable. */
  public void writeShard(
      SegmentId segment, long entryIndex, Shard shard, LogMarks marks, Consumer<Boolean> callback) {
    committer.addMarks(segment.log(), marks);
    if (!isStoredOrDeleted(segment, entryIndex)) {
      Bytes data = shard.data();
      committer.addShard(
          new ShardHeader(
              segment,
              entryIndex,
              shard.shardIndex(),
              shard.entryLength(),
              data.length(),
              data.computeChecksum()),
          data,
          true);
    }
    committer.awaitCommit(() -> callback.accept(isStoredOrDeleted(segment, entryIndex)));
  }

  /** Returns the ascending indexes of the segment's durable shards, intact or not. */
  public long[] listIndexes(SegmentId segment, long fromIndex) {
    return index.listIndexes(segment, fromIndex);
  }

  /** Reads consecutive shards, up to the first that is missing or corrupt. */
  public CompletableFuture<List<Shard>> readShards(
      SegmentId segment, long fromIndex, long endIndex, int maxBytes) {
    Iterator<StoredShard> consecutive =
        LongStream.range(fromIndex, endIndex)
            .mapToObj(entryIndex -> index.findShard(segment, entryIndex))
            .takeWhile(Objects::nonNull)
            .iterator();
    CompletableFuture<List<Shard>> result = new CompletableFuture<>();
    reader.readVerified(ShardIndex.takeShards(consecutive, maxBytes), result::complete);
    return result;
  }

  /**
   * Deletes what committed metadata excludes for good. Nothing records that, so shards may return
   * at a restart, until the next call.
   */
  public void collectGarbage(LogCatalog catalog) {
    for (SegmentId segment : List.copyOf(index.getSegmentIds())) {
      index.deleteShards(segment, findFirstNeededIndex(catalog, segment));
    }
    index.deleteMarks(catalog::isDeleted);
    committer.scheduleWrite();
    compactFiles();
  }

  // Segments are published in the order of their identifiers, so one that is not in the segment
  // list may still be published unless the segment list has a higher one.
  private static long findFirstNeededIndex(LogCatalog catalog, SegmentId id) {
    boolean isExcluded = catalog.isDeleted(id.log());
    for (Segment segment : catalog.getSegmentList(id.log()).segments()) {
      if (segment.id().equals(id)) {
        return segment.firstIndex();
      }
      isExcluded |= segment.id().compareTo(id) > 0;
    }
    return isExcluded ? Long.MAX_VALUE : 0;
  }

  private boolean isStoredOrDeleted(SegmentId segment, long entryIndex) {
    return index.findShard(segment, entryIndex) != null
        || entryIndex < index.getMarks(segment.log()).deleteIndex();
  }

  private void compactFiles() {
    if (isCompacting) {
      return;
    }
    long garbageFileCount =
        committer.findWriteFailure().isPresent() ? 1 : ALLOWED_GARBAGE_FILE_COUNT;
    List<StoredShard> shards =
        index.selectShardsToMove(
            garbageFileCount * settings.journalFileBytes(), COMPACTION_STEP_BYTES);
    if (shards.isEmpty()) {
      return;
    }
    isCompacting = true;
    reader.readUnverified(
        shards,
        data -> {
          for (int i = 0; i < shards.size(); i++) {
            moveShard(shards.get(i), data.get(i));
          }
          committer.awaitCommit(() -> isCompacting = false);
        });
  }

  // A corrupt shard becomes a tombstone: dropped it would look absent, and copied, like a torn
  // write. An unreadable shard may be intact, so it stays until it is read or repaired.
  private void moveShard(StoredShard shard, Optional<Bytes> data) {
    if (data.isEmpty()) {
      reader.recordCorruption(shard);
    } else if (index.isLive(shard)) {
      ShardHeader header = shard.header();
      boolean isIntact = header.matchesData(data.get());
      committer.addShard(
          isIntact ? header : header.toTombstone(), isIntact ? data.get() : Bytes.EMPTY, false);
    }
  }
}
