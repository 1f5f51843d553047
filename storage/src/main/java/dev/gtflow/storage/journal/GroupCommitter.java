package dev.gtflow.storage.journal;

import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.Environment;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.env.MemoryBudget;
import dev.gtflow.protocol.metrics.Counter;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.metrics.PhaseTimer;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.storage.StorageSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Collects writes on the main loop while the previous batch is being synced, and applies each batch
 * to the index once it is durable.
 */
final class GroupCommitter {
  private static final Logger LOG = LoggerFactory.getLogger(GroupCommitter.class);
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long SLOW_WRITE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
  private static final long SLOW_REPORT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long DELAY_NANOS_PER_LOG = TimeUnit.MICROSECONDS.toNanos(600);
  private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long SUCCESSOR_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long MAX_QUEUED_BYTES = 64 << 20;
  private static final int MAX_CALLBACK_COUNT = 1 << 16;
  private static final int MAX_DELAYED_BYTES = 1 << 20;

  private static final class PendingBatch {
    final Map<LogId, LogMarks> marks = new LinkedHashMap<>();
    final Map<ShardHeader, Bytes> shards = new LinkedHashMap<>();
    final List<Runnable> callbacks = new ArrayList<>();
    long byteCount;
    long firstShardNanos;
    long maxDelayNanos = MAX_DELAY_NANOS;
    Cancellable delayTimer = Cancellable.NONE;
    boolean hasNewShards;
    boolean isRequired;
  }

  private final Environment environment;
  private final EventLoop mainLoop;
  private final EventLoop diskLoop;
  private final RandomGenerator random;
  private final JournalWriter writer;
  private final ShardIndex index;
  private final MemoryBudget budget;
  private final int fileBytes;
  private final Runnable onCommit;
  private final Counter syncCounter;
  private final Counter byteCounter;
  private final PhaseTimer queueTimer;
  private final PhaseTimer syncTimer;
  private PendingBatch collecting = new PendingBatch();
  private @Nullable PendingBatch writing;
  private boolean isScheduled;
  private boolean isProbeScheduled;
  private long clusterId;
  private long fileId;
  private Optional<String> writeFailure = Optional.empty();
  private long writeStartNanos;
  private long slowWriteNanos;
  private long slowReportEndNanos;

  GroupCommitter(
      Environment environment,
      EventLoop diskLoop,
      JournalDirectory directory,
      ShardIndex index,
      StorageSettings settings,
      Metrics metrics,
      Runnable onCommit) {
    this.environment = environment;
    this.diskLoop = diskLoop;
    this.index = index;
    this.onCommit = onCommit;
    mainLoop = environment.getMainLoop();
    random = environment.createRandom();
    writer = new JournalWriter(directory, settings);
    budget = environment.getMemoryBudget().createShare();
    fileBytes = settings.journalFileBytes();
    queueTimer = new PhaseTimer(metrics, "journal", "queue");
    syncTimer = new PhaseTimer(metrics, "journal", "sync");
    syncCounter =
        metrics.counter("gtflow_journal_syncs_total", "Journal batches written and synced.");
    byteCounter =
        metrics.counter(
            "gtflow_journal_written_bytes_total", "Shard bytes written, compaction included.");
  }

  void setClusterId(long clusterId) {
    this.clusterId = clusterId;
  }

  /** Returns the log's marks, including those that are not durable yet. */
  LogMarks getAcceptedMarks(LogId log) {
    LogMarks marks = collecting.marks.get(log);
    if (marks == null && writing != null) {
      marks = writing.marks.get(log);
    }
    return marks == null ? index.getMarks(log) : marks;
  }

  /** Returns whether the next batch is at its bound, so that requests must be dropped. */
  boolean isOverloaded() {
    // Tasks release memory only after a commit, so a small batch is admitted even if no memory is
    // available. It scales with the budget, or the batches alone could exceed a small one.
    long guaranteedBytes = Math.min(MAX_DELAYED_BYTES, budget.getLimitBytes() / 16);
    return collecting.byteCount >= MAX_QUEUED_BYTES
        || collecting.callbacks.size() >= MAX_CALLBACK_COUNT
        || (collecting.byteCount >= guaranteedBytes && budget.getAvailableBytes() == 0);
  }

