package dev.gtflow.storage.log;

import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.Member;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.Segment;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Decides how a segment must change, given the present servers.
 *
 * <p>Copying for a member that is merely down is worthwhile only if the segment would be lost
 * before the cluster's majority. With one stripe over all servers that is never the case.
 */
final class RepairPolicy {
  private final ClusterView view;
  private final MemberSelector selector;
  private final int tolerance;
  private final int attainableTolerance;

  RepairPolicy(LogContext context) {
    view = context.view();
    selector = context.selector();
    tolerance = selector.getTolerance();
    List<NodeInfo> healthyServers =
        view.getServers().stream()
            .filter(server -> !context.failures().isSuspected(server.id()))
            .toList();
    int healthyCount = view.getMachineQuota().selectServers(healthyServers).size();
    attainableTolerance = Math.min(tolerance, healthyCount - (view.countServersInQuota() / 2 + 1));
  }

  /** Returns whether the segment differs from what healthy servers would store. */
  boolean isDegraded(Segment segment, List<Member> candidates) {
    return !segment.members().stream().allMatch(selector::isAvailable)
        || isCopyDue(segment, candidates, true, 0);
  }

  /**
   * Returns whether a closed segment must be encoded anew on {@code candidates}.
   *
   * @param isOverdue whether it has been degraded for the repair delay
   * @param holderCount how many available members are known to hold each entry
   */
  boolean isCopyDue(Segment segment, List<Member> candidates, boolean isOverdue, int holderCount) {
    return !candidates.isEmpty()
        && (segment.members().stream().anyMatch(selector::isLost)
            || segment.members().size() - segment.dataShardCount() < tolerance
            || selector.exceedsMachineQuota(segment)
            || (isOverdue
                && (isBelowAttainableTolerance(segment, holderCount)
                    || isWasteful(segment, candidates)
                    || isMisplaced(segment, candidates))));
  }

  /** Returns whether the log must continue in a new segment on {@code candidates}. */
  boolean isRenewalDue(Segment open, List<Member> candidates, boolean isOverdue) {
    return isCopyDue(open, candidates, isOverdue, 0)
        || (!candidates.isEmpty() && open.writeQuorum() - open.dataShardCount() < tolerance)
        || (isOverdue
            && candidates.size() == open.members().size()
            && !candidates.equals(open.members()));
  }

  /**
   * Returns a closed segment with the changes that need no copy: its write quorum follows the last
   * audit, and members are replaced by empty ones, which the next audit fills. A member that may
   * still have its shards is replaced only if the others provide the full tolerance.
   */
  Segment reviseSegment(Segment segment, List<Member> candidates, SegmentHealth health) {
    List<Member> members = new ArrayList<>(segment.members());
    Set<String> memberIds = members.stream().map(Member::nodeId).collect(Collectors.toSet());
    Iterator<Member> replacements =
        candidates.stream().filter(candidate -> !memberIds.contains(candidate.nodeId())).iterator();
    boolean isMoveDue = health.isOverdue() && isMisplaced(segment, candidates);
    int holderCount = health.getHolderCount();
    int quorum = health.getVerifiedQuorum(segment);
    for (int index = 0; index < members.size(); index++) {
      Member member = members.get(index);
      if (!selector.isLost(member) && (!isMoveDue || candidates.contains(member))) {
        continue;
      }
      int remainingHolderCount = holderCount - (selector.isAvailable(member) ? 1 : 0);
      int remainingQuorum = Math.max(0, Math.max(quorum - 1, remainingHolderCount));
      Optional<Member> successor = findSuccessor(member);
      if (successor.isPresent()
          || (replacements.hasNext() && remainingQuorum - segment.dataShardCount() >= tolerance)) {
        members.set(index, successor.orElseGet(replacements::next));
        holderCount = remainingHolderCount;
        quorum = remainingQuorum;
      }
    }
    // A publication wakes every node, so a higher quorum alone is published only when it matters.
    boolean isQuorumRelevant =
        quorum < segment.writeQuorum()
            || segment.writeQuorum() - segment.dataShardCount() < tolerance
            || (health.isOverdue() && selector.computePresentTolerance(segment) < tolerance);
    return isQuorumRelevant || !members.equals(segment.members())
        ? new Segment(
            segment.id(),
            segment.firstIndex(),
            List.copyOf(members),
            segment.dataShardCount(),
            quorum)
        : segment;
  }

  /** Returns the new incarnation of the member's server. */
  private Optional<Member> findSuccessor(Member member) {
    return view.findNode(member.nodeId())
        .map(node -> new Member(node.id(), node.incarnation()))
        .filter(current -> !current.equals(member) && !selector.isLost(current));
  }

  private boolean isBelowAttainableTolerance(Segment segment, int holderCount) {
    return Math.max(
            selector.computePresentTolerance(segment), holderCount - segment.dataShardCount())
        < attainableTolerance;
  }

  // The next snapshot frees a checkpoint segment's space without any copying.
  private boolean isWasteful(Segment segment, List<Member> candidates) {
    return segment.id().log().kind() != LogId.Kind.CHECKPOINT
        && segment.dataShardCount()
            < StripeShape.of(candidates.size(), tolerance, /* isBulky= */ false).dataShardCount();
  }

  private boolean isMisplaced(Segment segment, List<Member> candidates) {
    return !candidates.isEmpty()
        && !selector.isInOneGroup(segment)
        && selector.isInOneGroup(
            selector.createSegment(segment.id(), segment.firstIndex(), candidates));
  }
}
