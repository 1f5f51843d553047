package dev.gtflow.control.raft;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.control.metadata.NodeRecord;
import dev.gtflow.control.metadata.Replica;
import dev.gtflow.control.metadata.Timeouts;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.Environment;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.Network;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNodeStatus;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.CandidateState;
import io.microraft.model.log.BaseLogEntry;
import io.microraft.model.message.RaftMessage;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Decides when to send heartbeats, give up a leader, and stand for election. It replaces
 * MicroRaft's timers, which count whole seconds and make all voters stand at once. Raft's safety
 * depends on none of these decisions. Methods that change the node run as tasks of the {@link
 * RaftExecutor}.
 */
final class ElectionTimer {
  private static final int SLOTS_PER_ROUND = 4;
  private static final int MAX_ROUND_DOUBLINGS = 4;
  private static final long MAX_EXTENDED_ROUND_NANOS = SECONDS.toNanos(8);

  private final EventLoop loop;
  private final RandomGenerator random;
  private final RaftExecutor executor;
  private final RaftNodeImpl node;
  private final StickinessClock clock;
  private final Timeouts timeouts;
  private final Replica replica;
  private final Map<String, Long> responseNanosByNodeId = new HashMap<>();
  private Cancellable timer = Cancellable.NONE;
  private @Nullable RaftEndpoint leader;
  private @Nullable RaftEndpoint lostLeader;
  private int lastLeaderTerm;
  private long leaderSinceNanos;
  private long leaderContactNanos = Network.NEVER;
  private long deadlineNanos;
  private long campaignStartNanos;
  private boolean hasCampaigned;

  ElectionTimer(
      Environment environment,
      RaftExecutor executor,
      RaftNodeImpl node,
      StickinessClock clock,
      Timeouts timeouts,
      Replica replica) {
    this.loop = environment.getMainLoop();
    this.random = environment.createRandom();
    this.executor = executor;
    this.node = node;
    this.clock = clock;
    this.timeouts = timeouts;
    this.replica = replica;
    lastLeaderTerm = node.state().term();
  }

  void scheduleCampaign() {
    setTimer(computeCandidacyDelay());
  }

  /** Returns false until this voter's turn; MicroRaft asks for pre-votes as soon as it starts. */
  boolean hasCampaigned() {
    return hasCampaigned;
  }

  /** Returns when a leader was last heard, or, on the leader, last confirmed its majority. */
  long getLeaderContactNanos() {
    return leaderContactNanos;
  }

  /** On the leader, returns when the server last responded in this term. */
  long getResponseNanos(String nodeId) {
    return responseNanosByNodeId.getOrDefault(nodeId, Network.NEVER);
  }

  /** On the leader, returns the latest time since which a quorum has responded. */
  long getQuorumResponseNanos() {
    long[] responseNanos =
        node.state().remoteVotingMembers().stream()
            .mapToLong(voter -> getResponseNanos(((Voter) voter).nodeId()))
            .sorted()
            .toArray();
    int followerCount = node.state().logReplicationQuorumSize() - 1;
    return followerCount == 0
        ? loop.nowNanos()
        : Math.max(leaderSinceNanos, responseNanos[responseNanos.length - followerCount]);
  }

  /** Precedes MicroRaft's handling of {@code envelope}. */
  void beforeMessage(RaftEnvelope envelope) {
    // The voters' timeouts expire moments apart; refusing the first candidate would cost a round.
    long silenceNanos = loop.nowNanos() - leaderContactNanos;
    boolean hasLeaderResigned =
        envelope.sender().equals(leader) && envelope.term() > node.state().term();
    if (envelope.body() instanceof RaftEnvelope.RequestPreVote
        && (hasLeaderResigned || silenceNanos > timeouts.getFailureNanos() * 3 / 4)) {
      abandonLeader();
    }
  }

