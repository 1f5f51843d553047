package dev.gtflow.control.raft;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The replies to one request for votes or pre-votes. */
final class VoteTally {
  private final Membership membership;
  private final boolean isPreVote;
  private final Set<Voter> supporters = new HashSet<>();
  private final Set<Voter> restartedVoters = new HashSet<>();
  private boolean hasLaterLog;

  VoteTally(Membership membership, boolean isPreVote) {
    this.membership = membership;
    this.isPreVote = isPreVote;
  }

  boolean isPreVote() {
    return isPreVote;
  }

  void addReplies(List<RaftNetwork.Reply> replies) {
    for (RaftNetwork.Reply reply : replies) {
      if (reply.message() instanceof RaftMessage.Vote vote && vote.isPreVote() == isPreVote) {
        addVote(reply.sender().voter(), vote);
      }
    }
  }

  void addVote(Voter voter, RaftMessage.Vote vote) {
    hasLaterLog |= vote.hasLaterLog();
    if (vote.isGranted()) {
      supporters.add(voter);
    }
    if (vote.isRestarted()) {
      restartedVoters.add(voter);
    }
  }

  boolean hasQuorum() {
    return membership.isQuorum(supporters::contains);
  }

  /** Returns whether any voter's log is ahead of the candidate's. */
  boolean hasLaterLog() {
    return hasLaterLog;
  }

  /**
   * Returns whether further replies are irrelevant. A restarted voter may have lost its last writes
   * without knowing, as with a seconds-old copy of its disk. A quorum that depends on one therefore
   * leaves the others time to report a later log.
   */
  boolean isConclusive() {
    return supporters.containsAll(membership.listAllVoters())
        || membership.isQuorum(
            voter -> supporters.contains(voter) && !restartedVoters.contains(voter));
  }
}