  int getLargestQueuedShardBytes() {
    return Stream.concat(Stream.of(collecting), Stream.ofNullable(writing))
        .flatMap(batch -> batch.shards.values().stream())
        .mapToInt(Bytes::length)
        .max()
        .orElse(0);
  }

  /** Returns why shards cannot be written, until a periodic probe finds free space again. */
  Optional<String> findWriteFailure() {
    return writeFailure;
  }

  Optional<String> findSlowWrite() {
    long now = mainLoop.nowNanos();
    long nanos =
        Math.max(
            writing == null ? 0 : now - writeStartNanos,
            now < slowReportEndNanos ? slowWriteNanos : 0);
    return nanos < SLOW_WRITE_NANOS
        ? Optional.empty()
        : Optional.of(
            "disk is slow: a journal write took " + TimeUnit.NANOSECONDS.toMillis(nanos) + " ms");
  }

  void addMarks(LogId log, LogMarks marks) {
    LogMarks accepted = getAcceptedMarks(log);
    if (!accepted.includesMarks(marks)) {
      collecting.marks.put(log, accepted.mergeWith(marks));
      scheduleWrite();
    }
  }

  /** Queues a shard, unless it is queued already. A failed write drops it. */
  void addShard(ShardHeader header, Bytes data, boolean isNew) {
    boolean isBeingWritten = writing != null && writing.shards.containsKey(header);
    if (!isBeingWritten && collecting.shards.put(header, data) == null) {
      if (collecting.byteCount == 0) {
        collecting.firstShardNanos = mainLoop.nowNanos();
      }
      int byteCount = ShardIndex.estimateStoredBytes(header);
      budget.acquireBytes(byteCount);
      collecting.byteCount += byteCount;
      collecting.hasNewShards |= isNew;
      scheduleWrite();
    }
  }

  /** Shortens the next batch's wait for the shards of other logs. */
  void limitDelay(long delayNanos) {
    if (delayNanos < collecting.maxDelayNanos) {
      collecting.maxDelayNanos = delayNanos;
      if (collecting.delayTimer != Cancellable.NONE) {
        collecting.delayTimer.cancel();
        collecting.delayTimer = Cancellable.NONE;
        mainLoop.execute(this::startWriteAfterDelay);
      }
    }
  }

  /** Runs {@code callback} once all earlier marks are durable, and shards durable or dropped. */
  void awaitCommit(Runnable callback) {
    collecting.callbacks.add(callback);
    scheduleWrite();
  }

  /** Writes the next batch even if it is empty, and then runs {@code callback}. */
  void forceCommit(Runnable callback) {
    collecting.isRequired = true;
    awaitCommit(callback);
  }

  /**
   * Ensures that another batch soon follows {@code batch}. Until then, a lost page of its shards
   * would look like a torn write.
   */
  void scheduleSuccessor(StoredBatch batch) {
    if (batch.metadata().shards().isEmpty()) {
      return;
    }
    long position = batch.header().position();
    mainLoop.schedule(
        SUCCESSOR_DELAY_NANOS,
        () -> {
          if (index.getPosition() == position) {
            forceCommit(() -> {});
          }
        });
  }

  /** Starts a batch after this pass of the loop, if there is anything to write or release. */
  void scheduleWrite() {
    if (!isScheduled && writing == null) {
      isScheduled = true;
      mainLoop.execute(this::startWriteAfterDelay);
    }
  }

  /**
   * The owners of all logs append at about the same time, so a short wait lets one sync cover most
   * of them. See journal/main-loop.md.
   */
  private void startWriteAfterDelay() {
    long delayNanos =
        Math.min(collecting.maxDelayNanos, (index.getLogCount() - 1) * DELAY_NANOS_PER_LOG);
    long remainingNanos = collecting.firstShardNanos + delayNanos - mainLoop.nowNanos();
    if (collecting.hasNewShards && collecting.byteCount < MAX_DELAYED_BYTES && remainingNanos > 0) {
      collecting.delayTimer = mainLoop.schedule(remainingNanos, this::startWrite);
    } else {
      startWrite();
    }
  }