  /** Follows MicroRaft's handling of {@code envelope}. */
  void afterMessage(RaftEnvelope envelope) {
    RaftEnvelope.Body body = envelope.body();
    // MicroRaft 0.9 ignores the term in a refused pre-vote. If the voter with the longest log is
    // two terms behind, it is refused for its term and all others for their logs, and nobody ever
    // wins.
    if (body instanceof RaftEnvelope.PreVote && envelope.term() > node.state().term() + 1) {
      node.toFollower(envelope.term());
    }
    if (envelope.term() != node.state().term()) {
      return;
    }

    // Only a voter that still has a leader answers with the present term instead of the next.
    if (body instanceof RaftEnvelope.PreVote) {
      schedulePreVoteRetry(envelope.sender());
    }
    if (body instanceof RaftEnvelope.Append || body instanceof RaftEnvelope.InstallSnapshot) {
      leaderContactNanos = loop.nowNanos();
    } else if (!(body instanceof RaftEnvelope.RequestPreVote)
        && node.state().isKnownMember(envelope.sender())) {
      responseNanosByNodeId.put(envelope.sender().nodeId(), loop.nowNanos());
    }
  }

  /** Follows the sending of {@code body}: a candidate that this voter supports gets time to win. */
  void afterSend(Voter target, RaftEnvelope.Body body) {
    if (body instanceof RaftEnvelope.PreVote preVote && preVote.isGranted()) {
      postponeCampaign();
      // Concurrent pre-votes all succeed, and would then split the vote.
      if (node.state().preCandidateState() != null && standsEarlier(target)) {
        node.toFollower(node.state().term());
      }
    } else if (body instanceof RaftEnvelope.RequestVote
        || (body instanceof RaftEnvelope.Vote vote && vote.isGranted())) {
      postponeCampaign();
    }
  }

  /**
   * If another voter has granted the pre-vote, {@code voter} is probably about to notice the
   * leader's loss too. Without its vote, the others would wait for a whole round.
   */
  private void schedulePreVoteRetry(Voter voter) {
    CandidateState candidacy = node.state().preCandidateState();
    if (candidacy == null || loop.nowNanos() - campaignStartNanos > computeRoundNanos()) {
      return;
    }
    Runnable retry =
        () -> {
          if (candidacy.equals(node.state().preCandidateState()) && candidacy.voteCount() > 1) {
            node.send(voter, createPreVoteRequest());
          }
        };
    loop.schedule(timeouts.getElectionSlotNanos() / 2, () -> executor.execute(retry));
  }

  private RaftMessage createPreVoteRequest() {
    BaseLogEntry last = node.state().log().lastLogOrSnapshotEntry();
    return node.getModelFactory()
        .createPreVoteRequestBuilder()
        .setGroupId(node.getGroupId())
        .setSender(node.getLocalEndpoint())
        .setTerm(node.state().term() + 1)
        .setLastLogTerm(last.getTerm())
        .setLastLogIndex(last.getIndex())
        .build();
  }

  private void postponeCampaign() {
    if (leader == null) {
      setTimer(computeRoundNanos() + computeCandidacyDelay());
    }
  }

  /** Adapts the timer to the node's present leader, and returns whether that has changed. */
  boolean updateLeader() {
    RaftEndpoint current = node.getLeaderEndpoint();
    if (Objects.equals(current, leader)
        && (current == null || lastLeaderTerm == node.state().term())) {
      return false;
    }
    lostLeader = leader;
    leader = current;
    hasCampaigned = false;
    if (current == null) {
      clock.expireLeader();
      boolean isElectionRunning = node.state().term() > lastLeaderTerm;
      setTimer((isElectionRunning ? computeRoundNanos() : 0) + computeCandidacyDelay());
    } else {
      lastLeaderTerm = node.state().term();
      leaderSinceNanos = loop.nowNanos();
      leaderContactNanos = leaderSinceNanos;
      responseNanosByNodeId.clear();
      setTimer(timeouts.getHeartbeatNanos());
    }
    return true;
  }

  /** Makes a follower forget its leader and grant votes. */
  void abandonLeader() {
    if (node.state().role() != RaftRole.LEADER && node.getLeaderEndpoint() != null) {
      node.leader(null);
    }
  }

  private void setTimer(long delayNanos) {
    timer.cancel();
    deadlineNanos = loop.nowNanos() + delayNanos;
    timer = loop.schedule(delayNanos, () -> executor.execute(this::handleTimer));
  }

