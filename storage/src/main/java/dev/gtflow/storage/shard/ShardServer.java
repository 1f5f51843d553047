package dev.gtflow.storage.shard;

import dev.gtflow.protocol.admin.DiskUsage;
import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.LogCatalog;
import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.Member;
import dev.gtflow.protocol.cluster.SegmentId;
import dev.gtflow.protocol.cluster.TaskAssignment;
import dev.gtflow.protocol.env.Environment;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.env.MemoryBudget;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.net.Route;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.storage.StorageSettings;
import dev.gtflow.storage.journal.ExtentRangeReader;
import dev.gtflow.storage.journal.Journal;
import dev.gtflow.storage.journal.LogMarks;
import dev.gtflow.storage.journal.Shard;
import dev.gtflow.storage.shard.ShardMessages.AppendResult;
import dev.gtflow.storage.shard.ShardMessages.AppendResults;
import dev.gtflow.storage.shard.ShardMessages.AppendShard;
import dev.gtflow.storage.shard.ShardMessages.AppendStatus;
import dev.gtflow.storage.shard.ShardMessages.DiscardSegments;
import dev.gtflow.storage.shard.ShardMessages.MarksReply;
import dev.gtflow.storage.shard.ShardMessages.ReportCorruption;
import dev.gtflow.storage.shard.ShardMessages.RestoreReply;
import dev.gtflow.storage.shard.ShardMessages.RestoreShards;
import dev.gtflow.storage.shard.ShardMessages.UpdateMarks;
import dev.gtflow.storage.witness.JournalPositions;
import dev.gtflow.storage.witness.PositionWitness;
import dev.gtflow.storage.witness.ServerPosition;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A server's side of the log protocol: stores, seals and serves shards.
 *
 * <p>Checkpoints are trimmed within seconds and output is kept, so each kind has its own journal.
 * Files then tend to be wholly live or wholly dead, and compaction has little to copy. State logs
 * keep their shards in the extents of the output journal.
 */
public final class ShardServer {
  private static final long COLLECTION_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long CORRUPTION_REPORT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record ReplyPath(Peer owner, Route route) {}

  private final Environment environment;
  private final EventLoop loop;
  private final Messenger messenger;
  private final Metrics metrics;
  private final ClusterView view;
  private final LogCatalog catalog;
  private final PositionWitness witness;
  private final ExtentRangeReader rangeReader;
  private final ShardRetention retention;
  private final MemoryBudget restoreBudget;
  private final List<Journal> journals = new ArrayList<>();
  private final Map<Route, Map<Peer, List<AppendResult>>> unsentResults =
      new EnumMap<>(Route.class);
  private Optional<DiskMonitor> monitor = Optional.empty();
  private ToLongFunction<LogId> syncDelayLimitNanos = log -> Long.MAX_VALUE;
  private @Nullable Member identity;
  private boolean isCollectionScheduled;
  private boolean isReportScheduled;

  public ShardServer(
      Environment environment,
      Messenger messenger,
      Metrics metrics,
      ClusterView view,
      LogCatalog catalog,
      PositionWitness witness,
      ExtentRangeReader rangeReader) {
    this.rangeReader = rangeReader;
    this.environment = environment;
    this.messenger = messenger;
    this.metrics = metrics;
    this.view = view;
    this.catalog = catalog;
    this.witness = witness;
    loop = environment.getMainLoop();
    retention = new ShardRetention(view, catalog);
    restoreBudget = environment.getMemoryBudget().createShare();
  }

  /** Bounds, for each log, how long a shard waits for others with which it could share a sync. */
  public void setSyncDelayLimit(ToLongFunction<LogId> limitNanos) {
    syncDelayLimitNanos = limitNanos;
  }

  /** Loads the journals, and changes no file. */
  public CompletableFuture<Void> openJournals(StorageSettings settings) {
    List<CompletableFuture<Journal>> futures = new ArrayList<>();
    for (LogId.Kind kind : LogId.Kind.JOURNAL_KINDS) {
      futures.add(
          Journal.open(environment, kind, settings, metrics, this::scheduleCorruptionReport));
    }
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenRun(
            () -> {
              futures.forEach(future -> journals.add(future.join()));
              monitor = Optional.of(new DiskMonitor(loop, metrics, view, settings, journals));
            });
  }

