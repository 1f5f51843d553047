package dev.gtflow.storage.log;

import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.FailureReporter;
import dev.gtflow.protocol.cluster.Member;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.Segment;
import dev.gtflow.protocol.cluster.SegmentId;
import dev.gtflow.protocol.env.EventLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Judges the health of servers for all logs of a node, and chooses the members of new segments. */
final class MemberSelector {
  private static final long MIN_EXCLUSION_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long MAX_EXCLUSION_NANOS = TimeUnit.SECONDS.toNanos(24);
  private static final long MIN_SLOW_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  private record Exclusion(long startNanos, long durationNanos) {
    long getEndNanos() {
      return startNanos + durationNanos;
    }
  }

  private final EventLoop loop;
  private final ClusterView view;
  private final FailureReporter failures;
  private final int maxTolerance;
  private final Map<String, Exclusion> exclusions = new HashMap<>();
  private List<NodeInfo> servers = List.of();
  private Set<Member> currentMembers = new HashSet<>();
  private long lastExclusionEndNanos;
  // Starts high, because a JVM's first commits are slow.
  private long meanCommitNanos = TimeUnit.MILLISECONDS.toNanos(200);

  MemberSelector(EventLoop loop, ClusterView view, FailureReporter failures, int maxTolerance) {
    this.loop = loop;
    this.view = view;
    this.failures = failures;
    this.maxTolerance = maxTolerance;
  }

  /** Adopts the view's present list of servers. */
  void refreshServers() {
    servers = view.getServers();
    currentMembers = servers.stream().map(MemberSelector::toMember).collect(Collectors.toSet());
    exclusions
        .values()
        .removeIf(exclusion -> exclusion.getEndNanos() + MAX_EXCLUSION_NANOS < loop.nowNanos());
  }

  int getTolerance() {
    return StripeShape.computeTolerance(servers.size(), maxTolerance);
  }

  /** Returns whether the member's server was removed or has a new incarnation. */
  boolean isLost(Member member) {
    return !currentMembers.contains(member);
  }

  boolean isAvailable(Member member) {
    return !isLost(member) && !failures.isSuspected(member.nodeId());
  }

  boolean isPreferred(Member member) {
    return isAvailable(member) && getExclusionStartNanos(member) < 0;
  }

  /** Returns how many more members the segment may lose. */
  int computePresentTolerance(Segment segment) {
    long unavailableCount =
        segment.members().stream().filter(member -> !isAvailable(member)).count();
    return segment.writeQuorum() - segment.dataShardCount() - (int) unavailableCount;
  }

  /** Avoids a slow or full server for a period that doubles when the problem recurs. */
  void excludeMember(Member member) {
    long now = loop.nowNanos();
    Exclusion previous = exclusions.get(member.nodeId());
    long duration = MIN_EXCLUSION_NANOS;
    if (previous != null && now < previous.getEndNanos()) {
      duration = previous.durationNanos();
    } else if (previous != null && now < previous.getEndNanos() + MAX_EXCLUSION_NANOS) {
      duration = Math.min(2 * previous.durationNanos(), MAX_EXCLUSION_NANOS);
    }
    exclusions.put(member.nodeId(), new Exclusion(now, duration));
    lastExclusionEndNanos = Math.max(lastExclusionEndNanos, now + duration);
  }

  boolean hasExclusions() {
    return loop.nowNanos() < lastExclusionEndNanos;
  }

  void recordCommitLatency(long nanos) {
    meanCommitNanos += (Math.min(nanos, getSlowTimeoutNanos()) - meanCommitNanos) / 16;
  }

  /** Returns the silence after which a member that delays a quorum counts as slow. */
  long getSlowTimeoutNanos() {
    return Math.max(MIN_SLOW_TIMEOUT_NANOS, Math.min(5 * meanCommitNanos, MIN_EXCLUSION_NANOS / 2));
  }

  /**
   * Returns the members for a new segment, or none if too few servers are available.
   *
   * <p>The servers form a ring that is cut into groups of one stripe's width. A node takes the
   * first usable servers from the start of its machine's group, so a degraded group borrows from
   * the next one and the number of distinct member sets stays small.
   */
  List<Member> selectMembers() {
    int tolerance = getTolerance();
    int width = StripeShape.computeMaxMemberCount(tolerance);
    int start = findGroupStart(width);
    List<Member> members = new ArrayList<>();
    List<Member> excluded = new ArrayList<>();
    for (int step = 0; step < servers.size() && members.size() < width; step++) {
      Member member = toMember(servers.get((start + step) % servers.size()));
      if (isPreferred(member)) {
        members.add(member);
      } else if (isAvailable(member)) {
        excluded.add(member);
      }
    }
    excluded.sort(Comparator.comparingLong(this::getExclusionStartNanos));
    excluded.stream().limit(Math.max(0, tolerance + 1 - members.size())).forEach(members::add);
    members.sort(Comparator.comparing(Member::nodeId));
    return members.size() > tolerance ? List.copyOf(members) : List.of();
  }

  Segment createSegment(SegmentId id, long firstIndex, List<Member> members) {
    StripeShape shape = StripeShape.of(members.size(), getTolerance());
    return new Segment(id, firstIndex, members, shape.dataShardCount(), shape.writeQuorum());
  }

  private int findGroupStart(int width) {
    if (servers.size() <= width) {
      return 0;
    }
    String machine = view.findNode(view.getLocalNodeId()).map(NodeInfo::machine).orElse("");
    int localIndex =
        IntStream.range(0, servers.size())
            .filter(index -> servers.get(index).machine().equals(machine))
            .findFirst()
            .orElse(0);
    int groupCount = (servers.size() + width - 1) / width;
    int group = localIndex * groupCount / servers.size();
    return (group * servers.size() + groupCount - 1) / groupCount;
  }

  private long getExclusionStartNanos(Member member) {
    Exclusion exclusion = exclusions.get(member.nodeId());
    return exclusion != null && loop.nowNanos() < exclusion.getEndNanos()
        ? exclusion.startNanos()
        : -1;
  }

  private static Member toMember(NodeInfo node) {
    return new Member(node.id(), node.incarnation());
  }
}
