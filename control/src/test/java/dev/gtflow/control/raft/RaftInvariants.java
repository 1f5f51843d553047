package dev.gtflow.control.raft;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Raft's safety properties, checked against everything that any voter has done so far. */
final class RaftInvariants {
  private record VoterTerm(Voter voter, int term) {}

  /** {@code term} is the entry's; {@code commitTerm} that of the voter that first committed it. */
  private record Commit(long index, int term, int commitTerm, Membership membership) {}

  private final Map<Integer, Voter> leadersByTerm = new HashMap<>();
  private final Map<VoterTerm, Voter> votes = new HashMap<>();
  private final Map<VoterTerm, Long> acknowledgedIndexes = new HashMap<>();
  private final Map<Voter, Integer> announcedTerms = new HashMap<>();
  private final Map<Long, Long> digestsByIndex = new HashMap<>();
  private final NavigableMap<Long, Commit> commits = new TreeMap<>();

  RaftInvariants(List<Voter> bootstrapVoters) {
    commits.put(0L, new Commit(0, 0, 0, Membership.of(bootstrapVoters)));
  }

  long getCommitIndex() {
    return commits.lastKey();
  }

  Membership getCommittedMembership() {
    return commits.lastEntry().getValue().membership();
  }

  void verifyMessage(Voter sender, Voter receiver, RaftMessage message) {
    VoterTerm senderTerm = new VoterTerm(sender, message.term());
    announcedTerms.merge(sender, message.term(), Math::max);
    if (message instanceof RaftMessage.Vote vote && vote.isGranted() && !vote.isPreVote()) {
      verifyUnique("single vote", votes, senderTerm, receiver);
    } else if (message instanceof RaftMessage.RequestVote request && !request.isPreVote()) {
      verifyUnique("single vote", votes, senderTerm, sender);
    } else if (message instanceof RaftMessage.AppendAccepted accepted) {
      acknowledgedIndexes.merge(senderTerm, accepted.matchIndex(), Math::max);
    }
  }

  void verifyRestart(Voter voter, long position, RaftStore store) {
    verifyInvariant("torn write recovery", position != RaftStore.CORRUPT, voter);
    verifyInvariant(
        "durable term", store.getTerm() >= announcedTerms.getOrDefault(voter, 0), voter);
    long index = acknowledgedIndexes.getOrDefault(new VoterTerm(voter, store.getTerm()), 0L);
    verifyInvariant("durable acknowledgment", store.getLog().getLastIndex() >= index, voter);
  }

  void verifyState(long index, long digest) {
    verifyUnique("state machine safety", digestsByIndex, index, digest);
  }

  /** Checks a started voter after an event that may have changed it. */
  void verifyVoter(SimulatedVoter server) {
    RaftLog log = server.getStore().getLog();
    int term = server.getStore().getTerm();
    long index = server.getCommitIndex();
    Commit actual = new Commit(index, log.getTerm(index), term, log.getMembershipAt(index));
    Commit first = commits.computeIfAbsent(index, absent -> actual);
    verifyInvariant(
        "commit agreement",
        first.term() == actual.term() && first.membership().equals(actual.membership()),
        server);
    if (server.findLeaderRole().isPresent()) {
      verifyUnique("election safety", leadersByTerm, term, server.voter);
      Commit last = commits.lastEntry().getValue();
      verifyInvariant(
          "leader completeness",
          term < last.commitTerm() || log.containsEntry(last.index(), last.term()),
          server);
    }
  }

  /**
   * Checks that no voter whose log lacks the last committed entry could win an election, were the
   * network to favor it. This finds an unsafe commit without the rare faults that would undo it.
   */
  void verifyCommitIsFinal(List<SimulatedVoter> servers) {
    Commit last = commits.lastEntry().getValue();
    List<SimulatedVoter> started = servers.stream().filter(SimulatedVoter::isStarted).toList();
    for (SimulatedVoter candidate : started) {
      RaftLog log = candidate.getStore().getLog();
      if (!log.containsEntry(last.index(), last.term())) {
        Set<Voter> supporters =
            started.stream()
                .filter(
                    server ->
                        !server
                            .getStore()
                            .getLog()
                            .isAheadOf(log.getLastTerm(), log.getLastIndex()))
                .map(server -> server.voter)
                .collect(Collectors.toSet());
        boolean canWin =
            Stream.of(log.getMembership().voters(), log.getMembership().previousVoters())
                .filter(voters -> !voters.isEmpty())
                .allMatch(
                    voters ->
                        2 * voters.stream().filter(supporters::contains).count() > voters.size());
        verifyInvariant("final commit", !canWin, candidate);
      }
    }
  }

  private static <K, V> void verifyUnique(String invariant, Map<K, V> values, K key, V value) {
    verifyInvariant(invariant, values.computeIfAbsent(key, absent -> value).equals(value), key);
  }

  static void verifyInvariant(String invariant, boolean holds, Object subject) {
    if (!holds) {
      throw new AssertionError("invariant \"" + invariant + "\" is violated at " + subject);
    }
  }
}
