package dev.gtflow.storage.log;

import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.Member;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.Segment;
import dev.gtflow.protocol.cluster.SegmentId;
import dev.gtflow.storage.shard.ShardMessages.AppendResult;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Brings a log's segment list to the shape that the policy prescribes, one step at a time: drops
 * trimmed segments, renews the open one, and repairs or merges closed ones. It has no timer while
 * there is nothing to do.
 */
final class LogMaintenance {
  private static final long REVIEW_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final int MAX_SEGMENT_COUNT = 32;
  private static final int MERGED_SEGMENT_COUNT = 8;

  private final LogContext context;
  private final MemberSelector selector;
  private final StripedLog log;
  private final OwnedSegments segmentList;
  private final Set<SegmentId> corruptSegments = new HashSet<>();
  private final Map<SegmentId, Long> degradedSinceNanos = new HashMap<>();
  private final Map<SegmentId, Long> auditedRunDigests = new HashMap<>();
  private @Nullable SegmentRepair repair;
  private boolean isAuditing;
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
      context.loop().schedule(REVIEW_DELAY_NANOS, this::reviewSegments);
    }
  }

  void recordCorruption(SegmentId segment) {
    corruptSegments.add(segment);
    scheduleReview();
  }

  void handleResult(Member sender, AppendResult result) {
    if (repair != null) {
      repair.handleResult(sender, result);
    }
    if (isWideningPossible) {
      scheduleReview();
    }
  }

  void cancelRepair() {
    if (repair != null) {
      repair.cancel();
      repair = null;
    }
  }

  // Every publication and the end of every repair schedule the next review.
  private void reviewSegments() {
    isReviewScheduled = false;
    if (log.findPublishedSegment().isEmpty() || segmentList.isPublishing() || repair != null) {
      return;
    }
    List<Segment> segments = segmentList.getSegments();
    List<Member> members = selector.selectMembers();
    trackDegradedSegments(segments, members);
    auditNextSegment(segments);
    Segment open = segments.get(segments.size() - 1);
    isWideningPossible = members.size() > open.members().size();
    // A publication wakes every node, and an idle log gains nothing from more members.
    boolean isWideningDue = isWideningPossible && log.getEndIndex() > reviewedEndIndex;
    reviewedEndIndex = log.getEndIndex();
    if (segments.size() > 1 && segments.get(1).firstIndex() <= log.getFirstIndex()) {
      segmentList.publishTrim(log.getFirstIndex());
    } else if (!members.isEmpty() && (isRepairDue(open) || isWideningDue)) {
      log.startSegment(members);
    } else if (!members.isEmpty()) {
      repairClosedSegments(segments, members);
    }
    if (!degradedSinceNanos.isEmpty() || selector.hasExclusions()) {
      scheduleReview();
    }
  }

  private void trackDegradedSegments(List<Segment> segments, List<Member> members) {
    List<SegmentId> ids = segments.stream().map(Segment::id).toList();
    corruptSegments.retainAll(ids);
    auditedRunDigests.keySet().retainAll(ids);
    degradedSinceNanos.keySet().retainAll(ids);
    for (Segment segment : segments) {
      boolean isOutsideGroup =
          segmentList.endsWith(segment.id())
              && members.size() == segment.members().size()
              && !members.equals(segment.members());
      // The next snapshot frees a checkpoint segment's space without any copying.
      boolean isWasteful =
          !members.isEmpty()
              && segment.id().log().kind() == LogId.Kind.OUTPUT
              && segment.dataShardCount()
                  < StripeShape.of(members.size(), selector.getTolerance()).dataShardCount();
      if (isOutsideGroup
          || isWasteful
          || selector.computePresentTolerance(segment) < selector.getTolerance()) {
        degradedSinceNanos.putIfAbsent(segment.id(), context.loop().nowNanos());
      } else {
        degradedSinceNanos.remove(segment.id());
      }
    }
  }

  /** Audits a segment, if there is one of which a member has restarted since its last audit. */
  private void auditNextSegment(List<Segment> segments) {
    for (int index = 0; index < segments.size() && !isAuditing; index++) {
      Segment segment = segments.get(index);
      long endIndex =
          index + 1 < segments.size()
              ? segments.get(index + 1).firstIndex()
              : log.getMarks().durableIndex();
      Long digest =
          segment.members().stream()
              .flatMap(member -> context.view().findNode(member.nodeId()).stream())
              .mapToLong(NodeInfo::startId)
              .sum();
      if (!digest.equals(auditedRunDigests.put(segment.id(), digest))
          && segment.firstIndex() < endIndex) {
        isAuditing = true;
        SegmentAudit.startAudit(context, segment, audit -> endAudit(audit, segment, endIndex));
      }
    }
  }

  private void endAudit(SegmentAudit audit, Segment segment, long endIndex) {
    isAuditing = false;
    boolean isUnchanged = segmentList.getSegments().contains(segment);
    if (isUnchanged
        && audit.hasLostShards(Math.max(segment.firstIndex(), log.getFirstIndex()), endIndex)) {
      corruptSegments.add(segment.id());
    } else if (!isUnchanged || audit.hasFailedRequest()) {
      auditedRunDigests.remove(segment.id());
    }
    scheduleReview();
  }

  private boolean isRepairDue(Segment segment) {
    Long sinceNanos = degradedSinceNanos.get(segment.id());
    return corruptSegments.contains(segment.id())
        || segment.members().stream().anyMatch(selector::isLost)
        || segment.writeQuorum() - segment.dataShardCount() < selector.getTolerance()
        || (sinceNanos != null
            && context.loop().nowNanos() - sinceNanos
                >= context.settings().repairDelay().toNanos());
  }

  private void repairClosedSegments(List<Segment> segments, List<Member> members) {
    int closedCount = segments.size() - 1;
    int start = 0;
    while (start < closedCount && !isRepairDue(segments.get(start))) {
      start++;
    }
    int end = start;
    while (end < closedCount && isRepairDue(segments.get(end))) {
      end++;
    }
    if (start == end && segments.size() > MAX_SEGMENT_COUNT) {
      start = findShortestRun(segments);
      end = start + MERGED_SEGMENT_COUNT;
    }
    if (start < end) {
      Segment target =
          segmentList.createSegment(
              Math.max(log.getFirstIndex(), segments.get(start).firstIndex()), members);
      repair =
          new SegmentRepair(
              context, log, segmentList, target, segments.get(end).firstIndex(), this::endRepair);
    }
  }

  private static int findShortestRun(List<Segment> segments) {
    return IntStream.range(0, segments.size() - MERGED_SEGMENT_COUNT)
        .boxed()
        .min(
            Comparator.comparingLong(
                start ->
                    segments.get(start + MERGED_SEGMENT_COUNT).firstIndex()
                        - segments.get(start).firstIndex()))
        .orElseThrow();
  }

  private void endRepair() {
    repair = null;
    scheduleReview();
  }
}
