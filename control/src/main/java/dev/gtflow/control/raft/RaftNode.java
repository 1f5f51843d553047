package dev.gtflow.control.raft;

import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.Environment;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.Peer;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One member of a Raft group: its elections, and the transitions between its {@link Role}s. Main
 * loop only.
 *
 * <p>A reply or a request for votes leaves only when the store has made durable everything that it
 * claims. A member answers whether or not its own log lists it as a voter, because that log may be
 * behind; the leader or candidate decides whose answers count.
 */
final class RaftNode implements RaftNetwork.Receiver {
  private static final Logger LOG = LoggerFactory.getLogger(RaftNode.class);

  private final EventLoop loop;
  private final RaftSettings settings;
  private final Voter local;
  private final RaftStore store;
  private final RaftLog log;
  private final RaftNetwork network;
  private final StateMachine stateMachine;
  private final ReplicatedLog replicatedLog;
  private final Broadcaster broadcaster;
  private final ElectionSchedule schedule;
  private Role role = new Role.Unattached();
  private long transitionCount;
  private Cancellable timer = Cancellable.NONE;

  /** {@code store} must be open. */
  RaftNode(
      Environment environment,
      RaftSettings settings,
      RaftStore store,
      RaftNetwork network,
      StateMachine stateMachine) {
    this.settings = settings;
    this.store = store;
    this.network = network;
    this.stateMachine = stateMachine;
    loop = environment.getMainLoop();
    local = store.findOwner().orElseThrow();
    log = store.getLog();
    replicatedLog = new ReplicatedLog(store, stateMachine, settings.snapshotEntryCount());
    broadcaster = new Broadcaster(loop, network, settings, local, stateMachine::isRunning);
    schedule =
        new ElectionSchedule(settings, store, stateMachine, local, environment.createRandom());
  }

  void start() {
    network.start(this);
    broadcaster.setMembers(log.getMembership(), List.of());
    loop.schedule(settings.getHeartbeatNanos(), broadcaster::connectNeighbors);
    runWhenDurableInRole(() -> transitionToUnattached(0));
  }

  /**
   * Returns whether commits reach the state machine. A follower that lacks an entry and cannot
   * write hears the leader, but gets no catch-up, because its replies wait for the disk.
   */
  boolean isCurrent() {
    return role instanceof Leader
        || (role instanceof Role.Follower follower
            && loop.nowNanos() - follower.matchNanos <= settings.electionTimeoutNanos());
  }

  /** Returns the next server on the route to the leader, unless contact with that is lost. */
  Optional<Peer> findUpstream() {
    return role instanceof Leader
        ? Optional.of(local.address())
        : findFollowerRole(settings.electionTimeoutNanos()).map(follower -> follower.upstream);
  }

  Optional<Leader> findLeaderRole() {
    return role instanceof Leader leader ? Optional.of(leader) : Optional.empty();
  }

  ReplicatedLog getReplicatedLog() {
    return replicatedLog;
  }

  Broadcaster getBroadcaster() {
    return broadcaster;
  }

  private Optional<Role.Follower> findFollowerRole(long maxSilenceNanos) {
    return role instanceof Role.Follower follower
            && loop.nowNanos() - follower.contactNanos <= maxSilenceNanos
        ? Optional.of(follower)
        : Optional.empty();
  }

  @Override
  public void handleRequest(RaftNetwork.Request request) {
    RaftMessage message = request.message();
    observeTerm(message.term());
    if (message instanceof RaftMessage.RequestVote vote) {
      handleVoteRequest(request, vote);
    } else if (message.term() < store.getTerm()) {
      // The reply's term ends the sender's leadership.
      sendReply(
          request, new RaftMessage.AppendRejected(store.getTerm(), 0, log.getLastIndex() + 1));
    } else if (message instanceof RaftMessage.StartElection transfer) {
      if (log.containsEntry(transfer.lastIndex(), transfer.term()) && mayCampaign()) {
        transitionToCandidate();
      }
    } else {
      handleReplication(request);
    }
  }

  private void handleReplication(RaftNetwork.Request request) {
    Role.Follower follower =
        role instanceof Role.Follower current
            ? current
            : transitionToFollower(request.sender().voter());
    follower.upstream = network.getUpstream(request);
    follower.contactNanos = loop.nowNanos();
    follower.refusedPreVote = Optional.empty();
    Membership membership = log.getMembership();
    RaftMessage reply =
        request.message() instanceof RaftMessage.Append append
            ? replicatedLog.acceptEntries(append)
            : replicatedLog.acceptSnapshot(
                ((RaftMessage.InstallSnapshot) request.message()).snapshot());
    sendReply(request, reply);
    if (reply instanceof RaftMessage.AppendAccepted) {
      follower.matchNanos = loop.nowNanos();
    }
    if (!membership.equals(log.getMembership())) {
      broadcaster.setMembers(log.getMembership(), List.of());
    }
  }

