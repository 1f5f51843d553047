package dev.gtflow.storage.log;

import dev.gtflow.protocol.cluster.Member;
import dev.gtflow.protocol.cluster.Segment;
import dev.gtflow.protocol.cluster.SegmentId;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.storage.journal.IndexRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Brings a log's segments to the shape that {@link RepairPolicy} prescribes, one step at a time:
 * drops trimmed segments, renews the open one, replaces members, rebuilds missing shards and, as
 * the last resort, copies or merges closed segments.
 */
final class LogMaintenance {
  private static final long REVIEW_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A review looks at each member several times, and repeats for as long as one is down. */
  private static final long REVIEW_DELAY_NANOS_PER_MEMBER = TimeUnit.MILLISECONDS.toNanos(8);

  private static final long AUDIT_INTERVAL_NANOS = TimeUnit.DAYS.toNanos(1);
  private static final int MAX_SEGMENT_COUNT = 32;
  private static final int MERGED_SEGMENT_COUNT = 8;

  private final LogContext context;
  private final MemberSelector selector;
  private final StripedLog log;
  private final OwnedSegments segmentList;
  private final Map<SegmentId, SegmentHealth> healthById = new HashMap<>();

  /** The running audit or copy. */
  private @Nullable Cancellable repair;

  /** Runs at each review during a repair. */
  private Consumer<RepairPolicy> repairCheck = policy -> {};

  private @Nullable Cancellable auditTimer;
  private boolean isReviewScheduled;
  private boolean isWideningPossible;
  private long reviewedEndIndex;

  LogMaintenance(LogContext context, StripedLog log, OwnedSegments segmentList) {
    this.context = context;
    this.log = log;
    this.segmentList = segmentList;
    selector = context.selector();
  }

  void scheduleReview() {
    if (!isReviewScheduled) {
      isReviewScheduled = true;
      context
          .loop()
          .schedule(
              Math.max(
                  REVIEW_DELAY_NANOS,
                  log.findPublishedSegment().map(open -> open.members().size()).orElse(0)
                      * REVIEW_DELAY_NANOS_PER_MEMBER),
              () -> {
                isReviewScheduled = false;
                reviewSegments();
              });
    }
  }

  void recordCorruption(SegmentId segment) {
    Optional.ofNullable(healthById.get(segment)).ifPresent(SegmentHealth::invalidateAudit);
    scheduleReview();
  }

  void handleAppendResult() {
    if (isWideningPossible) {
      scheduleReview();
    }
  }

  /** Stops all work, because the open segment ends. */
  void cancelRepair() {
    Stream.of(repair, auditTimer).filter(Objects::nonNull).forEach(Cancellable::cancel);
    repair = null;
    auditTimer = null;
    // Its audit did not cover the entries that were appended since.
    healthById.keySet().removeIf(segmentList::endsWith);
  }

  // Every publication and the end of every repair lead to the next review.
  private void reviewSegments() {
    log.notifyMembersOfTrim();
    Segment open = log.findPublishedSegment().orElse(null);
    if (open == null || segmentList.isPublishing()) {
      return;
    }
    RepairPolicy policy = new RepairPolicy(context);
    List<Segment> segments = segmentList.getSegments();
    List<Member> members = selector.selectMembers();
    List<Segment> revised = reviseSegments(policy, segments, members);
    isWideningPossible = members.size() > open.members().size();
    // A publication wakes every node, and an idle log gains nothing from more members.
    boolean isWideningDue = isWideningPossible && log.getEndIndex() > reviewedEndIndex;
    reviewedEndIndex = log.getEndIndex();
    if (segments.size() > 1 && segments.get(1).firstIndex() <= log.getFirstIndex()) {
      segmentList.publishSegments(segments, log.getFirstIndex());
    } else if (isWideningDue || policy.isRenewalDue(open, members, getHealth(open).isOverdue())) {
      log.startSegment(members);
    } else if (repair != null) {
      repairCheck.accept(policy);
    } else if (!revised.equals(segments)) {
      segmentList.publishSegments(revised, log.getFirstIndex());
    } else if (!startAudit(segments) && !startCopy(policy, segments) && !members.isEmpty()) {
      startMerge(segments, members);
    }
    if (selector.hasExclusions()
        || !healthById.values().stream().allMatch(SegmentHealth::isHealthy)) {
      scheduleReview();
    }
    if (auditTimer == null) {
      auditTimer = context.loop().schedule(AUDIT_INTERVAL_NANOS, this::invalidateAudits);
    }
  }

