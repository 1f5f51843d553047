package dev.gtflow.storage.journal;

import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.SegmentId;
import dev.gtflow.protocol.env.Disk;
import dev.gtflow.protocol.env.Environment;
import dev.gtflow.protocol.metrics.Counter;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.storage.StorageSettings;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the shards and marks of many logs in one sequence of files, with one sync per batch, and
 * moves old shards into extents. Main loop only. The disk is accessed on two loops of the journal's
 * own, so that history and repair never queue ahead of a batch.
 */
public final class Journal {
  private static final Logger LOG = LoggerFactory.getLogger(Journal.class);

  /** The capacity and the free space of a file system; both are 0 if they are unknown. */
  public record DiskSpace(long totalBytes, long freeBytes) {}

  private final JournalDirectory directory;
  private final JournalStartup startup;
  private final ShardIndex index;
  private final StorageSettings settings;
  private final Runnable onCorruption;
  private final DiskLoop batchLoop;
  private final DiskLoop historyLoop;
  private final GroupCommitter committer;
  private final ExtentStore extents;
  private final ExtentAppender extentAppender;
  private final ShardReader batchReader;
  private final ShardReader historyReader;
  private final Compactor compactor;
  private final Scrubber scrubber;
  private final MissingFileDetector missingFileDetector;
  private final Counter corruptionCounter;
  private Function<SegmentId, IndexRange> publishedRanges = segment -> IndexRange.ALL;

  private Journal(
      Environment environment,
      DiskLoop batchLoop,
      JournalDirectory directory,
      LogId.Kind kind,
      JournalStartup startup,
      StorageSettings settings,
      Metrics metrics,
      Runnable onCorruption) {
    this.batchLoop = batchLoop;
    this.directory = directory;
    this.settings = settings;
    this.onCorruption = onCorruption;
    this.startup = startup;
    index = startup.getScan().index();
    historyLoop = createDiskLoop(environment, directory.getExtents().path());
    extents =
        new ExtentStore(
            historyLoop, directory.getExtents(), startup.getExtentGroups(), this::getNeededRange);
    extentAppender =
        new ExtentAppender(
            extents,
            environment.getMemoryBudget().createShare(),
            settings,
            this::sumLiveBytes,
            metrics);
    // Files are recycled on the batch loop, so a read there finds every shard that was live.
    batchReader =
        new ShardReader(batchLoop, directory, index, this::getNeededRange, this::handleCorruption);
    historyReader =
        new ShardReader(
            historyLoop, directory, index, this::getNeededRange, this::handleCorruption);
    committer =
        new GroupCommitter(
            environment,
            batchLoop.loop(),
            directory,
            index,
            settings,
            metrics,
            this::startMaintenance);
    compactor =
        new Compactor(
            environment.getMainLoop(),
            index,
            historyReader,
            committer,
            extents,
            settings,
            settings.getIndexedShardCount(kind));
    missingFileDetector =
        new MissingFileDetector(
            historyLoop, directory, index, extents, this::getNeededRange, this::handleCorruption);
    JournalDirectory uncached =
        new JournalDirectory(directory.disk().createUncachedView(), directory.path());
    scrubber =
        new Scrubber(
            historyLoop,
            uncached,
            index,
            extents,
            new ShardReader(
                historyLoop, uncached, index, this::getNeededRange, this::handleCorruption),
            environment.createRandom(),
            () -> findReadFailure().isPresent(),
            this::handleCorruption);
    metrics.gauge(
        "gtflow_journal_live_bytes",
        "Stored bytes that are still needed, extents included.",
        () -> (double) sumLiveBytes(),
        "journal",
        directory.path());
    metrics.gauge(
        "gtflow_journal_indexed_shards",
        "Shards whose location is held in memory.",
        () -> (double) index.getShardCount(),
        "journal",
        directory.path());
    corruptionCounter =
        metrics.counter(
            "gtflow_journal_corruptions_total",
            "Findings of corrupt or unreadable data.",
            "journal",
            directory.path());
    corruptionCounter.add(findDamage().stream().count() + listCorruptSegments().size());
    findDamage().ifPresent(damage -> LOG.warn("the journal is damaged: {}", damage));
    for (SegmentId segment : listCorruptSegments()) {
      LOG.warn("{} has lost shards of log {}", directory.path(), segment.log());
    }
  }

