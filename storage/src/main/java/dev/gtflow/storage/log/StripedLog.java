package dev.gtflow.storage.log;

import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.Member;
import dev.gtflow.protocol.cluster.Segment;
import dev.gtflow.protocol.cluster.SegmentId;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.storage.Log;
import dev.gtflow.storage.coding.CodedEntry;
import dev.gtflow.storage.coding.ReedSolomon;
import dev.gtflow.storage.journal.LogMarks;
import dev.gtflow.storage.shard.ShardMessages.AppendResult;
import dev.gtflow.storage.shard.ShardMessages.AppendStatus;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One epoch's ownership of a log.
 *
 * <p>A takeover and the replacement of members end in the same way: the entries that are not known
 * to be durable are rewritten into a new segment, that segment is published, and only then are
 * entries released again.
 */
final class StripedLog implements Log, SegmentWriter.Listener {
  private static final long TRIM_FLUSH_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long MIN_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(4);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final long MAX_RESERVE_BYTES = 64 << 10;

  private record PendingEntry(Bytes data, LogMarks marks, CompletableFuture<Void> durable) {}

  private final LogContext context;
  private final LogId id;
  private final long epoch;
  private final Runnable onFenced;
  private final Consumer<StripedLog> onClosed;
  private final OwnedSegments segmentList;
  private final OwnershipConfirmer confirmer;
  private final ConfirmationDeferrer deferrer;
  private final LogMaintenance maintenance;
  private final LogReader reader;
  private final TrimNotifier trimNotifier;
  private final TakeoverTimer timer;
  private final CompletableFuture<Log> opened = new CompletableFuture<>();
  private final Deque<PendingEntry> pendingEntries = new ArrayDeque<>();
  private @Nullable LogRecovery recovery;
  private @Nullable SegmentWriter writer;
  private volatile @Nullable ReedSolomon latestCode;
  private long segmentStartNanos;
  private long attemptStartNanos;
  private long backoffNanos;
  private long rewriteEndIndex;
  private long reserveEndIndex;
  private long trimIndex;
  private long durableIndex;
  private LogMarks confirmedMarks = LogMarks.NONE;
  private boolean isTrimFlushScheduled;
  private boolean isClosed;

  StripedLog(
      LogContext context, LogId id, long epoch, Runnable onFenced, Consumer<StripedLog> onClosed) {
    this.context = context;
    this.id = id;
    this.epoch = epoch;
    this.onFenced = onFenced;
    this.onClosed = onClosed;
    segmentList = new OwnedSegments(context, id, epoch, this::handlePublication, this::fence);
    timer = new TakeoverTimer(context, id);
    confirmer = new OwnershipConfirmer(context, this);
    deferrer = new ConfirmationDeferrer(context);
    maintenance = new LogMaintenance(context, this, segmentList);
    trimNotifier = new TrimNotifier(context, maintenance::scheduleReview);
    reader = new LogReader(context.loop(), this, segmentList);
    segmentStartNanos = context.loop().nowNanos();
  }

  /** {@code firstIndex} applies only if the log does not exist yet. */
  CompletableFuture<Log> open(long firstIndex) {
    if (isSuperseded()) {
      context.loop().execute(this::fence);
    } else if (segmentList.getSegments().isEmpty()) {
      trimIndex = firstIndex;
      durableIndex = firstIndex;
      replaceUnusableMembers();
    } else {
      recovery =
          new LogRecovery(
              context, segmentList.getSegments(), epoch, timer, this::rewriteTail, this::fence);
    }
    return opened;
  }

  @Override
  public long getFirstIndex() {
    return trimIndex;
  }

  @Override
  public long getDurableIndex() {
    return durableIndex;
  }

  @Override
  public long getEndIndex() {
    return durableIndex + pendingEntries.size();
  }

  @Override
  public CodedEntry encodeEntry(Bytes entry) {
    ReedSolomon code = latestCode;
    return code == null ? CodedEntry.wrap(entry) : CodedEntry.encode(entry, code);
  }

  @Override
  public CompletableFuture<Void> append(Bytes entry) {
    return append(CodedEntry.wrap(entry));
  }

