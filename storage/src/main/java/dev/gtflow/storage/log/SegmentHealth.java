package dev.gtflow.storage.log;

import dev.gtflow.protocol.cluster.Member;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.Segment;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What an owner knows about one segment, and when it may next audit or copy it. */
final class SegmentHealth {
  private static final long MIN_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long MAX_RETRY_NANOS = TimeUnit.SECONDS.toNanos(16);

  /** Keeps the repeated audits of a long segment to a small share of the time. */
  private static final long RETRY_NANOS_PER_PAGE = TimeUnit.MILLISECONDS.toNanos(100);

  private static final long AUDIT_DELAY_NANOS_PER_MEMBER = TimeUnit.MILLISECONDS.toNanos(40);

  /** A restart may lose a member's latest writes without a witness, so each run is audited. */
  private record MemberRun(Member member, long startId) {}

  private final class Backoff {
    long delayNanos;
    long endNanos;

    void recordAttempt(boolean isSuccessful, long minDelayNanos) {
      delayNanos =
          isSuccessful ? 0 : Math.min(Math.max(2 * delayNanos, MIN_RETRY_NANOS), MAX_RETRY_NANOS);
      endNanos = context.loop().nowNanos() + Math.max(delayNanos, minDelayNanos);
    }

    /** Never prolongs a wait, so that members that keep returning cannot prevent the work. */
    void restartAfter(long waitNanos) {
      delayNanos = 0;
      endNanos =
          Math.min(hasElapsed() ? Long.MAX_VALUE : endNanos, context.loop().nowNanos() + waitNanos);
    }

    boolean hasElapsed() {
      return context.loop().nowNanos() >= endNanos;
    }
  }

  private final LogContext context;
  private final Backoff auditBackoff = new Backoff();
  private final Backoff copyBackoff = new Backoff();
  private Set<MemberRun> availableRuns = Set.of();
  private Set<MemberRun> auditedRuns = new HashSet<>();
  private List<Member> auditedMembers = List.of();
  private int auditedCount;
  private SegmentAudit.@Nullable Result audit;
  private OptionalLong degradedSinceNanos = OptionalLong.empty();

  SegmentHealth(LogContext context) {
    this.context = context;
  }

  /** Adopts the present state of the members. One that returns may have missed entries. */
  void updateMembers(Segment segment, boolean isDegraded) {
    Set<MemberRun> runs =
        segment.members().stream()
            .filter(context.selector()::isAvailable)
            .map(
                member ->
                    new MemberRun(
                        member,
                        context.view().findNode(member.nodeId()).map(NodeInfo::startId).orElse(0L)))
            .collect(Collectors.toSet());
    if (!availableRuns.containsAll(runs)) {
      auditBackoff.restartAfter(getAuditDelayNanos(segment));
      copyBackoff.restartAfter(0);
    }
    availableRuns = runs;
    auditedRuns.retainAll(runs);
    degradedSinceNanos =
        isDegraded
            ? OptionalLong.of(degradedSinceNanos.orElse(context.loop().nowNanos()))
            : OptionalLong.empty();
  }

  /** Returns whether the segment has been degraded for the repair delay. */
  boolean isOverdue() {
    return degradedSinceNanos.isPresent()
        && context.loop().nowNanos() - degradedSinceNanos.getAsLong()
            >= context.settings().repairDelay().toNanos();
  }

  /** Returns whether the segment needs no timer. */
  boolean isHealthy() {
    return degradedSinceNanos.isEmpty() && !mayLackShards();
  }

  /** Returns how many of the available members are known to hold each entry. */
  int getHolderCount() {
    return audit == null
        ? 0
        : Math.max(0, audit.holderCount() - (auditedCount - auditedRuns.size()));
  }

  /** Returns how many of the segment's members, available or not, hold each entry. */
  int getVerifiedQuorum(Segment segment) {
    return audit != null && auditedMembers.equals(segment.members())
        ? Math.min(Math.max(segment.writeQuorum(), audit.holderCount()), audit.maxHolderCount())
        : segment.writeQuorum();
  }

  boolean isAuditDue() {
    return mayLackShards() && auditBackoff.hasElapsed();
  }

  /** An audit is cheaper than a copy, so it is tried first. */
  boolean isCopyAllowed() {
    return audit != null && copyBackoff.hasElapsed();
  }

  void invalidateAudit() {
    audit = null;
  }

  void recordAuditStart(Segment segment) {
    auditedMembers = segment.members();
    audit = null;
    auditedRuns = new HashSet<>(availableRuns);
    auditedCount = auditedRuns.size();
  }

  void recordAuditEnd(SegmentAudit.Result result) {
    audit = result;
    auditBackoff.recordAttempt(
        result.holderCount() == auditedCount, result.pageCount() * RETRY_NANOS_PER_PAGE);
  }

  void recordCopyEnd(boolean isComplete) {
    copyBackoff.recordAttempt(isComplete, 0);
  }

  /**
   * Returns how long an audit waits after its cause. It costs each member two messages, and after a
   * failure or return the logs of all nodes need one, while their tasks recover. A wide stripe also
   * has many spare shards. The wait differs between nodes by up to a factor of 2.
   */
  private long getAuditDelayNanos(Segment segment) {
    long minNanos =
        StripeShape.isWide(segment) ? segment.members().size() * AUDIT_DELAY_NANOS_PER_MEMBER : 0;
    return minNanos + Math.floorMod(context.view().getLocalStartId(), minNanos + 1);
  }

  private boolean mayLackShards() {
    return audit == null || getHolderCount() < availableRuns.size();
  }
}