  /**
   * Loads the journal for logs of {@code kind}, and changes no file until {@link #startWriting}.
   * The future completes on the main loop.
   */
  public static CompletableFuture<Journal> open(
      Environment environment,
      LogId.Kind kind,
      StorageSettings settings,
      Metrics metrics,
      Runnable onCorruption) {
    CompletableFuture<Journal> result = new CompletableFuture<>();
    JournalDirectory directory = JournalDirectory.ofKind(environment.getDisk(), kind);
    DiskLoop batchLoop = createDiskLoop(environment, directory.path());
    batchLoop.submit(
        () -> new JournalStartup(directory),
        startup ->
            result.complete(
                new Journal(
                    environment,
                    batchLoop,
                    directory,
                    kind,
                    startup,
                    settings,
                    metrics,
                    onCorruption)),
        failure ->
            environment.halt(
                new UncheckedIOException(
                    "cannot read the journal in " + directory.path(), failure)));
    return result;
  }

  /**
   * Deletes unused files and starts the scrub. The journal may be used once the future completes; a
   * later start then no longer reports the present damage.
   *
   * @param publishedRanges returns the entries of a segment that the metadata does not exclude for
   *     good
   */
  public CompletableFuture<Void> startWriting(
      long clusterId, Function<SegmentId, IndexRange> publishedRanges) {
    this.publishedRanges = publishedRanges;
    committer.setClusterId(clusterId);
    CompletableFuture<Void> result = new CompletableFuture<>();
    Runnable onReady =
        () -> {
          startup.getScan().lastBatch().ifPresent(committer::scheduleSuccessor);
          scrubber.startPass();
          missingFileDetector.scheduleCheck();
          result.complete(null);
        };
    startup.prepareFiles(
        batchLoop, findDamage().isEmpty() ? onReady : () -> committer.forceCommit(onReady));
    return result;
  }

  /** Returns the number of batches ever synced. Only a loss of data lowers it. */
  public long getPosition() {
    return index.getPosition();
  }

  /** Returns the cluster that wrote the last batch, or 0 if it is unknown or nothing is stored. */
  public long getClusterId() {
    return startup.getScan().getClusterId();
  }

  /** Returns the loss of a batch with unknown content that was found at start-up, if any. */
  public Optional<String> findDamage() {
    return startup.getScan().damage();
  }

  public long sumLiveBytes() {
    return index.sumLiveBytes() + extents.sumBytes();
  }

  /** Passes on parts of {@link #sumLiveBytes}, each with its log. */
  public void visitLiveBytes(ObjLongConsumer<LogId> visitor) {
    index.visitLiveBytes(visitor);
    extents.visitBytes(visitor);
  }

  public long getCorruptionCount() {
    return corruptionCounter.get();
  }

  public void measureSpace(Consumer<DiskSpace> callback) {
    Disk disk = directory.disk();
    historyLoop.submit(
        () -> new DiskSpace(disk.getTotalBytes(), disk.getFreeBytes()),
        callback,
        failure -> callback.accept(new DiskSpace(0, 0)));
  }

  /** Returns why no more shards can be stored, if that is the case. */
  public Optional<String> findRefusalCause() {
    return startup.findWriteFailure().or(committer::findWriteFailure);
  }

  /** Returns why no shard can be read, if that is the case. */
  public Optional<String> findReadFailure() {
    return missingFileDetector.findReadFailure();
  }

  /** Returns a description of a full, slow or corrupt disk. */
  public Optional<String> findProblem() {
    return findRefusalCause()
        .or(committer::findSlowWrite)
        .or(extents::findWriteFailure)
        .or(
            () ->
                index
                    .findCorruptFileId()
                    .map(
                        id ->
                            "disk is corrupt: " + directory.getFilePath(id) + " is being replaced"))
        .or(
            () ->
                Optional.of(
                        "journal index is full: shards are not being moved into extents fast enough")
                    .filter(unused -> isIndexFull()));
  }

  /** Returns whether the write queue is at its bound, so that requests must be dropped. */
  public boolean isOverloaded() {
    return committer.isOverloaded();
  }

  public int getLargestQueuedShardBytes() {
    return committer.getLargestQueuedShardBytes();
  }

  /** Returns whether new shards must wait for old ones to be moved into extents. */
  public boolean isIndexFull() {
    return index.getShardCount() >= settings.maxShardCount();
  }