  /**
   * Makes the journals' first writes, and then serves shards. If {@link #findDamage} is present,
   * {@code server} must be a new incarnation that is already durable.
   */
  public CompletableFuture<Void> startServing(Member server, long clusterId) {
    identity = server;
    return CompletableFuture.allOf(
            journals.stream()
                .map(journal -> journal.startWriting(clusterId, retention::getNeededRange))
                .toArray(CompletableFuture<?>[]::new))
        .thenRun(this::registerHandlers);
  }

  /** Returns the cluster that wrote the journals, or 0 if they are empty or of version 1. */
  public long getClusterId() {
    return journals.stream()
        .mapToLong(Journal::getClusterId)
        .filter(id -> id != 0)
        .findFirst()
        .orElse(0);
  }

  public JournalPositions getJournalPositions() {
    return new JournalPositions(
        journals.get(LogId.Kind.CHECKPOINT.ordinal()).getPosition(),
        journals.get(LogId.Kind.OUTPUT.ordinal()).getPosition());
  }

  /**
   * Returns whether an epoch unknown to the journals starts below one of their durable indexes. Its
   * segments after the first may be copies of old entries, so they count only with {@code
   * includesCopies}.
   */
  public boolean hasDurableEntriesBeyondTakeover(boolean includesCopies) {
    return catalog.getSegmentLists().values().stream()
        .flatMap(segmentList -> segmentList.segments().stream())
        .anyMatch(
            segment -> {
              LogMarks marks = getJournal(segment.id()).getMarks(segment.id().log());
              return (includesCopies || segment.id().attempt() == 1)
                  && segment.id().epoch() > marks.epoch()
                  && segment.firstIndex() < marks.durableIndex();
            });
  }

  /** Returns the damage that the journals found at start-up, if any. */
  public Optional<String> findDamage() {
    return journals.stream().flatMap(journal -> journal.findDamage().stream()).findFirst();
  }

  /** Returns why a journal stores or serves no shards, if that is the case. */
  public Optional<String> findDiskFault() {
    return journals.stream()
        .flatMap(journal -> journal.findRefusalCause().or(journal::findReadFailure).stream())
        .findFirst();
  }

  public DiskUsage getDiskUsage() {
    return monitor.map(DiskMonitor::getUsage).orElse(DiskUsage.UNKNOWN);
  }

  /** Returns a description of a full, slow or corrupt disk. */
  public Optional<String> findProblem() {
    int corruptCount = listCorruptSegments().size();
    if (corruptCount > 0) {
      return Optional.of("disk is corrupt: shards of " + corruptCount + " segments await repair");
    }
    return journals.stream()
        .flatMap(journal -> journal.findProblem().stream())
        .findFirst()
        .or(() -> monitor.flatMap(DiskMonitor::findShortage));
  }

  public boolean hasImpairedWrites() {
    return journals.stream().anyMatch(Journal::hasImpairedWrites);
  }

  private void registerHandlers() {
    messenger.subscribe(AppendShard.class, Permission.NODE, this::handleAppend);
    messenger.serve(UpdateMarks.class, Permission.NODE, (peer, request) -> updateMarks(request));
    new ShardReadService(loop, catalog, this::getJournal, rangeReader).registerHandlers(messenger);
    messenger.serve(
        RestoreShards.class, Permission.NODE, (peer, request) -> restoreShards(request));
    messenger.subscribe(
        DiscardSegments.class,
        Permission.NODE,
        (peer, discard) -> {
          retention.recordDiscard(discard);
          scheduleCollection();
        });
    view.addListener(this::scheduleCollection);
    collectGarbage();
    scheduleCorruptionReport();
  }

