package dev.gtflow.control.raft;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.control.metadata.Command;
import dev.gtflow.control.metadata.ControlContext;
import dev.gtflow.control.metadata.Replica;
import dev.gtflow.control.metadata.Timeouts;
import dev.gtflow.protocol.cluster.Member;
import dev.gtflow.protocol.cluster.RaftPositionWitness;
import dev.gtflow.protocol.env.Environment;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.DisconnectCause;
import dev.gtflow.protocol.net.Messenger;
import dev.gtflow.protocol.net.Network;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.wire.Bytes;
import io.microraft.MembershipChangeMode;
import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.model.log.BaseLogEntry;
import io.microraft.model.message.RaftMessage;
import io.microraft.transport.Transport;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This server's part in the controller's Raft group. Main loop only. */
public final class RaftGroup {
  /** The limit on one batch, such that a message with the most entries fits in a frame. */
  public static final int MAX_BATCH_BYTES = 3 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(RaftGroup.class);
  private static final RaftConfig CONFIG =
      RaftConfig.newBuilder()
          .setLeaderElectionTimeoutMillis(SECONDS.toMillis(RaftExecutor.DISABLED_TIMER_SECONDS))
          .setLeaderHeartbeatPeriodSecs(RaftExecutor.DISABLED_TIMER_SECONDS)
          .setLeaderHeartbeatTimeoutSecs(RaftExecutor.DISABLED_TIMER_SECONDS)
          .setRaftNodeReportPublishPeriodSecs(RaftExecutor.DISABLED_TIMER_SECONDS)
          // MicroRaft sends one entry more than this.
          .setAppendEntriesRequestBatchSize(4)
          .setCommitCountToTakeSnapshot(256)
          .setTransferSnapshotsFromFollowersEnabled(false)
          .build();

  private record Outbound(Voter target, RaftMessage message) {}

  private final EventLoop loop;
  private final Messenger messenger;
  private final ControlContext context;
  private final Replica replica;
  private final Timeouts timeouts;
  private final DiskRaftStore store;
  private final Voter local;
  private final RaftPositionWitness witness;
  private final RaftExecutor executor;
  private final RaftNodeImpl node;
  private final ElectionTimer electionTimer;
  private final Queue<Outbound> outbox = new ArrayDeque<>();
  private final Set<Peer> recentlyRefusingPeers = new HashSet<>();
  private long witnessedPosition;

  /** Starts the voter. The replica's listeners also run whenever the leader changes. */
  public RaftGroup(
      ControlContext context, DiskRaftStore store, long incarnation, RaftPositionWitness witness) {
    Environment environment = context.environment();
    this.loop = context.getLoop();
    this.messenger = context.messenger();
    this.context = context;
    this.replica = context.replica();
    this.timeouts = context.timeouts();
    this.store = store;
    this.witness = witness;
    local = new Voter(replica.getLocalNodeId(), incarnation, messenger.getLocalPeer());
    executor = new RaftExecutor(loop, store, timeouts, this::finishTask);
    List<Voter> founders =
        context.seeds().stream()
            .map(seed -> new Voter(seed.nodeId(), Member.FIRST_INCARNATION, seed.address()))
            .toList();
    StickinessClock clock = new StickinessClock();
    node =
        (RaftNodeImpl)
            RaftNode.newBuilder()
                .setGroupId(RaftCodec.GROUP_ID)
                .setRestoredState(store.restoreState(local, founders))
                .setConfig(CONFIG)
                .setExecutor(executor)
                .setStore(store)
                .setTransport(new OutboxTransport())
                .setStateMachine(
                    new ReplicaStateMachine(environment, replica, this::createBeginTerm))
                .setRandom(new Random(environment.createRandom().nextLong()))
                .setClock(clock.withZone(ZoneOffset.UTC))
                .build();
    electionTimer = new ElectionTimer(environment, executor, node, clock, timeouts, replica);
    node.start()
        .whenComplete(
            (result, failure) -> {
              if (failure != null) {
                environment.halt(failure);
              }
            });
    executor.execute(electionTimer::scheduleCampaign);
    replica
        .waitUntil(() -> getClusterId() != 0)
        .thenRun(() -> executor.execute(() -> store.setClusterId(getClusterId())));
    messenger.subscribe(
        RaftEnvelope.class, Permission.NODE, (peer, envelope) -> receiveEnvelope(envelope));
    messenger.addDisconnectListener((peer, cause, detail) -> handleDisconnect(peer, cause));
  }

  /** Returns the leader, unless this server has lost contact with it or is stuck on its disk. */
  public Optional<Voter> findLeader() {
    boolean isRecent =
        loop.nowNanos() - electionTimer.getLeaderContactNanos() <= timeouts.getFailureNanos();
    return Optional.ofNullable(isRecent ? (Voter) node.getLeaderEndpoint() : null);
  }

  /**
   * Returns whether this server leads, and has applied everything that earlier leaders committed.
   */
  public boolean isLeader() {
    return node.state().role() == RaftRole.LEADER
        && replica.getMetadata().getTerm() == node.state().term();
  }

  /** Returns whether a committed membership includes this incarnation. */
  public boolean isVoter() {
    return node.getCommittedMembers().isVotingMember(local);
  }

  public List<Voter> getVoters() {
    return Voter.castAll(node.getCommittedMembers().getVotingMembers());
  }

  /** On the leader, returns when the server last responded in this term. */
  public long getResponseNanos(String nodeId) {
    return electionTimer.getResponseNanos(nodeId);
  }

