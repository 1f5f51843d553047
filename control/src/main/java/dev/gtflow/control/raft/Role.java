package dev.gtflow.control.raft;

import dev.gtflow.protocol.env.Network;
import dev.gtflow.protocol.net.Peer;
import java.util.Optional;

/**
 * What a voter is doing in its current term. Any role becomes unattached on learning of a higher
 * term, and any but the leader becomes a follower on a request from the leader of its term.
 */
sealed interface Role
    permits Role.Unattached, Role.Follower, Role.Prospective, Role.Candidate, Leader {
  /** Knows no leader. It becomes prospective in its turn. */
  record Unattached() implements Role {}

  /** Becomes unattached after the election timeout, or when its route to the leader closes. */
  final class Follower implements Role {
    final Voter leader;

    /** The leader, or the relay that delivered its last request. */
    Peer upstream;

    long contactNanos;

    /** When the log last matched a request of the leader. */
    long matchNanos = Network.NEVER;

    /** The pre-vote refused since {@code contactNanos}, to be granted if the leader is lost. */
    Optional<RaftNetwork.Request> refusedPreVote = Optional.empty();

    Follower(Voter leader) {
      this.leader = leader;
      upstream = leader.address();
    }
  }

  /** Collects pre-votes, so that a voter that cannot win does not raise the term. */
  record Prospective(VoteTally votes) implements Role {}

  /** Collects votes. Without a quorum in time, it becomes prospective again. */
  record Candidate(VoteTally votes) implements Role {}
}
