package dev.gtflow.simulation;

import dev.gtflow.api.Jobs;
import dev.gtflow.api.plan.LoadedJob;
import dev.gtflow.client.ClusterConnection;
import dev.gtflow.client.admin.AdminClient;
import dev.gtflow.control.ControlSettings;
import dev.gtflow.protocol.cluster.NodeRole;
import dev.gtflow.protocol.cluster.ServerAddress;
import dev.gtflow.protocol.cluster.StripeGroups;
import dev.gtflow.protocol.net.Messenger;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.server.Node;
import dev.gtflow.server.NodeSettings;
import dev.gtflow.server.artifact.ArtifactLoader;
import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** The production node assembly on every machine of a simulator. */
final class SimulatedCluster {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final Simulator simulator;
  private final ClusterShape shape;
  private final ArtifactLoader artifactLoader;
  private final List<ServerAddress> serverAddresses;
  private final List<SimulatedNode> nodes = new ArrayList<>();
  private final List<SimulatedNode> servers = new ArrayList<>();
  private int machineCount;

  /** Starts a cluster that loads every jar as a {@link ChannelTypesJob}. */
  SimulatedCluster(Simulator simulator, ClusterShape shape) {
    this(simulator, shape, createChannelTypesLoader(simulator));
  }

  SimulatedCluster(Simulator simulator, ClusterShape shape, ArtifactLoader artifactLoader) {
    this.simulator = simulator;
    this.shape = shape;
    this.artifactLoader = artifactLoader;
    serverAddresses =
        IntStream.range(0, shape.machineCount())
            .mapToObj(index -> "server-" + index)
            .map(id -> new ServerAddress(id, SimulatedNode.createAddress(id)))
            .toList();
    while (machineCount < shape.machineCount()) {
      addServer();
    }
    for (int index = 0; index < shape.workerCount(); index++) {
      startNode("worker-" + index, index % machineCount, NodeRole.WORKER);
    }
  }

  void addServer() {
    servers.add(startNode("server-" + machineCount, machineCount, NodeRole.SERVER));
    machineCount++;
  }

  /** Stops counting {@code server} as a member. It keeps running until {@link #finishRemoval}. */
  void beginRemoval(SimulatedNode server) {
    servers.remove(server);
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
        .findFirst();
  }

  /** Returns whether every server votes and sees every log at the full tolerance. */
  boolean isRepaired() {
    return getServers().stream()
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
    if (servers.stream().allMatch(SimulatedNode::isConnected)) {
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<Void> delay = new CompletableFuture<>();
    simulator.schedule(POLL_INTERVAL.toNanos(), () -> delay.complete(null));
    return delay.thenCompose(elapsed -> waitUntilServersConnected());
  }

  SimulatedProcess startClient(Permission permission) {
    return simulator.startClient(permission);
  }

  ClusterConnection connect(SimulatedProcess client) {
    return new ClusterConnection(client, new Messenger(client), getServerPeers());
  }

  AdminClient startAdminClient() {
    SimulatedProcess client = startClient(Permission.ADMIN);
    return new AdminClient(client, new Messenger(client), getServerPeers());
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
            .append(' ')
            .append(node.getStorage().findProblem().orElse(""));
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

  private static ArtifactLoader createChannelTypesLoader(Simulator simulator) {
    LoadedJob job = Jobs.build(new ChannelTypesJob(simulator.createRandom()), Map.of());
    return (artifact, parameters) -> job;
  }

  private List<Peer> getServerPeers() {
    return serverAddresses.stream().map(ServerAddress::address).toList();
  }

  private SimulatedNode startNode(String nodeId, int machineIndex, NodeRole role) {
    ControlSettings control =
        new ControlSettings(
            nodeId,
            "machine-" + machineIndex,
            role,
            serverAddresses,
            shape.failureTimeout(),
            shape.hasHotStandbys(),
            0,
            "",
            "");
    NodeSettings settings =
        new NodeSettings(control, shape.storage(), shape.tasks(), shape.source(), shape.sink());
    SimulatedNode node = new SimulatedNode(simulator, settings, artifactLoader);
    nodes.add(node);
    return node;
  }
}