  private void handleVoteRequest(RaftNetwork.Request request, RaftMessage.RequestVote vote) {
    boolean hasLaterLog = log.isAheadOf(vote.lastTerm(), vote.lastIndex());
    boolean isGranted =
        vote.term() == store.getTerm()
            && !hasLaterLog
            && (vote.isPreVote() ? grantPreVote(request) : grantVote(request.sender().voter()));
    sendReply(request, createVote(vote.isPreVote(), isGranted, hasLaterLog));
  }

  private RaftMessage.Vote createVote(boolean isPreVote, boolean isGranted, boolean hasLaterLog) {
    boolean isRestarted = log.getLastIndex() > 0 && !schedule.hasSeenLeader();
    return new RaftMessage.Vote(store.getTerm(), isPreVote, isGranted, hasLaterLog, isRestarted);
  }

  /** Refuses while the leader is alive, so that a voter with a broken link cannot depose it. */
  private boolean grantPreVote(RaftNetwork.Request request) {
    Voter candidate = request.sender().voter();
    if (role instanceof Leader) {
      return false;
    }
    // Below the timeout, because the voters heard the leader's last heartbeat at different times.
    Optional<Role.Follower> follower = findFollowerRole(settings.electionTimeoutNanos() * 3 / 4);
    if (follower.isPresent() && !follower.get().leader.equals(candidate)) {
      follower.get().refusedPreVote = Optional.of(request);
      return false;
    }
    // Concurrent pre-votes would all succeed and split the vote, so the later candidate withdraws.
    boolean isFirst = schedule.recordPreVote(candidate);
    if (role instanceof Role.Prospective
        ? schedule.precedesLocal(candidate)
        : isFirst && !(role instanceof Role.Candidate)) {
      transitionToUnattached(schedule.computeRoundNanos());
    }
    return true;
  }

  private boolean grantVote(Voter candidate) {
    if (store.getVotedFor().isEmpty() && !(role instanceof Role.Follower)) {
      store.setTerm(store.getTerm(), Optional.of(candidate));
      transitionToUnattached(schedule.computeRoundNanos());
    }
    return store.getVotedFor().equals(Optional.of(candidate));
  }

  private void sendReply(RaftNetwork.Request request, RaftMessage reply) {
    // Not the request itself, whose entries a stuck disk would keep in memory.
    Voter origin = request.sender().voter();
    List<Peer> route = request.route();
    if (!store.isBacklogged()) {
      store.runWhenDurable(() -> network.sendReply(origin, route, reply));
    }
  }

  @Override
  public void handleReplies(List<Peer> route, List<RaftNetwork.Reply> replies) {
    broadcaster.handleReplies(route, replies);
    replies.forEach(reply -> observeTerm(reply.message().term()));
    List<RaftNetwork.Reply> current =
        replies.stream()
            .filter(reply -> reply.message().term() == store.getTerm())
            .filter(reply -> broadcaster.isMember(reply.sender().voter()))
            .toList();
    if (role instanceof Leader leader) {
      leader.handleReplies(current);
    } else if (role instanceof Role.Prospective prospective) {
      prospective.votes().addReplies(current);
    } else if (role instanceof Role.Candidate candidate) {
      candidate.votes().addReplies(current);
    }
    checkVotes();
  }

  private void checkVotes() {
    if (role instanceof Role.Prospective prospective && prospective.votes().isConclusive()) {
      transitionToCandidate();
    } else if (role instanceof Role.Candidate candidate && candidate.votes().hasQuorum()) {
      transitionToLeader();
    }
  }

  /** If only this route broke, the other voters still have a leader and refuse an election. */
  @Override
  public void handleClosedRoute(Peer peer) {
    broadcaster.handleClosedRoute(peer);
    if (role instanceof Role.Follower follower && follower.upstream.equals(peer)) {
      network.closeDownstreamRoutes();
      abandonLeader(follower);
    }
  }

  private void observeTerm(int term) {
    if (term > store.getTerm()) {
      store.setTerm(term, Optional.empty());
      transitionToUnattached(schedule.computeRoundNanos());
    }
  }

  private void abandonLeader(Role.Follower follower) {
    transitionToUnattached(0);
    follower.refusedPreVote.ifPresent(this::handleRequest);
  }

  /** {@code delayNanos} leaves time for an election that is already running. */
  private void transitionToUnattached(long delayNanos) {
    setRole(new Role.Unattached());
    setTimer(delayNanos + schedule.computeTurnNanos(), this::transitionToProspective);
  }

  private Role.Follower transitionToFollower(Voter leader) {
    if (role instanceof Leader) {
      throw new IllegalStateException(
          "Raft term %d has two leaders: %s and %s".formatted(store.getTerm(), local, leader));
    }
    Role.Follower follower = new Role.Follower(leader);
    setRole(follower);
    recordLeader(leader);
    setTimer(settings.electionTimeoutNanos(), () -> checkLeader(follower));
    return follower;
  }

