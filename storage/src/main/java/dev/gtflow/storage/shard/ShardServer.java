package dev.gtflow.storage.shard;

import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.LogCatalog;
import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.Member;
import dev.gtflow.protocol.cluster.SegmentId;
import dev.gtflow.protocol.env.Environment;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.net.Messenger;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.storage.StorageSettings;
import dev.gtflow.storage.journal.Journal;
import dev.gtflow.storage.journal.LogMarks;
import dev.gtflow.storage.shard.ShardMessages.AppendResult;
import dev.gtflow.storage.shard.ShardMessages.AppendResults;
import dev.gtflow.storage.shard.ShardMessages.AppendShard;
import dev.gtflow.storage.shard.ShardMessages.AppendStatus;
import dev.gtflow.storage.shard.ShardMessages.ListShards;
import dev.gtflow.storage.shard.ShardMessages.MarksReply;
import dev.gtflow.storage.shard.ShardMessages.ReadShards;
import dev.gtflow.storage.shard.ShardMessages.ReportCorruption;
import dev.gtflow.storage.shard.ShardMessages.ShardRanges;
import dev.gtflow.storage.shard.ShardMessages.ShardsReply;
import dev.gtflow.storage.shard.ShardMessages.UpdateMarks;
import dev.gtflow.storage.witness.JournalPositions;
import dev.gtflow.storage.witness.PositionWitness;
import dev.gtflow.storage.witness.ServerPosition;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A server's side of the log protocol: stores, seals and serves shards.
 *
 * <p>Checkpoints are trimmed within seconds and output is kept, so each kind has its own journal.
 * Files then tend to be wholly live or wholly dead, and compaction has little to copy.
 */
public final class ShardServer {
  private static final int MAX_READ_BYTES = 4 << 20;
  private static final int MAX_PENDING_READ_COUNT = 1024;
  private static final long COLLECTION_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long CORRUPTION_REPORT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Environment environment;
  private final EventLoop loop;
  private final Messenger messenger;
  private final Metrics metrics;
  private final ClusterView view;
  private final LogCatalog catalog;
  private final PositionWitness witness;
  private final List<Journal> journals = new ArrayList<>();
  private final Map<Peer, List<AppendResult>> unsentResults = new LinkedHashMap<>();
  private @Nullable Member identity;
  private int pendingReadCount;
  private boolean isCollectionScheduled;
  private boolean isReportScheduled;

  public ShardServer(
      Environment environment,
      Messenger messenger,
      Metrics metrics,
      ClusterView view,
      LogCatalog catalog,
      PositionWitness witness) {
    this.environment = environment;
    this.messenger = messenger;
    this.metrics = metrics;
    this.view = view;
    this.catalog = catalog;
    this.witness = witness;
    loop = environment.getMainLoop();
  }

  /** Loads the journals, without serving them yet. */
  public CompletableFuture<Void> openJournals(StorageSettings settings) {
    List<CompletableFuture<Journal>> futures = new ArrayList<>();
    for (LogId.Kind kind : LogId.Kind.values()) {
      String path = "journal/" + kind.name().toLowerCase(Locale.ROOT);
      futures.add(
          Journal.open(environment, path, settings, metrics, this::scheduleCorruptionReport));
    }
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenRun(() -> futures.forEach(future -> journals.add(future.join())));
  }

  public void startServing(Member server) {
    identity = server;
    messenger.subscribe(AppendShard.class, Permission.NODE, this::handleAppend);
    messenger.serve(UpdateMarks.class, Permission.NODE, (peer, request) -> updateMarks(request));
    messenger.serve(ReadShards.class, Permission.NODE, (peer, request) -> readShards(request));
    messenger.serve(
        ListShards.class, Permission.NODE, (peer, request) -> listShards(request.segment()));
    view.addListener(this::scheduleCollection);
    scheduleCollection();
  }

  public JournalPositions getJournalPositions() {
    return new JournalPositions(
        journals.get(LogId.Kind.CHECKPOINT.ordinal()).getPosition(),
        journals.get(LogId.Kind.OUTPUT.ordinal()).getPosition());
  }

  /** Returns the damage that the journals found at start-up, if any. */
  public Optional<String> findDamage() {
    return journals.stream().flatMap(journal -> journal.findDamage().stream()).findFirst();
  }

