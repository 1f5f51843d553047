package dev.gtflow.control.raft;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Decides when a voter without a leader starts an election. Voters take turns in an order that all
 * agree on, one in the first slot and twice as many in each further one, so that few compete and a
 * failed prefix of the order costs logarithmic time. Raft's safety depends on none of this.
 */
final class ElectionSchedule {
  private static final int SLOTS_PER_ROUND = 4;
  private static final int MAX_ROUND_DOUBLINGS = 4;
  private static final int MAX_YIELD_COUNT = 8;
  private static final long MAX_ROUND_NANOS = SECONDS.toNanos(8);

  private final RaftSettings settings;
  private final RaftStore store;
  private final StateMachine stateMachine;
  private final Voter local;
  private final RandomGenerator random;
  private final Comparator<Voter> order;
  private final Set<Voter> supportedCandidates = new HashSet<>();
  private Optional<Voter> lastLeader = Optional.empty();
  private int lastLeaderTerm;
  private long lastLeaderCommitIndex = -1;
  private int stalledLeaderCount;
  private OptionalLong cachedRank = OptionalLong.empty();
  private boolean hasCampaigned;
  private int yieldCount;

  ElectionSchedule(
      RaftSettings settings,
      RaftStore store,
      StateMachine stateMachine,
      Voter local,
      RandomGenerator random) {
    this.settings = settings;
    this.store = store;
    this.stateMachine = stateMachine;
    this.local = local;
    this.random = random;
    lastLeaderTerm = store.getTerm();
    // Identifiers are hashed, because machines with adjacent names tend to fail together.
    order =
        Comparator.comparingLong(stateMachine::getCandidateOrder)
            .thenComparingLong(voter -> new SplittableRandom(voter.nodeId().hashCode()).nextLong());
  }

  void recordLeader(Voter leader, long commitIndex) {
    stalledLeaderCount = commitIndex == lastLeaderCommitIndex ? stalledLeaderCount + 1 : 0;
    lastLeaderCommitIndex = commitIndex;
    lastLeader = Optional.of(leader);
    lastLeaderTerm = store.getTerm();
    supportedCandidates.clear();
    cachedRank = OptionalLong.empty();
    hasCampaigned = false;
    yieldCount = 0;
  }

  boolean hasSeenLeader() {
    return lastLeader.isPresent();
  }

  /**
   * Returns whether to leave the election to a voter with a later log for another heartbeat. The
   * count is bounded, because that voter may be unable to reach a quorum.
   */
  boolean tryYield() {
    return yieldCount++ < MAX_YIELD_COUNT;
  }

  void recordCampaign() {
    hasCampaigned = true;
  }

  /**
   * Records a granted pre-vote, and returns whether it is the first for {@code candidate} since the
   * last leader. A candidate that sends but cannot receive must not postpone the others for ever.
   */
  boolean recordPreVote(Voter candidate) {
    return supportedCandidates.add(candidate);
  }

  boolean precedesLocal(Voter voter) {
    return order.compare(voter, local) < 0;
  }

  /** Returns the delay until this voter's turn. One that has tried already goes last. */
  long computeTurnNanos() {
    int voterCount = getVoters().size();
    long slotNanos = settings.getElectionSlotNanos(voterCount);
    long rank = hasCampaigned ? voterCount : getRank();
    long jitterSlotCount = Math.max(SLOTS_PER_ROUND, (long) Math.sqrt(voterCount));
    // The first also waits a little, for the others to notice the leader's loss.
    return slotNanos / 4
        + (long) (slotNanos * Math.log1p((double) rank) / Math.log(2))
        + (hasCampaigned ? random.nextLong(jitterSlotCount * slotNanos) : 0);
  }

  /**
   * Returns the time that a running election gets. It allows for syncing the votes, and doubles
   * with each term that elected nobody.
   */
  long computeRoundNanos() {
    long roundNanos = SLOTS_PER_ROUND * settings.getElectionSlotNanos(getVoters().size());
    int failedTermCount = Math.max(0, store.getTerm() - lastLeaderTerm - 1);
    return Math.min(
        MAX_ROUND_NANOS,
        (roundNanos << Math.min(MAX_ROUND_DOUBLINGS, failedTermCount))
            + 4 * store.getRecentWriteNanos());
  }

  /**
   * Returns the time without a quorum, or without a completed write, after which a leader resigns.
   * It exceeds the election timeout, since an overloaded leader would be replaced by an equal one.
   * It doubles with each leader that committed nothing, in case every quorum has a slower disk.
   */
  long computeCheckQuorumNanos() {
    long baseNanos = settings.electionTimeoutNanos() * 3 / 2;
    return Math.max(
        baseNanos,
        Math.min(MAX_ROUND_NANOS, baseNanos << Math.min(MAX_ROUND_DOUBLINGS, stalledLeaderCount)));
  }

  private long getRank() {
    if (cachedRank.isEmpty()) {
      cachedRank =
          OptionalLong.of(
              getVoters().stream()
                  .filter(voter -> !lastLeader.equals(Optional.of(voter)))
                  .filter(voter -> precedesLocal(voter) && stateMachine.isRunning(voter))
                  .count());
    }
    return cachedRank.getAsLong();
  }

  private List<Voter> getVoters() {
    return store.getLog().getMembership().voters();
  }
}