  private void checkLeader(Role.Follower follower) {
    long remainingNanos = follower.contactNanos + settings.electionTimeoutNanos() - loop.nowNanos();
    if (remainingNanos > 0) {
      setTimer(remainingNanos, () -> checkLeader(follower));
    } else {
      abandonLeader(follower);
    }
  }

  /** A voter whose removal is uncommitted may be the only one with a log that can win. */
  private boolean mayCampaign() {
    return stateMachine.mayCampaign(log.getLastIndex())
        && log.isVoterSince(local, replicatedLog.getCommitIndex());
  }

  private void transitionToProspective() {
    if (!mayCampaign() || !store.isDurable()) {
      // A vote that is still being synced has not had its round yet.
      setRole(new Role.Unattached());
      runWhenDurableInRole(() -> transitionToUnattached(schedule.computeRoundNanos()));
      return;
    }
    Role.Prospective prospective =
        new Role.Prospective(new VoteTally(log.getMembership(), /* isPreVote= */ true));
    setRole(prospective);
    requestVotes(prospective.votes());
  }

  private void transitionToCandidate() {
    Role.Candidate candidate =
        new Role.Candidate(new VoteTally(log.getMembership(), /* isPreVote= */ false));
    store.setTerm(store.getTerm() + 1, Optional.of(local));
    setRole(candidate);
    runWhenDurableInRole(() -> requestVotes(candidate.votes()));
  }

  private void requestVotes(VoteTally votes) {
    schedule.recordCampaign();
    votes.addVote(
        local, createVote(votes.isPreVote(), /* isGranted= */ true, /* hasLaterLog= */ false));
    broadcaster.setMembers(log.getMembership(), List.of());
    broadcaster.broadcast(
        new RaftMessage.RequestVote(
            store.getTerm(), votes.isPreVote(), log.getLastTerm(), log.getLastIndex()));
    awaitVotes(votes, loop.nowNanos() + schedule.computeRoundNanos() + schedule.computeTurnNanos());
    checkVotes();
  }

  private void awaitVotes(VoteTally votes, long deadlineNanos) {
    setTimer(
        Math.min(settings.getHeartbeatNanos(), deadlineNanos - loop.nowNanos()),
        () -> {
          // Only a pre-vote can have a quorum here, one that was not conclusive.
          if (votes.hasQuorum() && !(votes.hasLaterLog() && schedule.tryYield())) {
            transitionToCandidate();
          } else if (loop.nowNanos() >= deadlineNanos) {
            transitionToProspective();
          } else {
            // Without a leader, the state machine's knowledge of failed voters may be outdated.
            broadcaster.sendDetours(voter -> true);
            awaitVotes(votes, deadlineNanos);
          }
        });
  }

  private void transitionToLeader() {
    Leader leader = new Leader(loop, settings, local, store, replicatedLog, broadcaster);
    setRole(leader);
    recordLeader(local);
    setTimer(settings.getHeartbeatNanos(), () -> checkLeadership(leader));
    leader.start(stateMachine.createFirstBatch(store.getTerm(), log.getLastIndex()));
  }

  private void checkLeadership(Leader leader) {
    long stallNanos =
        Math.max(loop.nowNanos() - leader.getQuorumReplyNanos(), store.getPendingWriteNanos());
    if (stallNanos > schedule.computeCheckQuorumNanos()
        || !log.isVoterSince(local, replicatedLog.getCommitIndex())) {
      leader.findSuccessor().ifPresent(leader::transferLeadership);
      transitionToUnattached(schedule.computeRoundNanos());
    } else {
      setTimer(settings.getHeartbeatNanos(), () -> checkLeadership(leader));
      leader.sendHeartbeat(stateMachine::isRunning);
    }
  }

  private void recordLeader(Voter leader) {
    LOG.info("controller in term {}: {}", store.getTerm(), leader.nodeId());
    schedule.recordLeader(leader, replicatedLog.getCommitIndex());
    stateMachine.handleGroupChange();
  }

  /** Ends everything that the previous role had started. */
  private void setRole(Role newRole) {
    Role previous = role;
    role = newRole;
    transitionCount++;
    timer.cancel();
    broadcaster.cancelBroadcast();
    if (previous instanceof Leader leader) {
      leader.resign();
    }
    if (previous instanceof Leader || previous instanceof Role.Follower) {
      LOG.info("controller in term {}: none", store.getTerm());
      stateMachine.handleGroupChange();
    }
  }

  private void setTimer(long delayNanos, Runnable action) {
    timer.cancel();
    timer = loop.schedule(delayNanos, action);
  }

  /** Runs {@code action} once the store is durable, unless the role has changed by then. */
  private void runWhenDurableInRole(Runnable action) {
    long expectedTransitionCount = transitionCount;
    store.runWhenDurable(
        () -> {
          if (transitionCount == expectedTransitionCount) {
            action.run();
          }
        });
  }
}
