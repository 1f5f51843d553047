package dev.gtflow.control;

import static java.util.Objects.requireNonNull;

import dev.gtflow.control.failure.BandwidthTester;
import dev.gtflow.control.failure.HeartbeatMonitor;
import dev.gtflow.control.failure.LinkChecker;
import dev.gtflow.control.failure.LoadReporter;
import dev.gtflow.control.failure.Prober;
import dev.gtflow.control.failure.ReachabilityTracker;
import dev.gtflow.control.follower.Catalogs;
import dev.gtflow.control.follower.CommandClient;
import dev.gtflow.control.follower.FaultPublisher;
import dev.gtflow.control.follower.LeaderChannel;
import dev.gtflow.control.follower.LeaderInput;
import dev.gtflow.control.follower.MetadataFeed;
import dev.gtflow.control.follower.MetadataFollower;
import dev.gtflow.control.follower.TokenCatalog;
import dev.gtflow.control.leader.Controller;
import dev.gtflow.control.metadata.ControlContext;
import dev.gtflow.control.metadata.Failover;
import dev.gtflow.control.metadata.Metadata;
import dev.gtflow.control.metadata.Replica;
import dev.gtflow.control.metadata.Timeouts;
import dev.gtflow.control.metadata.VoterSummary;
import dev.gtflow.control.raft.RaftGroup;
import dev.gtflow.control.raft.RaftStatus;
import dev.gtflow.control.raft.RaftStore;
import dev.gtflow.control.raft.RaftStoreState;
import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.FailureReporter;
import dev.gtflow.protocol.cluster.JobCatalog;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.LogCatalog;
import dev.gtflow.protocol.cluster.NodeCatalog;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.NodeRole;
import dev.gtflow.protocol.cluster.NodeState;
import dev.gtflow.protocol.cluster.RaftPositionWitness;
import dev.gtflow.protocol.cluster.TaskGroup;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.cluster.TaskLoad;
import dev.gtflow.protocol.env.Environment;
import dev.gtflow.protocol.identity.Incarnations;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.rpc.Messenger;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's access to the controller, and on a server its share of it. Main loop only.
 *
 * <p>Every node calls {@link #joinCluster}. A server also calls {@link #openStore} and later {@link
 * #startVoter}: before it joins if its Raft store is intact, and otherwise once it has joined.
 */
public final class ControlPlane {
  /** Identifiers stay exact in JSON. */
  private static final long START_ID_BOUND = 1L << 53;

  private static final long CLIENT_REPORT_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final ControlSettings settings;
  private final ControlContext context;
  private final Replica replica;
  private final MetadataFollower follower;
  private final LeaderChannel channel;
  private final CommandClient client;
  private final Catalogs catalogs;
  private final TokenCatalog tokenCatalog;
  private final FaultPublisher faultPublisher;
  private final Prober prober;
  private final LoadReporter loadReporter;
  private final ReachabilityTracker reachability;
  private final CompletableFuture<Void> removal = new CompletableFuture<>();
  private final long startNanos;
  private @Nullable RaftStore store;
  private @Nullable RaftGroup raft;
  private @Nullable Controller controller;
  private Function<JobInfo, List<TaskGroup>> retiredGroupFinder = job -> List.of();
  private String previousLeaderId = "";

  public ControlPlane(
      Environment environment, Messenger messenger, Metrics metrics, ControlSettings settings) {
    this.settings = settings;
    startNanos = environment.getMainLoop().nowNanos();
    long startId = environment.createRandom().nextLong(1, START_ID_BOUND);
    replica = new Replica(environment.getMainLoop(), settings.nodeId(), startId);
    Timeouts timeouts = new Timeouts(settings.failureTimeout());
    context =
        new ControlContext(
            environment,
            messenger,
            metrics,
            replica,
            timeouts,
            settings.servers(),
            settings.profile().formatLevel());
    messenger.setFeatureLevel(replica::getFeatureLevel);
    follower =
        new MetadataFollower(
            context, describeNode(Incarnations.NONE), this::isFedByRaft, this::getClusterId);
    channel = new LeaderChannel(context, this::findUpstream, follower, this::handleLeaderInput);
    client = new CommandClient(context, channel);
    catalogs = new Catalogs(replica, client);
    tokenCatalog = new TokenCatalog(client);
    faultPublisher = new FaultPublisher(context, client);
    prober = new Prober(context);
    reachability = new ReachabilityTracker(context, prober, channel, catalogs, faultPublisher);
    loadReporter = new LoadReporter(context, channel);
    new BandwidthTester(context).start();
    new LinkChecker(context, reachability).start();
    metrics.getStaleEpochCounter(ControlContext.COMPONENT);
    metrics.gauge(
        "gtflow_controller_term",
        "The controller's last Raft term that this node has applied.",
        () -> replica.getMetadata().getTerm());
    metrics.gauge(
        "gtflow_metadata_index",
        "The Raft index of this node's metadata.",
        () -> (double) replica.getMetadata().getIndex());
  }

  /** Reads a server's Raft store, without changing it. */
  public CompletableFuture<RaftStoreState> openStore() {
    RaftStore loaded = new RaftStore(context.environment());
    store = loaded;
    return loaded
        .load()
        .thenApply(
            position ->
                new RaftStoreState(
                    loaded.getClusterId(),
                    loaded.findOwner(),
                    Math.max(0, position),
                    position == RaftStore.CORRUPT));
  }

  /** Returns why a server's Raft store cannot be written, if that is the case. */
  public Optional<String> findStoreFault() {
    return store == null ? Optional.empty() : store.findFault();
  }

  /** Starts to vote, with an empty Raft store if {@code incarnation} is not the stored one. */
  public void startVoter(long incarnation, RaftPositionWitness witness) {
    RaftGroup group =
        new RaftGroup(
            context,
            settings.failureTimeout(),
            requireNonNull(store, "openStore must precede startVoter"),
            incarnation,
            witness);
    raft = group;
    MetadataFeed feed = new MetadataFeed(context, group::isCurrent);
    replica.addListener(() -> updateController(group));
    replica.addListener(
        new HeartbeatMonitor(context, group, feed, reachability, channel)::updateWatchedNodes);
    // The replica may already be current.
    replica.notifyListeners();
  }

  /** Registers this run, and completes when the view shows it, which may be before it votes. */
  public CompletableFuture<Void> joinCluster(Incarnations incarnations) {
    return registerNode(describeNode(incarnations));
  }

  /** Names servers to ask for metadata, besides the configured ones and those of the replica. */
  public void setKnownServers(List<Peer> servers) {
    follower.setKnownServers(servers);
  }

  /** See {@link Replica#getMetadata}. */
  public Metadata getMetadata() {
    return replica.getMetadata();
  }

  /** Returns the Raft index of the view. */
  public long getMetadataIndex() {
    return replica.getMetadata().getIndex();
  }

  /** See {@link Replica#findLaterRun}. */
  public Optional<NodeInfo> findLaterRun(String nodeId, long startId, long registeredIndex) {
    return replica.findLaterRun(nodeId, startId, registeredIndex);
  }

  public NodeRole getRole() {
    return settings.role();
  }

  /** Returns whether the view shows that a job was ever created. */
  public boolean hasEverHadJob() {
    return replica.getMetadata().getJobTable().getNextJobId() > 1;
  }

  public ClusterView getClusterView() {
    return replica;
  }

  public LogCatalog getLogCatalog() {
    return catalogs;
  }

  public JobCatalog getJobCatalog() {
    return catalogs;
  }

  public TokenCatalog getTokenCatalog() {
    return tokenCatalog;
  }

  public NodeCatalog getNodeCatalog() {
    return catalogs;
  }

  public FailureReporter getFailureReporter() {
    return reachability;
  }

  /** Returns the running nodes that a client has recently told this node it cannot reach. */
  public List<String> listNodesUnreachableFromClients() {
    return reachability.listReportedByClients(CLIENT_REPORT_LIFETIME_NANOS);
  }

  /** Publishes why this node fails its self-check; an empty {@code fault} means that it passes. */
  public void setFault(String fault) {
    faultPublisher.setFault(fault);
  }

  /** Sets how this node tests itself after a task has failed, and how it measures its tasks. */
  public void setHealthSources(
      Supplier<CompletableFuture<Boolean>> selfCheck, Supplier<List<TaskLoad>> taskSampler) {
    faultPublisher.setSelfCheck(selfCheck);
    loadReporter.setTaskSampler(taskSampler);
  }

  /** Sets how the leader finds the groups of a job that will never hold keyed state again. */
  public void setRetiredGroupFinder(Function<JobInfo, List<TaskGroup>> finder) {
    retiredGroupFinder = finder;
  }

  /**
   * Records the local tasks that are suspected of ending this process. They are suspended if that
   * {@code isCertain}, or if one of them has recently failed on another owner too.
   */
  public CompletableFuture<Void> reportFatalTasks(
      Set<TaskId> tasks, boolean isCertain, String cause) {
    return faultPublisher.reportFatalTasks(tasks, isCertain, cause);
  }

  /** Completes once the controller has registered this run of the node. */
  public CompletableFuture<Void> whenRegistered() {
    return replica.waitUntil(replica::isRegistered);
  }

  /**
   * Sets how this node finds the jobs that a client uses. Only their tasks move for that client.
   */
  public void setClientJobFinder(Function<Peer, List<Long>> finder) {
    reachability.setClientJobFinder(finder);
  }

  /** Records that an HTTP client needs this node to reach task owners. Any thread may call this. */
  public void trackHttpRequest(CompletableFuture<?> response) {
    reachability.trackHttpRequest(response);
  }

  public VoterSummary getVoters() {
    return replica.getMetadata().getVoters();
  }

  /** Returns the Raft leader, or empty if this node has no contact with one. */
  public Optional<String> findLeaderId() {
    return Optional.of(replica.getMetadata().getLeaderId())
        .filter(leaderId -> !leaderId.isEmpty() && follower.isCurrent());
  }

  /** Returns the state of the voter; empty on a worker, and before the voter starts. */
  public Optional<RaftStatus> findRaftStatus() {
    return Optional.ofNullable(raft).map(RaftGroup::getStatus);
  }

  /** Returns the millicores of {@code node}, lowered if its cores were measured to be slow. */
  public int getCapacityMillicores(NodeInfo node) {
    return replica.getMetadata().getHealthTable().getCapacity(node).computeEffectiveMillicores();
  }

  /** Returns the controller, and so the latest loads, while this node leads. */
  public Optional<Controller> findController() {
    return Optional.ofNullable(controller).filter(Controller::isActive);
  }

  /** Defers the job's new splits and merges for a few seconds, unless the message is lost. */
  public void holdRangeChanges(long jobId) {
    channel.sendInput(new LeaderInput.HoldRanges(jobId));
  }

  /** Returns whether this node leads. The view's listeners run when that changes. */
  public boolean isLeader() {
    return raft != null && raft.isLeader();
  }

  /** Returns whether this is a server that the Raft group has admitted. */
  public boolean isVoter() {
    return raft != null && raft.isVoter();
  }

  /** Returns whether this node is registered and its metadata is being kept current. */
  public boolean isConnected() {
    return replica.isRegistered() && follower.isCurrent();
  }

  /** Returns whether this node hears the leader itself, and so polls no server for metadata. */
  public boolean isFedByRaft() {
    return raft != null && raft.isCurrent();
  }

  /** Returns a future that completes once an operator has removed this node from the cluster. */
  public CompletableFuture<Void> whenRemoved() {
    return removal;
  }

  /** Returns the latest failovers, oldest first. */
  public List<Failover> getRecentFailovers() {
    return replica.getMetadata().getFailovers();
  }

  private CompletableFuture<Void> registerNode(NodeInfo node) {
    follower.fetchMetadata();
    client.registerNode(node.withFault(faultPublisher.getFault()));
    Futures.reportFailure(
        replica.waitUntil(replica::isRegistered).thenRun(loadReporter::scheduleSample));
    Futures.reportFailure(
        replica
            .waitUntil(() -> replica.getMetadata().getNodeTable().isRemoved(node))
            .thenAccept(removal::complete));
    return replica.waitUntil(replica::isRegistered);
  }

  private NodeInfo describeNode(Incarnations incarnations) {
    return new NodeInfo(
        settings.nodeId(),
        settings.machine(),
        settings.role(),
        context.messenger().getLocalPeer(),
        incarnations.journal(),
        replica.getLocalStartId(),
        NodeState.UP,
        settings.pid(),
        settings.dataDirectory(),
        settings.httpUrl(),
        settings.profile().withMillicores(context.environment().readMillicores()),
        /* fault= */ "",
        incarnations.voter());
  }

  private long getClusterId() {
    return raft == null ? replica.getMetadata().getClusterId() : raft.getClusterId();
  }

  private Optional<Peer> findUpstream() {
    return raft == null ? Optional.empty() : raft.findUpstream();
  }

  private void handleLeaderInput(LeaderInput input) {
    if (controller != null && controller.isActive()) {
      controller.handleInput(input);
    }
  }

  private void updateController(RaftGroup group) {
    if (controller != null && !controller.isActive()) {
      controller = null;
    }
    if (controller == null && group.isLeader()) {
      // This server ran before, and no earlier leader was there to register its present run.
      boolean isClusterRestart =
          replica
              .findNode(settings.nodeId())
              .filter(node -> node.startId() != 0 && node.startId() != replica.getLocalStartId())
              .isPresent();
      controller =
          new Controller(
              context,
              group,
              prober,
              reachability,
              retiredGroupFinder,
              isClusterRestart,
              startNanos);
      replica.findNode(previousLeaderId).ifPresent(controller::suspectPredecessor);
    }
    if (controller != null) {
      controller.handleChange();
    }
    previousLeaderId = replica.getMetadata().getLeaderId();
  }
}