  @Override
  public CompletableFuture<Void> append(CodedEntry coded) {
    Bytes entry = coded.getData();
    if (entry.length() > MAX_ENTRY_BYTES) {
      throw new IllegalArgumentException(
          "entry has " + entry.length() + " bytes; the limit is " + MAX_ENTRY_BYTES);
    }
    CompletableFuture<Void> durable = new CompletableFuture<>();
    pendingEntries.add(new PendingEntry(entry, getMarks(), durable));
    if (writer != null) {
      writer.addEntry(coded);
    }
    return durable;
  }

  @Override
  public CompletableFuture<List<Bytes>> read(long fromIndex, int maxBytes) {
    requireDurable(fromIndex + 1);
    CompletableFuture<List<Bytes>> result = new CompletableFuture<>();
    reader.readEntries(fromIndex, maxBytes, result);
    return result;
  }

  @Override
  public void trim(long index) {
    requireDurable(index);
    if (index > trimIndex) {
      trimIndex = index;
      scheduleTrimFlush();
      if (segmentList.getSegments().size() > 1) {
        maintenance.scheduleReview();
      }
    }
  }

  @Override
  public CompletableFuture<Void> confirmOwnership() {
    return deferrer.confirmOwnership(
        getEndIndex(), /* isQuery= */ false, confirmer::requestConfirmation);
  }

  @Override
  public CompletableFuture<Void> confirmOwnershipForQuery() {
    return deferrer.confirmOwnership(
        getEndIndex(), /* isQuery= */ true, confirmer::requestQueryConfirmation);
  }

  @Override
  public CompletableFuture<Void> confirmEpoch() {
    return deferrer.confirmOwnership(
        getEndIndex(), /* isQuery= */ true, confirmer::requestEpochConfirmation);
  }

  @Override
  public Optional<String> findStallCause() {
    if (recovery != null) {
      return recovery.findStallCause();
    }
    return Optional.ofNullable(writer)
        .flatMap(SegmentWriter::findDelay)
        .or(confirmer::findDelay)
        .filter(delay -> delay.waitNanos() >= QuorumDelay.STALL_NANOS || isPublicationOverdue())
        .map(QuorumDelay::describeCause)
        .or(this::findPublicationStall)
        .or(reader::findStallCause);
  }

