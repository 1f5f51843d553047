package dev.gtflow.storage.log;

import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.FailureReporter;
import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.MachineQuota;
import dev.gtflow.protocol.cluster.Member;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.Segment;
import dev.gtflow.protocol.cluster.SegmentId;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.rpc.Messenger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Judges the health of servers for all logs of a node, and chooses the members of new segments. */
final class MemberSelector {
  private static final long MIN_EXCLUSION_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long MAX_EXCLUSION_NANOS = TimeUnit.SECONDS.toNanos(24);
  private static final long MIN_SLOW_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(150);
  private static final long MAX_SLOW_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private record Exclusion(long startNanos, long durationNanos, boolean isFull) {
    long getEndNanos() {
      return startNanos + durationNanos;
    }
  }

  private final EventLoop loop;
  private final ClusterView view;
  private final FailureReporter failures;
  private final Messenger messenger;

  private final Map<String, Exclusion> exclusions = new HashMap<>();
  private List<NodeInfo> servers = List.of();
  private Set<Member> currentMembers = new HashSet<>();
  private int quotaServerCount;
  private long lastExclusionEndNanos;
  private long lastCommitNanos;
  private long sustainedCommitNanos;
  private long lastCommitEndNanos;
  // Starts high, because a JVM's first commits are slow.
  private long meanCommitNanos = TimeUnit.MILLISECONDS.toNanos(200);

  MemberSelector(EventLoop loop, ClusterView view, FailureReporter failures, Messenger messenger) {
    this.messenger = messenger;
    this.loop = loop;
    this.view = view;
    this.failures = failures;
  }

  /** Adopts the view's present list of servers. */
  void refreshServers() {
    servers = view.getServers();
    quotaServerCount = view.countServersInQuota();
    currentMembers = servers.stream().map(MemberSelector::toMember).collect(Collectors.toSet());
    exclusions
        .values()
        .removeIf(exclusion -> exclusion.getEndNanos() + MAX_EXCLUSION_NANOS < loop.nowNanos());
  }

  int getTolerance() {
    return view.getStripeGroups().computeTolerance(quotaServerCount);
  }

  /** Returns whether the member's server was removed or has a new incarnation. */
  boolean isLost(Member member) {
    return !currentMembers.contains(member);
  }

  boolean isAvailable(Member member) {
    return !isLost(member) && !failures.isSuspected(member.nodeId());
  }

  boolean isPreferred(Member member) {
    return isAvailable(member) && getExclusionStartNanos(member) < 0 && !hasFault(member);
  }

  /** Returns how many more members the segment may lose. */
  int computePresentTolerance(Segment segment) {
    return computePresentTolerance(segment, nodeId -> false);
  }

  int computePresentTolerance(Segment segment, Predicate<String> isFailed) {
    return segment.writeQuorum()
        - segment.dataShardCount()
        - countFailedMembers(segment.members(), isFailed);
  }

  int countFailedMembers(List<Member> members, Predicate<String> isFailed) {
    return (int)
        members.stream()
            .filter(member -> !isAvailable(member) || isFailed.test(member.nodeId()))
            .count();
  }

  /** Returns how many more machines, whichever they are, the segment may lose. */
  int countToleratedMachines(Segment segment, Predicate<String> isFailed) {
    return MachineQuota.countMachinesWithin(
        listServers(segment, member -> isAvailable(member) && !isFailed.test(member.nodeId())),
        computePresentTolerance(segment, isFailed));
  }

  /** Returns whether one machine has more members of {@code segment} than its quota allows. */
  boolean exceedsMachineQuota(Segment segment) {
    List<NodeInfo> members = listServers(segment, member -> !isLost(member));
    return view.getMachineQuota().selectServers(members).size() < members.size();
  }

  private List<NodeInfo> listServers(Segment segment, Predicate<Member> isIncluded) {
    return segment.members().stream()
        .filter(isIncluded)
        .flatMap(member -> view.findNode(member.nodeId()).stream())
        .toList();
  }

  /** Avoids a slow or full server for a period that doubles when the problem recurs. */
  void excludeMember(Member member) {
    excludeMember(member, /* isFull= */ false);
  }

  void excludeMember(Member member, boolean isFull) {
    long now = loop.nowNanos();
    Exclusion previous = exclusions.get(member.nodeId());
    long duration = MIN_EXCLUSION_NANOS;
    if (previous != null && now < previous.getEndNanos()) {
      duration = previous.durationNanos();
    } else if (previous != null && now < previous.getEndNanos() + MAX_EXCLUSION_NANOS) {
      duration = Math.min(2 * previous.durationNanos(), MAX_EXCLUSION_NANOS);
    }
    exclusions.put(member.nodeId(), new Exclusion(now, duration, isFull || isFull(member)));
    lastExclusionEndNanos = Math.max(lastExclusionEndNanos, now + duration);
  }

  boolean hasExclusions() {
    return loop.nowNanos() < lastExclusionEndNanos;
  }

  /** A latency that remains {@code isAfterRetries} with other members is no outlier. */
  void recordCommitLatency(long nanos, boolean isAfterRetries) {
    long maxNanos = isAfterRetries ? MAX_SLOW_TIMEOUT_NANOS : getSlowTimeoutNanos();
    meanCommitNanos += (Math.min(nanos, maxNanos) - meanCommitNanos) / 16;
    sustainedCommitNanos = Math.min(nanos, lastCommitNanos);
    lastCommitNanos = nanos;
    lastCommitEndNanos = loop.nowNanos();
  }

  /** Returns the lower of the last two latencies, which ignores an outlier; 0 once they are old. */
  long getSustainedCommitNanos() {
    return loop.nowNanos() - lastCommitEndNanos < MAX_SLOW_TIMEOUT_NANOS ? sustainedCommitNanos : 0;
  }