  private void handleAppend(Peer owner, AppendShard append) {
    ReplyPath path = new ReplyPath(owner, messenger.getInboundRoute());
    Journal journal = getJournal(append.segment());
    Optional<AppendStatus> refusal =
        findRefusal(append.segment(), append.incarnation(), append.marks());
    if (refusal
        .filter(status -> status != AppendStatus.DISK_FULL || !append.isRecovered())
        .isPresent()) {
      sendResult(path, append, refusal.orElseThrow());

    } else if (append.segment().log().kind() == LogId.Kind.STATE) {
      appendToExtent(path, append, journal, mayBeRead(owner, append.shard()));
    } else if (!journal.isOverloaded() && !journal.isIndexFull()) {
      journal.writeShard(
          append.segment(),
          append.index(),
          append.shard(),
          append.marks(),
          isDurable ->
              sendResult(path, append, isDurable ? AppendStatus.DURABLE : AppendStatus.DISK_FULL));
      // A large cluster's relay has already waited for the shards of other logs.
      boolean isCombined = path.route() != Route.DIRECT && messenger.getRerouteNanos() > 0;
      journal.limitSyncDelay(
          isCombined ? 0 : syncDelayLimitNanos.applyAsLong(append.segment().log()));
    } else {
      sendResult(path, append, AppendStatus.OVERLOADED);
    }
  }

  /** While all members answer, an owner reads only data shards, and of whole copies its own. */
  private boolean mayBeRead(Peer owner, Shard shard) {
    return shard.data().length() >= shard.entryLength()
        ? owner.equals(messenger.getLocalPeer())
        : (long) shard.shardIndex() * shard.data().length() < shard.entryLength();
  }

  private void appendToExtent(
      ReplyPath path, AppendShard append, Journal journal, boolean isCached) {
    if (journal.isOverloaded() || journal.isExtentQueueFull()) {
      sendResult(path, append, AppendStatus.OVERLOADED);
      return;
    }
    Consumer<Boolean> onResult =
        isDurable ->
            sendResult(path, append, isDurable ? AppendStatus.DURABLE : AppendStatus.DISK_FULL);
    journal.appendToExtent(
        append.segment(),
        append.index(),
        append.shard(),
        append.isRecovered(),
        isCached,
        isWritten -> {
          // A seal during the write has already told its sender that this shard is absent.
          if (rejectStaleEpoch(append.segment(), append.marks())) {
            sendResult(path, append, AppendStatus.FENCED);
          } else if (isWritten) {
            journal.writePlaceholder(
                append.segment(), append.index(), append.shard(), append.marks(), onResult);
          } else {
            onResult.accept(false);
          }
        });
  }

  private CompletableFuture<MarksReply> updateMarks(UpdateMarks request) {
    SegmentId segment = request.segment();
    Journal journal = getJournal(segment);
    CompletableFuture<MarksReply> result = new CompletableFuture<>();
    Runnable reply =
        () -> {
          LogMarks marks =
              journal
                  .getMarks(segment.log())
                  .mergeWith(new LogMarks(getLatestEpoch(segment), 0, 0, 0));
          ServerPosition position = publishPosition();
          long[] tailIndexes = journal.listTailIndexes(segment);
          boolean isFull = journal.findRefusalCause().isPresent();
          journal.readTail(
              segment,
              request.maxTailBytes(),
              shards ->
                  result.complete(new MarksReply(position, marks, tailIndexes, shards, isFull)));
        };
    if (rejectStaleEpoch(segment, request.marks())) {
      reply.run();
    } else if (journal.isOverloaded()) {
      throw new RequestException(RequestException.UNAVAILABLE, "the journal's write queue is full");
    } else {
      journal.writeMarks(segment.log(), request.marks(), reply);
    }
    return result;
  }

  private CompletableFuture<RestoreReply> restoreShards(RestoreShards request) {
    Optional<AppendStatus> refusal =
        findRefusal(request.segment(), request.incarnation(), request.marks());
    if (refusal.isPresent()) {
      return CompletableFuture.completedFuture(new RestoreReply(refusal.get()));
    }
    Journal journal = getJournal(request.segment());
    long byteCount =
        request.shards().values().stream().mapToLong(shard -> shard.data().length()).sum();
    if (journal.isOverloaded() || !restoreBudget.tryAcquireBytes(byteCount)) {
      throw new RequestException(RequestException.UNAVAILABLE, "the repair queue is full");
    }
    CompletableFuture<RestoreReply> result = new CompletableFuture<>();
    journal.restoreShards(
        request.segment(),
        new TreeMap<>(request.shards()),
        request.marks(),
        isDurable -> {
          restoreBudget.releaseBytes(byteCount);
          publishPosition();
          result.complete(
              new RestoreReply(isDurable ? AppendStatus.DURABLE : AppendStatus.DISK_FULL));
        });
    return result;
  }