  @Override
  public void close() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    if (recovery != null) {
      recovery.cancel();
    }
    stopWriting();
    onClosed.accept(this);
  }

  @Override
  public boolean mayUseReserve(long index) {
    return !opened.isDone() || index < reserveEndIndex;
  }

  @Override
  public void useDiskReserve() {
    if (id.kind() == LogId.Kind.STATE
        || pendingEntries.stream().mapToLong(entry -> entry.data().length()).sum()
            <= MAX_RESERVE_BYTES) {
      reserveEndIndex = getEndIndex();
    }
  }

  @Override
  public void onProgress() {
    SegmentWriter current = writer;
    if (current == null) {
      return;
    }
    if (findPublishedSegment().isEmpty()) {
      if (!segmentList.isPublishing() && current.getQuorumIndex() >= rewriteEndIndex) {
        timer.endPhase(TakeoverTimer.Phase.REWRITE);
        segmentList.publishOpenSegment(current.getSegment(), trimIndex);
      }
      return;
    }
    while (!isClosed && durableIndex < current.getQuorumIndex()) {
      PendingEntry entry = pendingEntries.remove();
      durableIndex++;
      recordConfirmedMarks(entry.marks());
      entry.durable().complete(null);
      deferrer.recordDurableIndex(durableIndex);
    }
    if (!opened.isDone()) {
      timer.endPhase(TakeoverTimer.Phase.PUBLISH);
      opened.complete(this);
    }
  }

  @Override
  public void onDelay(QuorumDelay delay) {
    if (delay.silenceNanos() >= context.selector().getSlowTimeoutNanos()
        && delay.isCausedByMembers()) {
      for (Member member : delay.listMissingMembers()) {
        // A connection gets longer to open, because the replacement may need a new one too.
        if (context.isConnected(member) || delay.silenceNanos() >= QuorumDelay.STALL_NANOS) {
          context.selector().excludeMember(member);
        }
        // Replacing the members would hide that this node may be the faulty end.
        context.failures().reportUnresponsive(member.nodeId());
      }
    }
    // Another owner would find the same disks full.
    if ((delay.silenceNanos() >= QuorumDelay.STALL_NANOS || isPublicationOverdue())
        && delay.fullMask().isEmpty()) {
      context.failures().reportCommitStall(id.task(), epoch);
    }
    if (delay.silenceNanos() >= 2 * QuorumDelay.STALL_NANOS && delay.fullMask().isEmpty()) {
      delay
          .listMissingMembers()
          .forEach(member -> context.failures().reportUnresponsive(member.nodeId()));
    }
    // Neither appends nor an unpublished segment can carry the trim that would free the disks.
    if (!delay.fullMask().isEmpty()) {
      confirmer.startPoll();
      segmentList.publishTrim(trimIndex);
    }
    // Each attempt writes to the healthy members, so among full disks there is one a second.
    if (delay.fullMask().isEmpty()
        || !isPublicationOverdue()
        || delay.waitNanos() >= QuorumDelay.STALL_NANOS) {
      replaceUnusableMembers();
    }
  }

  long getEpoch() {
    return epoch;
  }

  List<Segment> getSegments() {
    return segmentList.getSegments();
  }

  boolean isClosed() {
    return isClosed;
  }

  LogMarks getMarks() {
    return new LogMarks(epoch, durableIndex, trimIndex, confirmedMarks.trimIndex());
  }

  /** Records that a write quorum of a published segment has these marks. */
  void recordConfirmedMarks(LogMarks marks) {
    confirmedMarks = confirmedMarks.mergeWith(marks);
    trimNotifier.raiseDeleteIndex(confirmedMarks.trimIndex(), getEndIndex());
  }

  void notifyMembersOfTrim() {
    if (!isClosed && opened.isDone()) {
      if (writer != null) {
        trimNotifier.recordDurableEntries(writer);
      }
      trimNotifier.notifyMembers(segmentList.getSegments().get(0), epoch);
    }
  }

  /**
   * Returns the segment that any successor so far has had to seal. While full disks keep a new
   * segment from being published, that is the previous one.
   */
  Optional<Segment> findFencingSegment() {
    List<Segment> segments = segmentList.getSegments();
    return !isClosed && opened.isDone() && !segmentList.isPublishing()
        ? Optional.of(segments.get(segments.size() - 1))
        : findPublishedSegment();
  }

  /** Returns the segment that is being written, if it is published. */
  Optional<Segment> findPublishedSegment() {
    return Optional.ofNullable(writer)
        .map(SegmentWriter::getSegment)
        .filter(segment -> segmentList.endsWith(segment.id()));
  }

  void handleResult(Member sender, AppendResult result) {
    if (result.status() == AppendStatus.FENCED) {
      fence();
    } else if (writer != null) {
      writer.handleResult(sender, result);
      maintenance.handleAppendResult();
    }
  }

  void handleCorruption(SegmentId segment) {
    maintenance.recordCorruption(segment);
  }

  void handleViewChange() {
    if (writer != null) {
      writer.handleViewChange();
    }
    if (isSuperseded()) {
      fence();
    } else if (recovery != null) {
      recovery.findTail();
    } else if (!isClosed) {
      replaceUnusableMembers();
      maintenance.scheduleReview();
    }
  }

  void fence() {
    if (!isClosed) {
      close();
      onFenced.run();
    }
  }

  /** Continues the log in a new segment, from the first entry that has not been released. */
  void startSegment(List<Member> members) {
    boolean isRetry = writer != null && findPublishedSegment().isEmpty();
    attemptStartNanos = context.loop().nowNanos();
    backoffNanos =
        isRetry ? Math.max(MIN_BACKOFF_NANOS, Math.min(2 * backoffNanos, MAX_BACKOFF_NANOS)) : 0;
    if (findPublishedSegment().isPresent()) {
      segmentStartNanos = context.loop().nowNanos();
    }
    stopWriting();
    context
        .metrics()
        .counter(
            "gtflow_log_segments_started_total",
            "Segments started by takeovers and member replacements.")
        .increment();
    SegmentWriter next =
        new SegmentWriter(
            context,
            segmentList.createSegment(durableIndex, members),
            this::getMarks,
            this,
            isRetry);
    // The probe opens the connection, for which each stalled stage would otherwise wait in turn.
    members.stream()
        .filter(
            member -> !context.isConnected(member) && context.tryContact(next.getSegment(), member))
        .forEach(member -> context.failures().reportUnresponsive(member.nodeId()));
    writer = next;
    rewriteEndIndex = getEndIndex();
    latestCode = next.getCode();
    pendingEntries.forEach(entry -> next.addEntry(CodedEntry.wrap(entry.data())));
    onProgress();
  }

  private boolean isSuperseded() {
    return context.catalog().isDeleted(id)
        || context
            .view()
            .findAssignment(id.task())
            .filter(owner -> owner.epoch() > epoch)
            .isPresent();
  }

  private void rewriteTail(LogRecovery.Result result) {
    recovery = null;
    timer.endPhase(TakeoverTimer.Phase.TAIL);
    segmentStartNanos = context.loop().nowNanos();
    trimIndex = result.trimIndex();
    durableIndex = result.durableIndex();
    result.tail().forEach(this::append);
    // A narrow stripe reads quickly, and its few nodes may each restore hundreds of tasks.
    if (id.kind() == LogId.Kind.CHECKPOINT
        && StripeShape.isWide(getSegments().get(getSegments().size() - 1))) {
      reader.prefetchEntries(result);
    }
    replaceUnusableMembers();
  }

  private void replaceUnusableMembers() {
    List<Member> current = writer == null ? List.of() : writer.getSegment().members();
    // A slow member delays no idle log, and each replacement costs a metadata commit.
    boolean isIdle = pendingEntries.isEmpty() && confirmer.findDelay().isEmpty();
    Predicate<Member> isUsable =
        isIdle || isBackingOff()
            ? context.selector()::isAvailable
            : context.selector()::isPreferred;
    if (writer == null
        || current.stream().filter(isUsable).count() < writer.getSegment().writeQuorum()) {
      List<Member> members = context.selector().selectMembers();
      if (!members.isEmpty() && (writer == null || isImprovement(writer.getSegment(), members))) {
        startSegment(members);
      }
    }
  }

  /**
   * Returns whether an unpublished segment keeps its slow members. While all disks are slow, the
   * preferred members change faster than any attempt completes.
   */
  private boolean isBackingOff() {
    return writer != null
        && findPublishedSegment().isEmpty()
        && writer.findDelay().filter(delay -> !delay.fullMask().isEmpty()).isEmpty()
        && (writer.getQuorumIndex() >= rewriteEndIndex
            || context.loop().nowNanos() - attemptStartNanos < backoffNanos);
  }

  // A subset of the members that is a write quorum already can gain nothing from a new segment.
  private static boolean isImprovement(Segment segment, List<Member> members) {
    return members.size() < segment.writeQuorum() || !segment.members().containsAll(members);
  }

  private void stopWriting() {
    if (writer != null) {
      trimNotifier.recordDurableEntries(writer);
      writer.close();
      writer = null;
    }
    confirmer.cancelPoll();
    maintenance.cancelRepair();
  }

  private void handlePublication() {
    onProgress();
    confirmer.startPoll();
    maintenance.scheduleReview();
  }

  private boolean isPublicationOverdue() {
    return !isClosed
        && findPublishedSegment().isEmpty()
        && context.loop().nowNanos() - segmentStartNanos >= QuorumDelay.STALL_NANOS;
  }

  private Optional<String> findPublicationStall() {
    if (!isPublicationOverdue()) {
      return Optional.empty();
    }
    return Optional.of(
        writer == null
            ? "log needs " + (context.selector().getTolerance() + 1) + " available servers"
            : "log is waiting for the controller to publish a segment");
  }

  // Appends carry a trim to the members, so only a log that has become idle sends anything here.
  private void scheduleTrimFlush() {
    if (!isTrimFlushScheduled && !isClosed && confirmedMarks.deleteIndex() < trimIndex) {
      isTrimFlushScheduled = true;
      long targetIndex = trimIndex;
      context.loop().schedule(TRIM_FLUSH_NANOS, () -> flushTrim(targetIndex));
    }
  }

  private void flushTrim(long targetIndex) {
    if (confirmedMarks.deleteIndex() < targetIndex) {
      confirmOwnership().thenRun(() -> flushTrim(targetIndex));
    } else {
      isTrimFlushScheduled = false;
      maintenance.scheduleReview();
      scheduleTrimFlush();
    }
  }

  private void requireDurable(long endIndex) {
    if (endIndex > durableIndex) {
      throw new IllegalArgumentException(
          "entry %d of log %s is not durable; only those below %d are"
              .formatted(endIndex - 1, id, durableIndex));
    }
  }
}