  private void startWrite() {
    isScheduled = false;
    PendingBatch batch = collecting;
    collecting = new PendingBatch();
    List<Long> unusedFileIds = index.listUnusedFileIds();
    boolean isLastFileCorrupt = index.isFileCorrupt(index.getLastFileId());
    if (!batch.isRequired
        && !isLastFileCorrupt
        && batch.marks.isEmpty()
        && batch.shards.isEmpty()
        && unusedFileIds.isEmpty()) {
      batch.callbacks.forEach(Runnable::run);
      return;
    }
    writing = batch;
    writeStartNanos = mainLoop.nowNanos();
    if (fileId == 0
        || index.isFileCorrupt(fileId)
        || (index.getFileLength(fileId) >= fileBytes && !batch.shards.isEmpty())) {
      // Unpredictable identifiers keep user data in a recycled file from passing as a batch.
      fileId = index.getLastFileId() + random.nextLong(1, 1L << 32);
    }
    long targetId = fileId;
    long position = index.getPosition() + 1;
    BatchMetadata metadata = describeBatch(batch, unusedFileIds);
    List<Bytes> data = List.copyOf(batch.shards.values());
    diskLoop.execute(
        () -> {
          try {
            StoredBatch stored =
                writer.writeBatch(
                    clusterId, targetId, position, metadata, data, !batch.hasNewShards);
            mainLoop.execute(() -> completeWrite(batch, stored));
          } catch (IOException e) {
            mainLoop.execute(() -> failWrite(batch, e));
          } catch (UncheckedIOException e) {
            environment.halt(e);
          }
        });
  }

  private BatchMetadata describeBatch(PendingBatch batch, List<Long> unusedFileIds) {
    List<ShardHeader> headers = List.copyOf(batch.shards.keySet());
    UnreadableShards unreadable = index.getUnreadableShards();
    if (index.hasFile(fileId)) {
      return new BatchMetadata(
          Optional.empty(),
          unusedFileIds,
          batch.marks,
          headers,
          Map.of(),
          unusedFileIds.isEmpty() ? Map.of() : unreadable.toBounds());
    }
    Map<LogId, LogMarks> allMarks = index.copyAllMarks();
    allMarks.putAll(batch.marks);
    return new BatchMetadata(
        Optional.of(index.summarizeFiles()),
        unusedFileIds,
        allMarks,
        headers,
        index.summarizeShards(),
        unreadable.toBounds());
  }

  private void completeWrite(PendingBatch batch, StoredBatch stored) {
    long now = mainLoop.nowNanos();
    if (now - writeStartNanos >= SLOW_WRITE_NANOS) {
      slowWriteNanos = now - writeStartNanos;
      slowReportEndNanos = now + SLOW_REPORT_NANOS;
    }
    budget.releaseBytes(batch.byteCount);
    if (batch.hasNewShards) {
      queueTimer.recordNanos(writeStartNanos - batch.firstShardNanos);
      syncTimer.recordNanos(now - writeStartNanos);
    }
    syncCounter.increment();
    byteCounter.add(stored.metadata().sumShardLengths());
    index.applyBatch(stored);
    stored.metadata().releasedFileIds().forEach(index::removeFile);
    scheduleSuccessor(stored);
    writing = null;
    batch.callbacks.forEach(Runnable::run);
    onCommit.run();
    scheduleWrite();
  }

  private void failWrite(PendingBatch batch, IOException cause) {
    budget.releaseBytes(batch.byteCount);
    if (writeFailure.isEmpty()) {
      LOG.warn("cannot write the journal: {}", cause.getMessage());
      recordFailure(cause);
    }

    // Marks are retried at once without the shards, because they may fit into the reserve.
    mainLoop.schedule(
        batch.shards.isEmpty() ? RETRY_NANOS : 0,
        () -> {
          batch.marks.forEach(collecting.marks::putIfAbsent);
          collecting.isRequired |= batch.isRequired;
          collecting.callbacks.addAll(0, batch.callbacks);
          writing = null;
          scheduleWrite();
        });
  }

  private void recordFailure(IOException cause) {
    writeFailure = Optional.of("cannot write the journal: " + cause.getMessage());
    if (!isProbeScheduled) {
      isProbeScheduled = true;
      diskLoop.schedule(RETRY_NANOS, this::probeFreeSpace);
    }
  }

  private void probeFreeSpace() {
    mainLoop.execute(() -> isProbeScheduled = false);
    try {
      writer.requireFreeBytes(fileBytes / 2);
      mainLoop.execute(() -> writeFailure = Optional.empty());
    } catch (IOException e) {
      mainLoop.execute(() -> recordFailure(e));
    }
  }
}
