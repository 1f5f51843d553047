package dev.gtflow.storage.log;

import dev.gtflow.protocol.cluster.Member;
import dev.gtflow.protocol.cluster.Segment;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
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
    Segment segment, BitSet confirmedMask, BitSet fullMask, long waitNanos, long silenceNanos) {
  /** The wait after which a delay is a stall. */
  static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** More members fall silent together only with a common cause, such as a zone or a relay. */
  private static final int MAX_INDEPENDENT_FAILURE_COUNT = 32;

  /** By then the controller has declared failed servers down, even after an election. */
  private static final long COMMON_FAILURE_NANOS = 4 * STALL_NANOS;

  QuorumDelay {
    confirmedMask = (BitSet) confirmedMask.clone();
    fullMask = (BitSet) fullMask.clone();
  }

  List<Member> listMissingMembers() {
    return listMembers(index -> !confirmedMask.get(index));
  }

  /** Returns whether the cause is probably with the missing members, rather than this node. */
  boolean isCausedByMembers() {
    int confirmedCount = confirmedMask.cardinality();
    // The spare servers have then probably failed too, and some of the missing ones have not.
    if (segment.members().size() - confirmedCount > MAX_INDEPENDENT_FAILURE_COUNT) {
      return silenceNanos >= COMMON_FAILURE_NANOS && confirmedCount > 0;
    }
    return 2 * confirmedCount >= segment.members().size()
        || (silenceNanos >= 2 * STALL_NANOS && confirmedCount > 0);
  }

  String describeCause() {
    List<Member> fullMembers =
        listMembers(index -> fullMask.get(index) && !confirmedMask.get(index));
    return "log needs %d of %d members, and %d have confirmed; %s"
        .formatted(
            segment.writeQuorum(),
            segment.members().size(),
            confirmedMask.cardinality(),
            fullMembers.isEmpty()
                ? "waiting for " + joinNames(listMissingMembers())
                : "disk is full on " + joinNames(fullMembers));
  }

  static String joinNames(List<Member> members) {
    return members.stream().map(Member::nodeId).collect(Collectors.joining(", "));
  }

  private List<Member> listMembers(IntPredicate isIncluded) {
    return IntStream.range(0, segment.members().size())
        .filter(isIncluded)
        .mapToObj(segment.members()::get)
        .toList();
  }
}