  /** Returns a description of a full, slow or corrupt disk. */
  public Optional<String> findProblem() {
    int corruptCount = listCorruptSegments().size();
    if (corruptCount > 0) {
      return Optional.of("disk is corrupt: shards of " + corruptCount + " segments await repair");
    }
    return journals.stream().flatMap(journal -> journal.findProblem().stream()).findFirst();
  }

  private void handleAppend(Peer owner, AppendShard append) {
    Journal journal = getJournal(append.segment());
    if (rejectStaleEpoch(append.segment(), append.marks())) {
      sendResult(owner, append, AppendStatus.FENCED);
    } else if (append.incarnation() != Objects.requireNonNull(identity).incarnation()) {
      sendResult(owner, append, AppendStatus.WRONG_INCARNATION);
    } else if (journal.findRefusalCause().isPresent()) {
      sendResult(owner, append, AppendStatus.DISK_FULL);
    } else if (!journal.isOverloaded()) {
      journal.writeShard(
          append.segment(),
          append.index(),
          append.shard(),
          append.marks(),
          isDurable ->
              sendResult(owner, append, isDurable ? AppendStatus.DURABLE : AppendStatus.DISK_FULL));
    }
  }

  private CompletableFuture<MarksReply> updateMarks(UpdateMarks request) {
    SegmentId segment = request.segment();
    Journal journal = getJournal(segment);
    CompletableFuture<MarksReply> result = new CompletableFuture<>();
    Runnable reply =
        () -> {
          LogMarks marks = journal.getMarks(segment.log());
          result.complete(
              new MarksReply(
                  publishPosition(), marks, journal.listIndexes(segment, marks.durableIndex())));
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

  private CompletableFuture<ShardsReply> readShards(ReadShards request) {
    if (pendingReadCount >= MAX_PENDING_READ_COUNT) {
      throw new RequestException(RequestException.UNAVAILABLE, "the journal's read queue is full");
    }
    pendingReadCount++;
    int maxBytes = Math.max(1, Math.min(request.maxBytes(), MAX_READ_BYTES));
    return getJournal(request.segment())
        .readShards(request.segment(), request.fromIndex(), request.endIndex(), maxBytes)
        .thenApply(
            shards -> {
              pendingReadCount--;
              return new ShardsReply(shards);
            });
  }

  private CompletableFuture<ShardRanges> listShards(SegmentId segment) {
    long[] indexes = getJournal(segment).listIndexes(segment, 0);
    LongStream.Builder bounds = LongStream.builder();
    for (int i = 0; i < indexes.length; i++) {
      if (i == 0 || indexes[i - 1] + 1 != indexes[i]) {
        bounds.add(indexes[i]);
      }
      if (i == indexes.length - 1 || indexes[i] + 1 != indexes[i + 1]) {
        bounds.add(indexes[i] + 1);
      }
    }
    return CompletableFuture.completedFuture(new ShardRanges(bounds.build().toArray()));
  }

  private boolean rejectStaleEpoch(SegmentId segment, LogMarks marks) {
    boolean isStale = marks.epoch() < getJournal(segment).getMarks(segment.log()).epoch();
    if (isStale) {
      metrics.countStaleEpochRejection("log");
    }
    return isStale;
  }

  private void sendResult(Peer owner, AppendShard append, AppendStatus status) {
    if (unsentResults.isEmpty()) {
      loop.execute(this::flushResults);
    }
    unsentResults
        .computeIfAbsent(owner, peer -> new ArrayList<>())
        .add(new AppendResult(append.segment(), append.index(), status));
  }

  private void flushResults() {
    ServerPosition position = publishPosition();
    unsentResults.forEach(
        (owner, results) -> messenger.send(owner, new AppendResults(position, results)));
    unsentResults.clear();
  }

  private ServerPosition publishPosition() {
    ServerPosition position =
        new ServerPosition(Objects.requireNonNull(identity), getJournalPositions(), 0);
    witness.observePosition(position);
    return position;
  }

  private Journal getJournal(SegmentId segment) {
    return journals.get(segment.log().kind().ordinal());
  }

  private void scheduleCollection() {
    if (!isCollectionScheduled) {
      isCollectionScheduled = true;
      loop.schedule(
          COLLECTION_DELAY_NANOS,
          () -> {
            isCollectionScheduled = false;
            journals.forEach(journal -> journal.collectGarbage(catalog));
          });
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