  public List<SegmentId> listCorruptSegments() {
    return index.getUnreadableShards().listSegments();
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

  /**
   * Stores a shard with its log's marks, and reports whether both became durable. While {@link
   * #findRefusalCause} is present, it uses the disk's reserve.
   */
  public void writeShard(
      SegmentId segment, long entryIndex, Shard shard, LogMarks marks, Consumer<Boolean> callback) {
    committer.addMarks(segment.log(), marks);
    if (!index.isStoredOrDeleted(segment, entryIndex)) {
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
          findRefusalCause().isEmpty());
    }
    committer.awaitCommit(() -> callback.accept(index.isStoredOrDeleted(segment, entryIndex)));
  }

  /** Starts to write the queued shards at most {@code delayNanos} after the first of them. */
  public void limitSyncDelay(long delayNanos) {
    committer.limitDelay(delayNanos);
  }

  /** Returns whether {@link #appendToExtent} is at its bound, so that requests must be dropped. */
  public boolean isExtentQueueFull() {
    return extentAppender.isOverloaded();
  }

  /**
   * Writes a new shard of a state log, and reports whether it became durable. It counts as stored
   * only after {@link #writePlaceholder}. Unless it {@code isCached}, it bypasses the page cache.
   */
  public void appendToExtent(
      SegmentId segment,
      long entryIndex,
      Shard shard,
      boolean mayUseReserve,
      boolean isCached,
      Consumer<Boolean> callback) {
    if (index.isStoredOrDeleted(segment, entryIndex)) {
      callback.accept(true);
    } else {
      extentAppender.appendShard(segment, entryIndex, shard, mayUseReserve, isCached, callback);
    }
  }

  /**
   * Like {@link #writeShard}, for a shard that is in its extent. The journal gets an empty shard in
   * its place, from which recovery learns of it, until the entry is known to be durable.
   */
  public void writePlaceholder(
      SegmentId segment, long entryIndex, Shard shard, LogMarks marks, Consumer<Boolean> callback) {
    writeShard(
        segment,
        entryIndex,
        new Shard(shard.shardIndex(), shard.entryLength(), Bytes.EMPTY),
        marks,
        isStored ->
            callback.accept(isStored || entryIndex < index.getMarks(segment.log()).durableIndex()));
  }

  /**
   * Returns the entries that one call of {@link #restoreShards} can store together with {@code
   * index}.
   */
  public static IndexRange getExtentRange(long index) {
    return ExtentFile.getRange(index);
  }

  /**
   * Writes repaired shards directly into one extent, and reports whether they became durable. The
   * entries must be below {@code marks.durableIndex()}.
   */
  public void restoreShards(
      SegmentId segment,
      NavigableMap<Long, Shard> shards,
      LogMarks marks,
      Consumer<Boolean> callback) {
    long storedBytes = sumLiveBytes();
    Consumer<Boolean> onWritten =
        isDurable -> {
          if (isDurable) {
            shards
                .keySet()
                .forEach(entryIndex -> index.deleteShards(segment, entryIndex, entryIndex + 1));
            // The batch raises the position, which exposes a copy of the disk from before this
            // write.
            committer.forceCommit(() -> callback.accept(true));
          } else {
            callback.accept(false);
          }
        };
    writeMarks(
        segment.log(),
        marks,
        () ->
            extents.writeShards(
                segment,
                shards,
                freeBytes -> settings.getRepairReserveBytes(storedBytes + freeBytes),
                onWritten));
  }

  /**
   * Returns the ascending indexes, from the log's durable index on, of the shards that were stored,
   * readable or not.
   */
  public long[] listTailIndexes(SegmentId segment) {
    return index.streamStoredIndexes(segment, getMarks(segment.log()).durableIndex()).toArray();
  }

  /** Passes on the readable shards of {@link #listTailIndexes} up to about {@code maxBytes}. */
  public void readTail(SegmentId segment, int maxBytes, Consumer<Map<Long, Shard>> callback) {
    IndexRange tail = new IndexRange(getMarks(segment.log()).durableIndex(), Long.MAX_VALUE);
    List<StoredShard> stored =
        ShardIndex.takeShards(
            index
                .streamShards(segment, tail)
                .filter(shard -> !shard.header().isPlaceholder())
                .takeWhile(shard -> shard.header().length() <= maxBytes)
                .iterator(),
            maxBytes);
    if (stored.isEmpty()) {
      callback.accept(Map.of());
      return;
    }
    batchReader.readShards(
        stored,
        shards -> {
          Map<Long, Shard> readable = new TreeMap<>();
          for (int position = 0; position < stored.size(); position++) {
            long entryIndex = stored.get(position).header().index();
            shards.get(position).ifPresent(shard -> readable.put(entryIndex, shard));
          }
          callback.accept(readable);
        });
  }