  private void handleTimer() {
    long now = loop.nowNanos();
    if (now < deadlineNanos || RaftNodeStatus.isTerminal(node.getStatus())) {
      return;
    }
    long remainingNanos = leaderContactNanos + timeouts.getFailureNanos() - now;
    if (node.state().role() == RaftRole.LEADER) {
      sendHeartbeats(now);
    } else if (leader == null) {
      startCampaign();
    } else if (remainingNanos > 0) {
      setTimer(remainingNanos);
    } else {
      abandonLeader();
    }
  }

  private void sendHeartbeats(long now) {
    // Above the timeout: a leader that is merely overloaded would be replaced by an equal one.
    if (now - getQuorumResponseNanos() > timeouts.getFailureNanos() * 3 / 2) {
      node.toFollower(node.state().term());
      return;
    }
    leaderContactNanos = now;
    node.broadcastAppendEntriesRequest();
    setTimer(timeouts.getHeartbeatNanos());
  }

  private void startCampaign() {
    hasCampaigned = true;
    campaignStartNanos = loop.nowNanos();
    postponeCampaign();
    // If it lacks a committed entry, it could win only among empty voters, and bootstrap a second
    // cluster. Dialing 1,000 voters would also keep it from answering probes for seconds.
    boolean lacksCommittedEntry =
        node.state().log().lastLogOrSnapshotIndex() < replica.getMetadata().getIndex();
    if (lacksCommittedEntry
        || node.state().role() == RaftRole.LEARNER
        || !node.state().isVotingMember(node.getLocalEndpoint())) {
      return;
    }
    if (node.state().role() == RaftRole.CANDIDATE) {
      node.toFollower(node.state().term());
    }
    if (node.state().leaderElectionQuorumSize() == 1) {
      node.toSingletonLeader();
    } else {
      node.runPreVote();
    }
  }

  /** Allows for syncing the votes, and doubles with each term that elected nobody. */
  private long computeRoundNanos() {
    long roundNanos = SLOTS_PER_ROUND * timeouts.getElectionSlotNanos();
    int doublings =
        Math.min(MAX_ROUND_DOUBLINGS, Math.max(0, node.state().term() - lastLeaderTerm - 1));
    return Math.max(
        roundNanos,
        Math.min(
            MAX_EXTENDED_ROUND_NANOS, (roundNanos << doublings) + 4 * executor.getWriteNanos()));
  }

  /**
   * Voters stand in an order that all agree on: one in the first slot, and twice as many in each
   * further one. A voter that has tried goes last, so that one that cannot win delays nobody twice.
   */
  private long computeCandidacyDelay() {
    long slotNanos = timeouts.getElectionSlotNanos();

    long rank = hasCampaigned ? node.state().votingMemberCount() : computeCandidacyRank();
    long jitterNanos = hasCampaigned ? random.nextLong(SLOTS_PER_ROUND * slotNanos) : 0;
    // The first also waits a little, for the others to notice the leader's loss.
    return slotNanos / 4
        + (long) (slotNanos * Math.log1p((double) rank) / Math.log(2))
        + jitterNanos;
  }

  /** Returns how many voters stand before this one. */
  long computeCandidacyRank() {
    return node.state().remoteVotingMembers().stream()
        .filter(voter -> standsEarlier(voter) && mayStand((Voter) voter))
        .count();
  }

  /** The earliest registration goes first, because a restarted server has few connections. */
  private boolean standsEarlier(RaftEndpoint voter) {
    return Comparator.comparingLong(this::getRegistrationIndex)
            .thenComparingLong(ElectionTimer::computeOrder)
            .compare(voter, node.getLocalEndpoint())
        < 0;
  }

  private long getRegistrationIndex(RaftEndpoint voter) {
    return replica
        .getMetadata()
        .getNodeTable()
        .findRecord(((Voter) voter).nodeId())
        .map(NodeRecord::changedIndex)
        .orElse(0L);
  }

  private boolean mayStand(Voter voter) {
    return !voter.equals(leader == null ? lostLeader : leader)
        && replica
            .findNode(voter.nodeId())
            .map(known -> known.isRunning() || known.startId() == 0)
            .orElse(true);
  }

  /** Scrambles the identifiers, because machines with adjacent names tend to fail together. */
  private static long computeOrder(RaftEndpoint voter) {
    return new SplittableRandom(voter.getId().hashCode()).nextLong();
  }
}