  private Optional<AppendStatus> findRefusal(SegmentId segment, long incarnation, LogMarks marks) {
    if (rejectStaleEpoch(segment, marks)) {
      return Optional.of(AppendStatus.FENCED);
    }
    if (incarnation != Objects.requireNonNull(identity).incarnation()) {
      return Optional.of(AppendStatus.WRONG_INCARNATION);
    }
    return getJournal(segment).findRefusalCause().map(cause -> AppendStatus.DISK_FULL);
  }

  private boolean rejectStaleEpoch(SegmentId segment, LogMarks marks) {
    boolean isStale = marks.epoch() < getLatestEpoch(segment);
    if (isStale) {
      metrics.countStaleEpochRejection("log");
    }
    return isStale;
  }

  /** An owner that has outlived a restore must be rejected even before its successor's seal. */
  private long getLatestEpoch(SegmentId segment) {
    return Math.max(
        getJournal(segment).getMarks(segment.log()).epoch(),
        view.findAssignment(segment.log().task()).map(TaskAssignment::epoch).orElse(0L));
  }

  private void sendResult(ReplyPath path, AppendShard append, AppendStatus status) {
    if (unsentResults.isEmpty()) {
      loop.execute(this::flushResults);
    }
    unsentResults
        .computeIfAbsent(path.route(), unused -> new LinkedHashMap<>())
        .computeIfAbsent(path.owner(), unused -> new ArrayList<>(1))
        .add(
            new AppendResult(
                append.segment(), append.index(), append.shard().shardIndex(), status));
  }

  private void flushResults() {
    ServerPosition position = publishPosition();
    unsentResults.forEach(
        (route, resultsByOwner) -> {
          List<AppendResults> messages = new ArrayList<>(resultsByOwner.size());
          resultsByOwner
              .values()
              .forEach(results -> messages.add(new AppendResults(position, results)));
          messenger.sendMulticast(
              new ArrayList<>(resultsByOwner.keySet()),
              messages,
              AppendResults.COMMON_COMPONENT_COUNT,
              route);
        });
    unsentResults.clear();
  }

  private ServerPosition publishPosition() {
    ServerPosition position =
        new ServerPosition(
            Objects.requireNonNull(identity), witness.getLocalStartToken(), getJournalPositions());
    witness.observePosition(position);
    return position;
  }

  private Journal getJournal(SegmentId segment) {
    return journals.get(segment.log().kind().getJournalKind().ordinal());
  }

  private void scheduleCollection() {
    if (!isCollectionScheduled) {
      isCollectionScheduled = true;
      loop.schedule(
          COLLECTION_DELAY_NANOS,
          () -> {
            isCollectionScheduled = false;
            collectGarbage();
          });
    }
  }

  public int getLargestQueuedShardBytes() {
    return journals.stream().mapToInt(Journal::getLargestQueuedShardBytes).max().orElse(0);
  }

  private void collectGarbage() {
    for (Journal journal : journals) {
      journal.deleteSupersededShards(retention::findShardIndex);
      journal.collectGarbage(catalog::isDeleted);
    }
  }

  private List<SegmentId> listCorruptSegments() {
    return journals.stream().flatMap(journal -> journal.listCorruptSegments().stream()).toList();
  }

  private void scheduleCorruptionReport() {
    if (!isReportScheduled) {
      isReportScheduled = true;
      loop.schedule(CORRUPTION_REPORT_NANOS, this::reportCorruption);
    }
  }

  private void reportCorruption() {
    isReportScheduled = false;
    for (SegmentId segment : listCorruptSegments()) {
      view.findOwnerAddress(segment.log().task())
          .ifPresent(owner -> messenger.send(owner, new ReportCorruption(segment)));
      scheduleCorruptionReport();
    }
  }
}
