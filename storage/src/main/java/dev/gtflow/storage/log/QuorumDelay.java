package dev.gtflow.storage.log;

import dev.gtflow.protocol.cluster.Member;
import dev.gtflow.protocol.cluster.Segment;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * An operation that is still waiting for a write quorum.
 *
 * @param confirmedMask bit {@code i} is set if member {@code i} has confirmed
 * @param fullMask bit {@code i} is set if member {@code i} has refused for lack of space
 * @param waitNanos the time since the operation began
 * @param silenceNanos the time since the last confirmation, not counting pauses of this process
 */
record QuorumDelay(
    Segment segment, long confirmedMask, long fullMask, long waitNanos, long silenceNanos) {
  /** The wait after which a delay is a stall. */
  static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(1);

  List<Member> listMissingMembers() {
    return listMembers(~confirmedMask);
  }

  /** Returns whether the cause is probably with the missing members, rather than this node. */
  boolean isCausedByMembers() {
    int confirmedCount = Long.bitCount(confirmedMask);
    return 2 * confirmedCount >= segment.members().size()
        || (silenceNanos >= 2 * STALL_NANOS && confirmedCount > 0);
  }

  String describeCause() {
    List<Member> fullMembers = listMembers(fullMask & ~confirmedMask);
    return "log needs %d of %d members, and %d have confirmed; %s"
        .formatted(
            segment.writeQuorum(),
            segment.members().size(),
            Long.bitCount(confirmedMask),
            fullMembers.isEmpty()
                ? "waiting for " + joinNames(listMissingMembers())
                : "disk is full on " + joinNames(fullMembers));
  }

  static String joinNames(List<Member> members) {
    return members.stream().map(Member::nodeId).collect(Collectors.joining(", "));
  }

  private List<Member> listMembers(long mask) {
    return IntStream.range(0, segment.members().size())
        .filter(index -> (mask & (1L << index)) != 0)
        .mapToObj(segment.members()::get)
        .toList();
  }
}
