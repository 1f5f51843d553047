package dev.gtflow.storage.log;

import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.FailureReporter;
import dev.gtflow.protocol.cluster.LogCatalog;
import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.Member;
import dev.gtflow.protocol.cluster.Segment;
import dev.gtflow.protocol.cluster.SegmentList;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.storage.Log;
import dev.gtflow.storage.LogService;
import dev.gtflow.storage.RangeReader;
import dev.gtflow.storage.StorageSettings;
import dev.gtflow.storage.Tolerance;
import dev.gtflow.storage.journal.ExtentRangeReader;
import dev.gtflow.storage.shard.ShardMessages.AppendResult;
import dev.gtflow.storage.shard.ShardMessages.AppendResults;
import dev.gtflow.storage.shard.ShardMessages.ReportCorruption;
import dev.gtflow.storage.witness.PositionWitness;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** The owners' side of the log protocol: opens logs, and routes messages and changes to them. */
public final class StripedLogService implements LogService {
  private final LogContext context;
  private final StripedRangeReader rangeReader;
  private final Map<LogId, StripedLog> logs = new LinkedHashMap<>();

  public StripedLogService(
      EventLoop loop,
      Messenger messenger,
      Metrics metrics,
      ClusterView view,
      LogCatalog catalog,
      FailureReporter failures,
      PositionWitness witness,
      ExtentRangeReader localReader,
      StorageSettings settings) {
    MemberSelector selector = new MemberSelector(loop, view, failures, messenger);
    RepairScheduler repairs = new RepairScheduler(loop);
    context =
        new LogContext(
            loop,
            messenger,
            metrics,
            view,
            catalog,
            failures,
            witness,
            selector,
            repairs,
            new DialLimiter(loop, failures, view.getLocalStartId()),
            settings);
    rangeReader = new StripedRangeReader(context, localReader, this::getSegments);
    messenger.subscribe(
        AppendResults.class, Permission.NODE, (peer, results) -> handleResults(results));
    messenger.subscribe(
        ReportCorruption.class,
        Permission.NODE,
        (peer, report) ->
            findLog(report.segment().log())
                .ifPresent(log -> log.handleCorruption(report.segment())));
    view.addListener(this::handleViewChange);
  }

  @Override
  public CompletableFuture<Log> open(LogId id, long epoch, Runnable onFenced) {
    return openAt(id, epoch, 0, onFenced);
  }

  /** Like {@link #open}; a log that does not exist yet starts at {@code firstIndex}. */
  public CompletableFuture<Log> openAt(LogId id, long epoch, long firstIndex, Runnable onFenced) {
    Optional<StripedLog> previous = findLog(id);
    if (previous.filter(log -> log.getEpoch() > epoch).isPresent()) {
      context.loop().execute(onFenced);
      return new CompletableFuture<>();
    }
    if (previous.filter(log -> log.getEpoch() == epoch).isPresent()
        || context.catalog().getSegmentList(id).segments().stream()
            .anyMatch(segment -> segment.id().epoch() == epoch)) {
      throw new IllegalStateException("log " + id + " was already opened in epoch " + epoch);
    }
    previous.ifPresent(StripedLog::fence);
    // The caller may be a view listener that runs before this service's own.
    context.selector().refreshServers();
    StripedLog log =
        new StripedLog(context, id, epoch, onFenced, closed -> logs.remove(id, closed));
    logs.put(id, log);
    return log.open(firstIndex);
  }

  @Override
  public boolean exists(LogId id) {
    return !context.catalog().getSegmentList(id).segments().isEmpty();
  }

  @Override
  public int getMaxStripeWidth() {
    return context.view().getStripeGroups().computeWidth(context.view().countServersInQuota());
  }

  @Override
  public long getCommitLatencyNanos() {
    return context.selector().getSustainedCommitNanos();
  }

  @Override
  public Optional<String> findStallCause(LogId id) {
    return findLog(id).flatMap(StripedLog::findStallCause).or(() -> rangeReader.findStallCause(id));
  }

  @Override
  public RangeReader getRangeReader() {
    return rangeReader;
  }

  /** Returns the tolerance of all logs of the cluster, as this node sees them. */
  public Tolerance getTolerance(Predicate<String> isFailed) {
    MemberSelector selector = context.selector();
    selector.refreshServers();
    int configured = selector.getTolerance();
    int present = configured;
    int degradedCount = 0;
    // The metadata stores each member list once, for up to thousands of segments.
    IdentityHashMap<List<Member>, Integer> failedCounts = new IdentityHashMap<>();
    for (SegmentList segmentList : context.catalog().getSegmentLists().values()) {
      for (Segment segment : segmentList.segments()) {
        int failedCount =
            failedCounts.computeIfAbsent(
                segment.members(), members -> selector.countFailedMembers(members, isFailed));
        int tolerance = segment.writeQuorum() - segment.dataShardCount() - failedCount;
        present = Math.min(present, tolerance);
        degradedCount += tolerance < configured ? 1 : 0;
      }
    }
    return new Tolerance(configured, present, degradedCount);
  }

  /** Returns how many machines every segment may lose in addition; empty without segments. */
  public OptionalInt countToleratedMachines(Predicate<String> isFailed) {
    context.selector().refreshServers();
    return context.catalog().getSegmentLists().values().stream()
        .flatMap(segmentList -> segmentList.segments().stream())
        .mapToInt(segment -> context.selector().countToleratedMachines(segment, isFailed))
        .min();
  }

  private Optional<StripedLog> findLog(LogId id) {
    return Optional.ofNullable(logs.get(id));
  }

  /** An owner may know of its own publication before its replica of the metadata does. */
  private List<Segment> getSegments(LogId id) {
    StripedLog log = logs.get(id);
    return log == null ? context.catalog().getSegmentList(id).segments() : log.getSegments();
  }

  private void handleResults(AppendResults results) {
    context.witness().observePosition(results.sender());
    for (AppendResult result : results.results()) {
      StripedLog log = logs.get(result.segment().log());
      if (log != null && log.getEpoch() == result.segment().epoch()) {
        log.handleResult(results.sender().server(), result);
      }
    }
  }

  private void handleViewChange() {
    context.selector().refreshServers();
    List.copyOf(logs.values()).forEach(StripedLog::handleViewChange);
  }
}