  /** Returns the silence after which a member that delays a quorum counts as slow. */
  long getSlowTimeoutNanos() {
    long timeoutNanos =
        Math.max(MIN_SLOW_TIMEOUT_NANOS, Math.min(5 * meanCommitNanos, MIN_EXCLUSION_NANOS / 2));
    // A timeout near the usual latency would exclude every member in turn, and one near the time to
    // bypass a failed relay would exclude all members behind that relay.
    long minNanos = Math.max(3 * meanCommitNanos, 2 * messenger.getRerouteNanos());
    return Math.max(timeoutNanos, Math.min(minNanos, MAX_SLOW_TIMEOUT_NANOS));
  }

  /** Returns whether all members of {@code segment} belong to one of the present stripe groups. */
  boolean isInOneGroup(Segment segment) {
    List<List<String>> groups = view.getStripeGroups().groups();
    return groups.isEmpty()
        || Set.copyOf(groups.get(findClosestGroup(segment))).containsAll(listMemberIds(segment));
  }

  /** Returns the members for a new segment, or none if too few servers are available. */
  List<Member> selectMembers() {
    return selectMembersFrom(findLocalGroup());
  }

  /** Returns the members for a repair of {@code segment}, from the group that it overlaps most. */
  List<Member> selectMembers(Segment segment) {
    return selectMembersFrom(findClosestGroup(segment));
  }

  /** A degraded group borrows from the next, so that the number of member sets stays small. */
  private List<Member> selectMembersFrom(int groupIndex) {
    int tolerance = getTolerance();
    int width = view.getStripeGroups().computeWidth(quotaServerCount);
    Predicate<String> quota = view.getMachineQuota().createMachineFilter();
    List<Member> members = new ArrayList<>();
    List<Member> excluded = new ArrayList<>();
    for (Iterator<Member> candidates = streamCandidates(groupIndex).iterator();
        members.size() < width && candidates.hasNext(); ) {
      Member member = candidates.next();
      if (isPreferred(member)) {
        if (quota.test(findMachine(member.nodeId()))) {
          members.add(member);
        }
      } else if (isAvailable(member)) {
        excluded.add(member);
      }
    }
    excluded.sort(
        Comparator.comparing(this::hasFault).thenComparingLong(this::getExclusionStartNanos));
    for (Member member : excluded) {
      // With only T + 1 members each stores a whole copy, which would make all of them slow.
      boolean avoidsWholeCopies =
          members.size() == tolerance + 1
              && members.size() > StripeShape.MAX_BULKY_COPY_COUNT
              && !hasFault(member)
              && !isFull(member)
              && isSending(member);
      if ((members.size() <= tolerance || avoidsWholeCopies)
          && quota.test(findMachine(member.nodeId()))) {
        members.add(member);
      }
    }
    members.sort(Comparator.comparing(Member::nodeId));
    return members.size() > tolerance ? List.copyOf(members) : List.of();
  }

  Segment createSegment(SegmentId id, long firstIndex, List<Member> members) {
    StripeShape shape =
        id.log().kind() == LogId.Kind.CHECKPOINT
            ? StripeShape.ofCheckpoints(members.size(), getTolerance())
            : StripeShape.of(members.size(), getTolerance(), /* isBulky= */ true);
    return new Segment(id, firstIndex, members, shape.dataShardCount(), shape.writeQuorum());
  }

  private Stream<Member> streamCandidates(int firstGroupIndex) {
    List<List<String>> groups = new ArrayList<>(view.getStripeGroups().groups());
    Collections.rotate(groups, -firstGroupIndex);
    return Stream.concat(groups.stream(), servers.stream().map(server -> List.of(server.id())))
        .flatMap(List::stream)
        .distinct()
        .flatMap(nodeId -> view.findNode(nodeId).stream())
        .map(MemberSelector::toMember);
  }

  /** Returns the index of the first group that has a server on this node's machine. */
  private int findLocalGroup() {
    String machine = findMachine(view.getLocalNodeId());
    List<List<String>> groups = view.getStripeGroups().groups();
    return IntStream.range(0, groups.size())
        .filter(
            index -> groups.get(index).stream().map(this::findMachine).anyMatch(machine::equals))
        .findFirst()
        .orElse(Math.floorMod(machine.hashCode(), Math.max(1, groups.size())));
  }

  private int findClosestGroup(Segment segment) {
    Set<String> memberIds = listMemberIds(segment);
    List<Long> overlaps =
        view.getStripeGroups().groups().stream()
            .map(group -> group.stream().filter(memberIds::contains).count())
            .toList();
    return overlaps.isEmpty() ? 0 : overlaps.indexOf(Collections.max(overlaps));
  }

  private static Set<String> listMemberIds(Segment segment) {
    return segment.members().stream().map(Member::nodeId).collect(Collectors.toSet());
  }

  private String findMachine(String nodeId) {
    return view.findNode(nodeId).map(NodeInfo::machine).orElse("");
  }

  /** Tells a busy member from a paused one. */
  private boolean isSending(Member member) {
    return view.findNode(member.nodeId())
        .filter(
            node ->
                loop.nowNanos() - messenger.getLastReceiveNanos(node.address())
                    < getSlowTimeoutNanos() / 2)
        .isPresent();
  }

  private boolean isFull(Member member) {
    Exclusion exclusion = exclusions.get(member.nodeId());
    return exclusion != null && exclusion.isFull() && loop.nowNanos() < exclusion.getEndNanos();
  }

  private boolean hasFault(Member member) {
    return view.findNode(member.nodeId()).filter(NodeInfo::hasFault).isPresent()
        || view.getSlowNodes().containsKey(member.nodeId());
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
