package dev.gtflow.simulation;

import dev.gtflow.client.admin.AdminClient;
import dev.gtflow.client.backup.BackupClient;
import dev.gtflow.client.backup.BackupRepository;
import dev.gtflow.client.route.ClusterConnection;
import dev.gtflow.control.ControlSettings;
import dev.gtflow.protocol.cluster.NodeRole;
import dev.gtflow.protocol.cluster.StripeGroups;
import dev.gtflow.protocol.env.Network;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.Principal;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.net.ServerAddress;
import dev.gtflow.protocol.route.RouteRequest;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.server.Node;
import dev.gtflow.server.NodeSettings;
import dev.gtflow.server.artifact.ArtifactLoader;
import dev.gtflow.server.scaling.ScalingLimits;
import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The production node assembly on every machine of a simulator. */
final class SimulatedCluster {
  private static final Logger LOG = LoggerFactory.getLogger(SimulatedCluster.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** Short enough for automatic splits and merges within one seed. */
  static final ScalingLimits SCALING_LIMITS =
      new ScalingLimits(
          Duration.ofMillis(250),
          Duration.ofMillis(500),
          Duration.ofMillis(500),
          Duration.ofSeconds(3),
          200,
          600,
          16 << 20);

  private static final Duration MAX_REPOSITORY_LATENCY = Duration.ofMillis(300);

  private final Simulator simulator;
  private final ClusterShape shape;
  private final ArtifactLoader artifactLoader;
  private final String hostPrefix;
  private final List<SimulatedNode> nodes = new ArrayList<>();
  private final List<SimulatedNode> servers = new ArrayList<>();
  private final List<SimulatedProcess> clients = new ArrayList<>();
  private final List<SimulatedProcess> supersededProcesses = new ArrayList<>();

  /** The {@code servers} setting of nodes and clients. */
  private List<ServerAddress> serverAddresses;

  private final Set<SimulatedNode> cutOffNodes = new HashSet<>();
  private long clusterId;
  private int machineCount;

  /** Starts a cluster that loads every jar as a {@link ChannelTypesJob}. */
  SimulatedCluster(Simulator simulator, ClusterShape shape) {
    this(simulator, shape, ChannelTypesJob.createLoader(simulator, /* isTimed= */ false, () -> {}));
  }

  private Optional<Principal> dataPrincipal = Optional.empty();

  SimulatedCluster(Simulator simulator, ClusterShape shape, ArtifactLoader artifactLoader) {
    this(simulator, shape, artifactLoader, "");
  }

  /** Clusters of one simulator have the same node identifiers, and differ in {@code hostPrefix}. */
  SimulatedCluster(
      Simulator simulator, ClusterShape shape, ArtifactLoader artifactLoader, String hostPrefix) {
    this.hostPrefix = hostPrefix;
    this.simulator = simulator;
    this.shape = shape;
    this.artifactLoader = artifactLoader;
    serverAddresses =
        IntStream.range(0, shape.machineCount())
            .mapToObj(index -> "server-" + index)
            .map(id -> new ServerAddress(id, SimulatedNode.createAddress(hostPrefix + id)))
            .toList();
    while (machineCount < shape.machineCount()) {
      addServer();
    }
    for (int index = 0; index < shape.workerCount(); index++) {
      addWorker(index);
    }
  }

  SimulatedNode addWorker(int index) {
    return startNode("worker-" + index, index % machineCount, NodeRole.WORKER, serverAddresses);
  }

  SimulatedNode addServer() {
    List<ServerAddress> seeds =
        machineCount < shape.machineCount() || hasEnoughSeeds()
            ? serverAddresses
            : listServerAddresses();
    servers.add(startNode("server-" + machineCount, machineCount, NodeRole.SERVER, seeds));
    machineCount++;
    return servers.get(servers.size() - 1);
  }

  void readmitServer(SimulatedNode server) {
    servers.add(server);
    nodes.add(server);
  }

  /** Starts a server with this cluster's settings that is not meant to be part of it. */
  SimulatedNode startForeignServer(ServerAddress server, List<ServerAddress> configuredServers) {
    return createNode(server, "foreign-" + server.nodeId(), NodeRole.SERVER, configuredServers);
  }

  /** Makes {@link #isRepaired} wait for the exit of {@code process}. */
  void addSupersededProcess(SimulatedProcess process) {
    supersededProcesses.add(process);
  }

  /** Cuts the power of these servers' machines and empties their disks. Returns all their nodes. */
  List<SimulatedNode> destroyMachines(List<SimulatedNode> victims) {
    LOG.info("destroying the machines of {}", victims);
    List<String> machines = victims.stream().map(SimulatedNode::getMachine).toList();
    List<SimulatedNode> destroyed =
        nodes.stream().filter(node -> machines.contains(node.getMachine())).toList();
    for (SimulatedNode node : destroyed) {
      node.getProcess().losePower();
      node.replaceDisk(simulator.createDisk());
    }
    return destroyed;
  }

  /** Call it once the cluster has formed. */
  void recordClusterId() {
    clusterId = servers.get(0).getView().getClusterId();
  }

  boolean isForeignId(long otherId) {
    return clusterId != 0 && otherId != 0 && otherId != clusterId;
  }

  /** Returns whether a client's job is unknown since its servers have empty or foreign volumes. */
  boolean isJobRightlyUnknown(
      RequestException failure, ClusterConnection connection, Network network) {
    long connectedId = network.getPeerFilter().getPolicy().getLocalIdentity().clusterId();
    return failure.getCode().equals(RouteRequest.UNKNOWN_JOB)
        && (!connection.getDirectory().isEstablished() || isForeignId(connectedId));
  }

  List<ServerAddress> getSeedServers() {
    return serverAddresses;
  }

  /** Stops counting {@code server} as a member. It keeps running until {@link #finishRemoval}. */
  void beginRemoval(SimulatedNode server) {
    servers.remove(server);
    // The manual says to update the lists before the last of their machines goes.
    if (!hasEnoughSeeds()) {
      serverAddresses = listServerAddresses();
      nodes.forEach(node -> node.changeConfiguration(node.getRole(), serverAddresses));
    }
  }

  /** Notes that a majority may rightly declare {@code node} down, although its process lives. */
  void recordCutOff(SimulatedNode node) {
    cutOffNodes.add(node);
  }

  /** Records the minority of a partition as cut off. A server votes until its removal ends. */
  void recordPartition(List<SimulatedNode> side) {
    List<SimulatedNode> voters =
        nodes.stream().filter(node -> node.getRole() == NodeRole.SERVER).toList();
    for (SimulatedNode voter : voters) {
      long otherSideCount =
          voters.stream().filter(other -> side.contains(other) != side.contains(voter)).count();
      if (2 * otherSideCount > voters.size()) {
        recordCutOff(voter);
      }
    }
  }

  void clearCutOffs() {
    cutOffNodes.clear();
  }

  boolean wasCutOff(SimulatedNode node) {
    return cutOffNodes.contains(node);
  }

  void finishRemoval(SimulatedNode server) {
    nodes.remove(server);
    server.decommission();
  }

  /** Returns how many machines of the present membership may fail at once. */
  int getTolerance() {
    return StripeGroups.EMPTY.computeTolerance(servers.size());
  }

  ClusterShape getShape() {
    return shape;
  }

  List<SimulatedNode> getNodes() {
    return nodes;
  }

  List<SimulatedNode> getServers() {
    return servers;
  }

  /** A paused server may still take itself for the leader, so the latest term decides. */
  Optional<SimulatedNode> findController() {
    return getServers().stream()
        .filter(
            server ->
                server.getProcess().isAlive()
                    && server
                        .getNode()
                        .getControl()
                        .findLeaderId()
                        .equals(Optional.of(server.getId())))
        .max(
            Comparator.comparingLong(
                server -> server.getNode().getControl().findRaftStatus().orElseThrow().term()));
  }

  /** Returns whether every server votes and sees every log at the full tolerance. */
  boolean isRepaired() {
    return supersededProcesses.stream().noneMatch(SimulatedProcess::isAlive)
        && servers.stream().map(server -> server.getView().getClusterId()).distinct().count() == 1
        && servers.stream()
            .allMatch(
                server -> {
                  Node node = server.getNode();
                  return server.isConnected()
                      && node.getControl().isVoter()
                      && node.getStorage().getTolerance().present() >= getTolerance();
                });
  }

  /** Completes when every server runs and is registered with the controller. */
  CompletableFuture<Void> waitUntilServersConnected() {
    return waitUntil(() -> servers.stream().allMatch(SimulatedNode::isConnected));
  }

  CompletableFuture<Void> waitUntil(BooleanSupplier condition) {
    if (condition.getAsBoolean()) {
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<Void> delay = new CompletableFuture<>();
    simulator.schedule(POLL_INTERVAL.toNanos(), () -> delay.complete(null));
    return delay.thenCompose(elapsed -> waitUntil(condition));
  }

  SimulatedProcess startClient(Permission permission) {
    boolean isDataClient = permission == Permission.PRODUCE || permission == Permission.READ;
    return startClient(
        dataPrincipal.filter(unused -> isDataClient).orElse(Principal.of(permission)));
  }

  /** Gives later producers and readers a scoped token instead of the configured ones. */
  void setDataPrincipal(Principal principal) {
    dataPrincipal = Optional.of(principal);
  }

  SimulatedProcess startClient(Principal principal) {
    SimulatedProcess client = simulator.startClient(principal);
    clients.add(client);
    return client;
  }

  void killClients() {
    clients.forEach(SimulatedProcess::kill);
  }

  ClusterConnection connect(SimulatedProcess client) {
    return new ClusterConnection(client, new Messenger(client), listClientSeeds());
  }

  AdminClient startAdminClient() {
    SimulatedProcess client = startClient(Permission.ADMIN);
    return new AdminClient(client, new Messenger(client), listClientSeeds());
  }

  BackupClient startBackupClient(BackupRepository repository) {
    SimulatedProcess client = startClient(Permission.ADMIN);
    RandomGenerator random = client.createRandom();
    return new BackupClient(
        client,
        new Messenger(client),
        listClientSeeds(),
        repository,
        call ->
            client.getMainLoop().schedule(random.nextLong(MAX_REPOSITORY_LATENCY.toNanos()), call));
  }

  /** Describes every running node and its tasks, to explain a failed run. */
  String describeNodes() {
    StringBuilder text = new StringBuilder();
    for (SimulatedNode member : nodes) {
      if (member.getProcess().isAlive()) {
        Node node = member.getNode();
        text.append("\n  ")
            .append(member)
            .append(": leader ")
            .append(node.getControl().findLeaderId().orElse("none"))
            .append(", voter ")
            .append(node.getControl().isVoter())
            .append(", connected ")
            .append(node.getControl().isConnected())
            .append(", ")
            .append(node.getStorage().getTolerance())
            .append(' ')
            .append(node.findProblem().orElse(""));
        node.getTaskStatuses().stream()
            .filter(
                status ->
                    status.stallCause().isPresent()
                        || status.retainedOutputBytes() + status.queuedInputBytes() > 0)
            .forEach(status -> text.append("\n    ").append(status));
      }
    }
    return text.toString();
  }

  /** Returns whether a server of the configured list survives any tolerated failure. */
  private boolean hasEnoughSeeds() {
    return listServerAddresses().stream().filter(serverAddresses::contains).count()
        > getTolerance();
  }

  private List<ServerAddress> listServerAddresses() {
    return servers.stream()
        .map(server -> new ServerAddress(server.getId(), server.getAddress()))
        .toList();
  }

  /** A new client must reach a server even after the tolerated number is destroyed. */
  private List<Peer> listClientSeeds() {
    return Stream.concat(getServerPeers().stream(), servers.stream().map(SimulatedNode::getAddress))
        .distinct()
        .toList();
  }

  private List<Peer> getServerPeers() {
    return serverAddresses.stream().map(ServerAddress::address).toList();
  }

  private SimulatedNode startNode(
      String nodeId, int machineIndex, NodeRole role, List<ServerAddress> seeds) {
    ServerAddress address =
        new ServerAddress(nodeId, SimulatedNode.createAddress(hostPrefix + nodeId));
    SimulatedNode node = createNode(address, "machine-" + machineIndex, role, seeds);
    nodes.add(node);
    return node;
  }

  private SimulatedNode createNode(
      ServerAddress node, String machine, NodeRole role, List<ServerAddress> configuredServers) {
    ControlSettings control =
        new ControlSettings(
            node.nodeId(), machine, role, configuredServers, shape.failureTimeout(), 0, "", "");
    NodeSettings settings =
        new NodeSettings(
            control,
            shape.storage(),
            shape.tasks(),
            shape.source(),
            shape.sink(),
            shape.topology(),
            SCALING_LIMITS);
    return new SimulatedNode(
        simulator, node.address(), settings, simulator.createDisk(), artifactLoader);
  }
}
