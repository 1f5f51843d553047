package dev.gtflow.control.raft;

import dev.gtflow.control.metadata.ControlContext;
import dev.gtflow.control.metadata.Replica;
import dev.gtflow.protocol.cluster.Member;
import dev.gtflow.protocol.cluster.RaftPositionWitness;
import dev.gtflow.protocol.env.Network;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.wire.Bytes;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** This server's part in the controller's Raft group. Main loop only. */
public final class RaftGroup {
  /** The limit on one batch, well below that on a frame. */
  public static final int MAX_BATCH_BYTES = 5 << 20;

  private final ControlContext context;
  private final Replica replica;
  private final RaftStore store;
  private final Voter local;
  private final RaftPositionWitness witness;
  private final RaftNode node;
  private long registeredIndex;

  /** Starts the voter. The replica's listeners also run when the leader or the voters change. */
  public RaftGroup(
      ControlContext context,
      Duration electionTimeout,
      RaftStore store,
      long incarnation,
      RaftPositionWitness witness) {
    this.context = context;
    this.store = store;
    this.witness = witness;
    replica = context.replica();
    local = new Voter(replica.getLocalNodeId(), incarnation, context.messenger().getLocalPeer());
    List<Voter> bootstrapVoters =
        context.seeds().stream()
            .map(seed -> new Voter(seed.nodeId(), Member.FIRST_INCARNATION, seed.address()))
            .sorted(Comparator.comparing(Voter::nodeId))
            .toList();
    store.open(
        local,
        bootstrapVoters,
        position ->
            witness.observeRaftPosition(local.toMember(), replica.getLocalStartId(), position));
    node =
        new RaftNode(
            context.environment(),
            RaftSettings.createDefault(electionTimeout),
            store,
            new RaftNetwork(
                context.getLoop(), context.messenger(), this::createSender, this::acceptSender),
            new ReplicaStateMachine(context));
    node.start();
    Futures.reportFailure(
        replica
            .waitUntil(replica::isRegistered)
            .thenRun(() -> registeredIndex = replica.getMetadata().getIndex()));
    Futures.reportFailure(
        replica
            .waitUntil(() -> getClusterId() != 0)
            .thenRun(() -> store.setClusterId(getClusterId())));
  }

  /** Returns whether this server has a leader, whose commits reach the replica. */
  public boolean isCurrent() {
    return node.isCurrent();
  }

  /** Returns the next server on the route to the leader: the leader itself, or a relay. */
  public Optional<Peer> findUpstream() {
    return node.findUpstream();
  }

  /** Returns whether this server leads, and has applied what earlier leaders committed. */
  public boolean isLeader() {
    return node.findLeaderRole().filter(Leader::isEstablished).isPresent();
  }

  public RaftStatus getStatus() {
    return new RaftStatus(
        store.getTerm(),
        node.findLeaderRole().isPresent(),
        store.getLog().getMembership().isJoint());
  }

  /** Returns whether the admission of this incarnation has committed. */
  public boolean isVoter() {
    Membership membership = node.getReplicatedLog().getCommittedMembership();
    return (membership.isJoint() ? membership.previousVoters() : membership.voters())
        .contains(local);
  }

  /** Returns the committed voters; during a change, those before it and those after it. */
  public List<Voter> getVoters() {
    return node.getReplicatedLog().getCommittedMembership().listAllVoters();
  }

  /** Returns the servers that keep a connection to {@code voter}; in a small cluster, all. */
  public List<Voter> listNeighbors(Voter voter) {
    return node.getBroadcaster().listNeighbors(voter);
  }

  /** On the leader, returns when the server last responded. */
  public long getResponseNanos(String nodeId) {
    return replica
        .findNode(nodeId)
        .map(server -> node.getBroadcaster().getReplyNanos(Voter.of(server)))
        .orElse(Network.NEVER);
  }

  /** On the leader, returns the latest time since which a quorum has responded. */
  public long getQuorumResponseNanos() {
    return getLeaderRole().getQuorumReplyNanos();
  }

  /** On the leader, commits and applies a batch. After a failure, it may still be committed. */
  public CompletableFuture<Void> replicateBatch(Bytes batch) {
    return getLeaderRole().replicateBatch(batch);
  }

  /**
   * On the leader, changes the voters to {@code voters}. Each new one is admitted when it has
   * caught up. A leader that is not among them transfers its leadership afterwards. {@code
   * learners} receive the log, but get no vote.
   */
  public void setTargetMembers(List<Voter> voters, List<Voter> learners) {
    getLeaderRole().setTargetMembers(voters, learners);
  }

  /** On the leader, asks {@code successor} to take over, which it does if it has the whole log. */
  public void transferLeadership(Voter successor) {
    getLeaderRole().transferLeadership(successor);
  }

  /** Returns the cluster that this server belongs to, even before its replica is restored; or 0. */
  public long getClusterId() {
    return store.getClusterId() != 0 ? store.getClusterId() : replica.getMetadata().getClusterId();
  }

  private Leader getLeaderRole() {
    return node.findLeaderRole()
        .orElseThrow(() -> new IllegalStateException(local.nodeId() + " is not the Raft leader"));
  }

  private Sender createSender() {
    return new Sender(
        getClusterId(), local, replica.getLocalStartId(), registeredIndex, store.getPosition());
  }

  private boolean acceptSender(Sender sender, RaftMessage message) {
    boolean isFromLeader = message instanceof RaftMessage.Append;
    if (ControlContext.isForeignCluster(getClusterId(), sender.clusterId())) {
      return false;
    }
    // A relayed message has passed no handshake between its sender and this server.
    if (replica
        .findLaterRun(sender.voter().nodeId(), sender.startId(), sender.registeredIndex())
        .isPresent()) {
      context.metrics().countStaleEpochRejection(ControlContext.COMPONENT);
      return false;
    }
    witness.observeRaftPosition(sender.voter().toMember(), sender.startId(), sender.position());
    if (isFromLeader && message.term() < store.getTerm()) {
      context.metrics().countStaleEpochRejection(ControlContext.COMPONENT);
    }
    return true;
  }
}