  /** Updates the health of all segments, and returns them with the changes that need no copy. */
  private List<Segment> reviseSegments(
      RepairPolicy policy, List<Segment> segments, List<Member> members) {
    healthById.keySet().retainAll(segments.stream().map(Segment::id).toList());
    List<Segment> revised = new ArrayList<>();
    for (Segment segment : segments) {
      boolean isOpen = segmentList.endsWith(segment.id());
      List<Member> candidates = isOpen ? members : selector.selectMembers(segment);
      SegmentHealth health = getHealth(segment);
      health.updateMembers(
          segment,
          policy.isDegraded(segment, candidates)
              || (isOpen && policy.isRenewalDue(segment, candidates, true)));
      revised.add(isOpen ? segment : policy.reviseSegment(segment, candidates, health));
    }
    return revised;
  }

  private boolean startAudit(List<Segment> segments) {
    // The newest segments are the likeliest to lack shards.
    for (int index = segments.size() - 1; index >= 0; index--) {
      Segment segment = segments.get(index);
      SegmentHealth health = getHealth(segment);
      if (health.isAuditDue()) {
        long endIndex =
            index + 1 < segments.size()
                ? segments.get(index + 1).firstIndex()
                : log.getDurableIndex();
        health.recordAuditStart(segment);
        repairCheck = policy -> {};
        repair =
            new SegmentAudit(
                context,
                log,
                segmentList,
                segment,
                new IndexRange(segment.firstIndex(), endIndex),
                result -> {
                  health.recordAuditEnd(result);
                  endRepair();
                });
        return true;
      }
    }
    return false;
  }

  private boolean startCopy(RepairPolicy policy, List<Segment> segments) {
    IntPredicate isDue =
        index ->
            index < segments.size() - 1
                && getHealth(segments.get(index)).isCopyAllowed()
                && isCopyDue(policy, segments.get(index));
    int start = IntStream.range(0, segments.size()).filter(isDue).findFirst().orElse(-1);
    if (start < 0) {
      return false;
    }
    int end = IntStream.range(start, segments.size()).dropWhile(isDue).findFirst().orElseThrow();
    SegmentCopy copy =
        copySegments(segments, start, end, selector.selectMembers(segments.get(start)));
    Segment last = segments.get(end - 1);
    repairCheck =
        current -> {
          if (!isCopyDue(current, last)) {
            copy.stop();
          }
        };
    return true;
  }

  private boolean isCopyDue(RepairPolicy policy, Segment segment) {
    SegmentHealth health = getHealth(segment);
    return policy.isCopyDue(
        segment, selector.selectMembers(segment), health.isOverdue(), health.getHolderCount());
  }

  private void startMerge(List<Segment> segments, List<Member> members) {
    if (segments.size() <= MAX_SEGMENT_COUNT) {
      return;
    }
    int start =
        IntStream.range(0, segments.size() - MERGED_SEGMENT_COUNT)
            .boxed()
            .min(
                Comparator.comparingLong(
                    index ->
                        segments.get(index + MERGED_SEGMENT_COUNT).firstIndex()
                            - segments.get(index).firstIndex()))
            .orElseThrow();
    if (segments.subList(start, start + MERGED_SEGMENT_COUNT).stream()
        .allMatch(this::isMergeAllowed)) {
      copySegments(segments, start, start + MERGED_SEGMENT_COUNT, members);
    }
    scheduleReview();
  }

  // A merge that stops at an unreadable entry would copy the same prefix at every retry.
  private boolean isMergeAllowed(Segment segment) {
    SegmentHealth health = getHealth(segment);
    return health.isCopyAllowed() && health.getHolderCount() >= segment.dataShardCount();
  }

  private SegmentCopy copySegments(
      List<Segment> segments, int start, int end, List<Member> members) {
    Segment target =
        segmentList.createSegment(
            Math.max(log.getFirstIndex(), segments.get(start).firstIndex()), members);
    List<SegmentHealth> sources =
        segments.subList(start, end).stream().map(this::getHealth).toList();
    SegmentCopy copy =
        new SegmentCopy(
            context,
            log,
            segmentList,
            target,
            segments.get(end).firstIndex(),
            isComplete -> {
              sources.forEach(health -> health.recordCopyEnd(isComplete));
              endRepair();
            });
    repair = copy;
    repairCheck = policy -> {};
    return copy;
  }

  private void endRepair() {
    repair = null;
    reviewSegments();
  }

  /** Finds the shards that slow members never got, and extents that were deleted. */
  private void invalidateAudits() {
    auditTimer = null;
    healthById.values().forEach(SegmentHealth::invalidateAudit);
    scheduleReview();
  }

  private SegmentHealth getHealth(Segment segment) {
    return healthById.computeIfAbsent(segment.id(), id -> new SegmentHealth(context));
  }
}
