package dev.gtflow.control.raft;

import dev.gtflow.protocol.wire.Tag;
import java.util.List;

/** A request or reply of the Raft protocol. */
sealed interface RaftMessage {
  /** Returns the sender's current term. */
  int term();

  /** Without entries, a heartbeat. */
  @Tag(0)
  record Append(
      int term, long previousIndex, int previousTerm, List<RaftEntry> entries, long commitIndex)
      implements RaftMessage {
    long getLastIndex() {
      return previousIndex + entries.size();
    }
  }

  @Tag(1)
  record InstallSnapshot(int term, RaftSnapshot snapshot) implements RaftMessage {}

  /** The sender's durable log equals the leader's up to {@code matchIndex}. */
  @Tag(2)
  record AppendAccepted(int term, long matchIndex) implements RaftMessage {}

  /** The sender lacks the entry at {@code previousIndex}, and asks for {@code nextIndex} on. */
  @Tag(3)
  record AppendRejected(int term, long previousIndex, long nextIndex) implements RaftMessage {}

  /** A pre-vote asks whether the receiver would vote in the next term, and binds it to nothing. */
  @Tag(4)
  record RequestVote(int term, boolean isPreVote, int lastTerm, long lastIndex)
      implements RaftMessage {}

  /**
   * The reply to a {@link RequestVote}.
   *
   * @param hasLaterLog whether the sender's log is ahead of the candidate's
   * @param isRestarted whether the sender has had no leader since it read its log from disk
   */
  @Tag(5)
  record Vote(
      int term, boolean isPreVote, boolean isGranted, boolean hasLaterLog, boolean isRestarted)
      implements RaftMessage {}

  /** The leader asks the receiver to succeed it, if its log reaches {@code lastIndex}. */
  @Tag(6)
  record StartElection(int term, long lastIndex) implements RaftMessage {}
}
