package dev.gtflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.NodeRole;
import dev.gtflow.protocol.cluster.NodeState;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.Network;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.Route;
import dev.gtflow.protocol.overlay.Overlay;
import dev.gtflow.protocol.overlay.Topology;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.simulator.Simulator;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Processes that run only the overlay, and record the messages that they get. */
abstract class OverlayFixture {
  @MessageType(id = 900)
  record Request(int number, Bytes padding) implements Message {}

  @MessageType(id = 901)
  record Reply(int number) implements Message {}

  @MessageType(id = 902)
  record Query() implements Message {}

  @MessageType(id = 903)
  record Part(int number, Bytes commonPadding, int targetIndex) implements Message {}

  final Simulator simulator = new Simulator(1);
  final List<Endpoint> endpoints = new ArrayList<>();
  final Set<String> contendedNodeIds = new HashSet<>();

  void assertEachEndpointHasItsPart(int number) {
    for (Endpoint endpoint : endpoints) {
      assertThat(endpoint.parts)
          .isNotEmpty()
          .allMatch(
              part -> part.number() == number && part.targetIndex() == endpoint.node.startId() - 1);
    }
  }

  void startClusterWithWaves() {
    startConnectedCluster();
    for (int tick = 0; tick < 4; tick++) {
      endpoints.forEach(origin -> origin.sendMulticast(0, 0));
      runMillis(250);
    }
    for (Endpoint endpoint : endpoints) {
      endpoint.parts.clear();
      endpoint.partArrivalMillis.clear();
    }
  }

  void startConnectedCluster() {
    startCluster(100, 0, Topology.AUTO);
    runMillis(4000);
  }

  /** The workers run on the last server's machine. */
  void startCluster(int serverCount, int workerCount, Topology topology) {
    simulator.getNetwork().setPacketCost(Duration.ofNanos(1), Duration.ZERO);
    List<NodeInfo> nodes =
        IntStream.range(0, serverCount + workerCount)
            .mapToObj(index -> describeNode(index, serverCount, index + 1L))
            .toList();
    nodes.forEach(node -> endpoints.add(new Endpoint(node, nodes, topology)));
  }

  void runMillis(long millis) {
    simulator.runFor(Duration.ofMillis(millis));
  }

  static int countMostPeers(List<Endpoint> group) {
    return group.stream().mapToInt(Endpoint::countPeers).max().orElseThrow();
  }

  static void sendFromAllToAll(List<Endpoint> group, int number) {
    for (Endpoint origin : group) {
      Request request = new Request(number, Bytes.EMPTY);
      origin
          .process
          .getMainLoop()
          .execute(
              () ->
                  group.forEach(
                      target ->
                          origin.messenger.send(target.getAddress(), request, Route.PRIMARY)));
    }
  }

  static NodeInfo describeNode(int index, int serverCount, long startId) {
    String id = "node-" + index;
    NodeRole role = index < serverCount ? NodeRole.SERVER : NodeRole.WORKER;
    String machine = "machine-" + Math.min(index, serverCount - 1);
    return new NodeInfo(id, machine, role, new Peer(id, 1), 1, startId, NodeState.UP, 0, "", "");
  }

  record ReceivedReply(Peer sender, int number) {}

  final class Endpoint {
    final NodeInfo node;
    final SimulatedProcess process;
    final Messenger messenger;
    final List<NodeInfo> knownNodes = new ArrayList<>();
    final List<Runnable> listeners = new ArrayList<>();
    final List<Integer> requests = new ArrayList<>();
    final List<Part> parts = new ArrayList<>();
    final Set<Long> partArrivalMillis = new HashSet<>();
    final Set<ReceivedReply> replies = new HashSet<>();
    final Set<String> silentNodeIds = new HashSet<>();
    long historyId;

    Endpoint(NodeInfo node, List<NodeInfo> nodes, Topology topology) {
      this.node = node;
      process = simulator.startNode(node.address(), simulator.createDisk());
      messenger = new Messenger(process);
      new Overlay(process, messenger, createView(), topology, silentNodeIds::add, new Metrics())
          .start();
      knownNodes.addAll(nodes);
      listeners.forEach(Runnable::run);
      messenger.subscribe(
          Reply.class,
          Permission.NODE,
          (peer, reply) -> replies.add(new ReceivedReply(peer, reply.number())));
      messenger.subscribe(
          Request.class,
          Permission.NODE,
          (peer, request) -> {
            requests.add(request.number());
            messenger.send(peer, new Reply(request.number()), messenger.getInboundRoute());
          });
      messenger.subscribe(
          Part.class,
          Permission.NODE,
          (peer, part) -> {
            parts.add(part);
            partArrivalMillis.add(simulator.nowNanos() / 1_000_000);
          });
      messenger.serve(
          Query.class,
          Permission.NODE,
          (peer, query) -> CompletableFuture.completedFuture(new Reply(nodes.indexOf(node))));
    }

    Peer getAddress() {
      return node.address();
    }

    void sendRequest(Endpoint target, int number) {
      sendRequest(target, number, 0, Route.PRIMARY);
    }

    void sendRequest(Endpoint target, int number, int paddingBytes, Route route) {
      Request request = new Request(number, Bytes.wrap(new byte[paddingBytes]));
      process.getMainLoop().execute(() -> messenger.send(target.getAddress(), request, route));
    }

    void sendMulticast(int number, int paddingBytes) {
      Bytes padding = Bytes.wrap(new byte[paddingBytes]);
      List<Peer> targets = endpoints.stream().map(Endpoint::getAddress).toList();
      List<Part> messages =
          IntStream.range(0, targets.size())
              .mapToObj(index -> new Part(number, padding, index))
              .toList();
      process
          .getMainLoop()
          .execute(() -> messenger.sendMulticast(targets, messages, 2, Route.PRIMARY));
    }

    CompletableFuture<Reply> call(Endpoint target) {
      long timeoutNanos = Duration.ofSeconds(5).toNanos();
      return messenger.call(
          target.getAddress(), new Query(), Reply.class, timeoutNanos, Route.SECONDARY);
    }

    void replaceNode(int index, NodeInfo replacement) {
      knownNodes.set(index, replacement);
      listeners.forEach(Runnable::run);
    }

    long countRepliers(int number) {
      return replies.stream().filter(reply -> reply.number() == number).count();
    }

    long getWriteCount() {
      return process.getNetwork().getWriteCount();
    }

    int countPeers() {
      return process.getNetwork().listPeers().size();
    }

    boolean isConnectedTo(Endpoint other) {
      return messenger.getLastReceiveNanos(other.getAddress()) != Network.NEVER;
    }

    private ClusterView createView() {
      InvocationHandler handler =
          (proxy, method, arguments) ->
              switch (method.getName()) {
                case "getLocalStartId" -> node.startId();
                case "getHistoryId" -> historyId;
                case "getNodes" -> knownNodes;
                case "getServers" ->
                    knownNodes.stream().filter(known -> known.role() == NodeRole.SERVER).toList();
                case "getSlowNodes" -> Map.of();
                case "getContendedNodeIds" -> contendedNodeIds;
                case "addListener" -> {
                  listeners.add((Runnable) arguments[0]);
                  yield Cancellable.NONE;
                }
                default -> throw new UnsupportedOperationException(method.getName());
              };
      return (ClusterView)
          Proxy.newProxyInstance(
              getClass().getClassLoader(), new Class<?>[] {ClusterView.class}, handler);
    }
  }
}