  /**
   * Passes on the entries within {@code range} whose shard {@code shardIndex} is stored and not
   * known to be unreadable.
   */
  public void listShards(
      SegmentId segment, int shardIndex, IndexRange range, Consumer<IndexRanges> callback) {
    // Listed first, because shards move from the index into extents.
    IndexRanges indexes = new IndexRanges();
    IndexRanges otherShards = new IndexRanges();
    index
        .streamShards(segment, range)
        .map(StoredShard::header)
        .filter(header -> !header.isPlaceholder())
        .forEach(
            header ->
                (header.shardIndex() == shardIndex ? indexes : otherShards)
                    .addIndex(header.index()));
    historyLoop.submit(
        () -> directory.getExtents().listIndexes(segment, range, stored -> stored == shardIndex),
        extentIndexes -> {
          indexes.addBounds(extentIndexes.toBounds());
          indexes.removeAll(index.getUnreadableShards().getIndexes(segment));
          // A read prefers them to an extent.
          indexes.removeAll(otherShards);
          callback.accept(indexes);
        });
  }

  /** Reads consecutive shards, at most up to the first that is missing or corrupt. */
  public CompletableFuture<List<Shard>> readShards(
      SegmentId segment, long fromIndex, long endIndex, int maxBytes) {
    CompletableFuture<List<Shard>> result = new CompletableFuture<>();
    Consumer<Stream<Optional<Shard>>> onRead =
        shards ->
            result.complete(
                shards.takeWhile(Optional::isPresent).map(Optional::orElseThrow).toList());
    if (segment.log().kind() == LogId.Kind.STATE
        || (index.findShard(segment, fromIndex) == null
            && extents.mayHaveShard(segment, fromIndex))) {
      historyReader.readExtent(
          segment,
          new IndexRange(fromIndex, endIndex),
          maxBytes,
          shards ->
              onRead.accept(
                  LongStream.range(fromIndex, endIndex)
                      .mapToObj(entryIndex -> shards.getOrDefault(entryIndex, Optional.empty()))));
    } else {
      Iterator<StoredShard> consecutive =
          LongStream.range(fromIndex, endIndex)
              .mapToObj(entryIndex -> index.findShard(segment, entryIndex))
              .takeWhile(Objects::nonNull)
              .iterator();
      batchReader.readPrefix(
          ShardIndex.takeShards(consecutive, maxBytes), shards -> onRead.accept(shards.stream()));
    }
    return result;
  }

  /**
   * Deletes the shards that are no longer needed. Nothing records that, so shards may return at a
   * restart, until the next call.
   */
  public void collectGarbage(Predicate<LogId> isDeleted) {
    for (SegmentId segment : index.listSegmentIds()) {
      IndexRange needed = getNeededRange(segment);
      index.deleteShards(segment, 0, needed.start());
      index.deleteShards(segment, needed.end(), Long.MAX_VALUE);
    }
    index.deleteMarks(isDeleted);
    committer.scheduleWrite();
    startMaintenance();
  }

  /**
   * Deletes the appended shards of each segment that this server has left and rejoined with another
   * shard index. They return at a restart, and would hide or overwrite the repaired shards in
   * extents.
   *
   * @param shardIndexes returns this server's present shard index in a segment, if it is known
   */
  public void deleteSupersededShards(Function<SegmentId, OptionalInt> shardIndexes) {
    for (SegmentId segment : index.listSegmentIds()) {
      shardIndexes
          .apply(segment)
          .ifPresent(shardIndex -> index.deleteSupersededShards(segment, shardIndex));
    }
  }

  private static DiskLoop createDiskLoop(Environment environment, String path) {
    return new DiskLoop(environment.createLoop(path.replace('/', '-')), environment.getMainLoop());
  }

  private IndexRange getNeededRange(SegmentId segment) {
    return publishedRanges.apply(segment).sliceFrom(index.getMarks(segment.log()).deleteIndex());
  }

  private void startMaintenance() {
    compactor.moveShards();
    extents.scheduleCollection();
  }

  private void handleCorruption() {
    corruptionCounter.increment();
    committer.scheduleWrite();
    compactor.moveShards();
    onCorruption.run();
  }

  /** Returns whether writes are slow, or fail for some shards. */
  public boolean hasImpairedWrites() {
    return committer.findSlowWrite().or(extents::findWriteFailure).isPresent();
  }
}