  /** On the leader, returns the latest time since which a quorum has responded. */
  public long getQuorumResponseNanos() {
    return electionTimer.getQuorumResponseNanos();
  }

  /** Returns how many voters would stand before this one in the next election. */
  public long computeCandidacyRank() {
    return electionTimer.computeCandidacyRank();
  }

  /** Commits and applies an encoded batch. After a failure, the batch may still be committed. */
  public CompletableFuture<?> replicateBatch(Bytes batch) {
    return node.replicate(batch);
  }

  /** The addition or removal of one voter. */
  public record VoterChange(Voter voter, boolean isAddition) {}

  public CompletableFuture<?> changeVoters(VoterChange change) {
    MembershipChangeMode mode =
        change.isAddition()
            ? MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER
            : MembershipChangeMode.REMOVE_MEMBER;
    return node.changeMembership(change.voter(), mode, node.getCommittedMembers().getLogIndex());
  }

  /** Asks {@code successor} to take over. It does so only if it has the whole log. */
  public void transferLeadership(Voter successor) {
    // MicroRaft's own transfer blocks commits until one of its disabled timers ends it.
    executor.execute(
        () -> {
          BaseLogEntry last = node.state().log().lastLogOrSnapshotEntry();
          sendBody(
              successor,
              node.state().term(),
              new RaftEnvelope.StartElection(last.getTerm(), last.getIndex()));
        });
  }

  private Command createBeginTerm() {
    boolean isBootstrapped = replica.getMetadata().getTerm() > 0;
    long clusterId = context.environment().createRandom().nextLong(1, Long.MAX_VALUE);
    return new Command.BeginTerm(
        node.state().term(),
        local.nodeId(),
        clusterId,
        isBootstrapped ? List.of() : context.seeds());
  }

  /** Returns the cluster that this server belongs to, even before its replica is restored; or 0. */
  public long getClusterId() {
    return store.getClusterId() != 0 ? store.getClusterId() : replica.getMetadata().getClusterId();
  }

  private void receiveEnvelope(RaftEnvelope envelope) {
    if (context.rejectForeignCluster(
        getClusterId(), envelope.clusterId(), envelope.body() instanceof RaftEnvelope.Append)) {
      return;
    }

    witness.observeRaftPosition(envelope.sender().toMember(), envelope.senderPosition());
    if (!envelope.targetId().equals(local.nodeId())
        || envelope.targetIncarnation() != local.incarnation()
        || executor.isFull()
        || RaftNodeStatus.isTerminal(node.getStatus())) {
      return;
    }
    if (envelope.body() instanceof RaftEnvelope.Append && envelope.term() < node.state().term()) {
      context.metrics().countStaleEpochRejection(ControlContext.COMPONENT);
    }
    executor.execute(() -> electionTimer.beforeMessage(envelope));
    node.handle(RaftCodec.toMessage(envelope));
    executor.execute(() -> electionTimer.afterMessage(envelope));
  }

  /** If only this connection broke, the other voters still have a leader and refuse an election. */
  private void handleDisconnect(Peer peer, DisconnectCause cause) {
    if ((cause == DisconnectCause.CLOSED || cause == DisconnectCause.REFUSED)
        && findLeader().filter(leader -> leader.address().equals(peer)).isPresent()) {
      executor.execute(electionTimer::abandonLeader);
    }
    if (cause == DisconnectCause.REFUSED
        && replica.getServers().size() >= Timeouts.MIN_SPARSE_SERVER_COUNT
        && recentlyRefusingPeers.add(peer)) {
      loop.schedule(timeouts.getRedialDelayNanos(), () -> recentlyRefusingPeers.remove(peer));
    }
  }

  private void finishTask() {
    if (witnessedPosition != store.getPosition()) {
      witnessedPosition = store.getPosition();
      witness.observeRaftPosition(local.toMember(), witnessedPosition);
    }
    if (electionTimer.updateLeader()) {
      LOG.info(
          "controller in term {}: {}",
          node.state().term(),
          findLeader().map(Voter::nodeId).orElse("none"));
      replica.notifyListeners();
    }

    for (Outbound outbound = outbox.poll(); outbound != null; outbound = outbox.poll()) {
      RaftEnvelope.Body body = RaftCodec.toBody(outbound.message());

      if (electionTimer.hasCampaigned() || !(body instanceof RaftEnvelope.RequestPreVote)) {
        sendBody(outbound.target(), outbound.message().getTerm(), body);
        electionTimer.afterSend(outbound.target(), body);
      }
    }
  }

  private void sendBody(Voter target, int term, RaftEnvelope.Body body) {
    boolean isConnected = messenger.getLastReceiveNanos(target.address()) != Network.NEVER;
    if (!isConnected && recentlyRefusingPeers.contains(target.address())) {
      return;
    }
    messenger.send(
        target.address(),
        new RaftEnvelope(
            getClusterId(),
            local,
            store.getPosition(),
            target.nodeId(),
            target.incarnation(),
            term,
            body));
  }

  private final class OutboxTransport implements Transport {
    @Override
    public void send(RaftEndpoint target, RaftMessage message) {
      // MicroRaft answers a snapshot to its leader, which is null if the sender was deposed.
      if (target instanceof Voter voter) {
        outbox.add(new Outbound(voter, message));
      }
    }

    @Override
    public boolean isReachable(RaftEndpoint endpoint) {
      return true;
    }
  }
}
