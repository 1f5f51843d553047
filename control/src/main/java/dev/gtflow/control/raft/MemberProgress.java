package dev.gtflow.control.raft;

import java.util.Optional;
import java.util.OptionalLong;

/** What the leader knows about one member's log. */
final class MemberProgress {
  /** A request with the entries after {@code previousIndex} up to {@code lastIndex}. */
  record CatchUp(long previousIndex, long lastIndex, long deadlineNanos) {}

  private long matchIndex;
  private Optional<CatchUp> pendingCatchUp = Optional.empty();

  /** Returns the index up to which the member's durable log equals the leader's. */
  long getMatchIndex() {
    return matchIndex;
  }

  boolean isCatchingUp() {
    return pendingCatchUp.isPresent();
  }

  void recordMatch(long index) {
    matchIndex = Math.max(matchIndex, index);
  }

  void startCatchUp(CatchUp catchUp) {
    pendingCatchUp = Optional.of(catchUp);
  }

  /** Returns the index from which the catch-up continues, if it does. */
  OptionalLong handleAcceptance(RaftMessage.AppendAccepted accepted, long leaderLastIndex) {
    recordMatch(accepted.matchIndex());
    if (pendingCatchUp.filter(catchUp -> matchIndex >= catchUp.lastIndex()).isEmpty()) {
      return OptionalLong.empty();
    }
    pendingCatchUp = Optional.empty();
    return matchIndex < leaderLastIndex ? OptionalLong.of(matchIndex + 1) : OptionalLong.empty();
  }

  /** Returns the index from which to send a catch-up request, unless one is on its way. */
  OptionalLong handleRejection(RaftMessage.AppendRejected rejected, long nowNanos) {
    // The member rejects every broadcast until it has caught up.
    if (pendingCatchUp
        .filter(catchUp -> catchUp.previousIndex() != rejected.previousIndex())
        .filter(catchUp -> nowNanos < catchUp.deadlineNanos())
        .isPresent()) {
      return OptionalLong.empty();
    }
    if (rejected.previousIndex() <= matchIndex) {
      // Either the reply was delayed, or the member's disk has lost a write.
      matchIndex = Math.min(matchIndex, rejected.nextIndex() - 1);
    }
    return OptionalLong.of(Math.max(rejected.nextIndex(), matchIndex + 1));
  }
}
