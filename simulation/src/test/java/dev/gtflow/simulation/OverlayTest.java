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
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The overlay alone. With 100 servers, nodes 0, 10, 20 and so on are the cells' first relays. */
class OverlayTest {
  @MessageType(id = 900)
  record Request(int number, Bytes padding) implements Message {}

  @MessageType(id = 901)
  record Reply(int number) implements Message {}

  @MessageType(id = 902)
  record Query() implements Message {}

  @MessageType(id = 903)
  record Part(int number, Bytes commonPadding, int targetIndex) implements Message {}

  private final Simulator simulator = new Simulator(1);
  private final List<Endpoint> endpoints = new ArrayList<>();
  private final Set<String> contendedNodeIds = new HashSet<>();

  @ParameterizedTest
  @CsvSource({"DIRECT, 99, 198, 198", "AUTO, 36, 12, 120"})
  void boundsTheWritesAndConnectionsOfAnAllToAllRound(
      Topology topology, int maxPeerCount, int maxMeanWriteCount, int maxWriteCount) {
    startCluster(100, 0, topology);
    runMillis(4000);
    sendFromAllToAll(endpoints, 1);
    runMillis(3000);
    long[] before = endpoints.stream().mapToLong(Endpoint::getWriteCount).toArray();

    sendFromAllToAll(endpoints, 2);
    runMillis(60);

    assertThat(endpoints).allMatch(endpoint -> endpoint.countRepliers(2) == 100);
    var writes =
        IntStream.range(0, 100)
            .mapToLong(index -> endpoints.get(index).getWriteCount() - before[index])
            .summaryStatistics();
    assertThat(writes.getAverage()).isLessThanOrEqualTo(maxMeanWriteCount);
    assertThat(writes.getMax()).isLessThanOrEqualTo(maxWriteCount);
    assertThat(countMostPeers(endpoints)).isLessThanOrEqualTo(maxPeerCount);
  }

  @Test
  void sendsAMulticastsCommonComponentsOnceForEachRelay() {
    startConnectedCluster();
    Endpoint origin = endpoints.get(15);
    long byteCount = origin.process.getNetwork().getSentByteCount();

    origin.sendMulticast(1, 1000);
    runMillis(60);

    assertEachEndpointHasItsPart(1);
    assertThat(origin.process.getNetwork().getSentByteCount() - byteCount)
        .isBetween(20_000L, 22_000L);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 20})
  void repeatsAMulticastThatAPausedRelayHolds(int relayIndex) {
    startConnectedCluster();
    Endpoint relay = endpoints.get(relayIndex);
    relay.process.pause();

    endpoints.get(15).sendMulticast(1, 0);
    runMillis(1500);

    endpoints.remove(relay);
    assertEachEndpointHasItsPart(1);
  }

  @Test
  void deliversAWaveOfMulticastsInOneBundleAndLateOnesInAnother() {
    startClusterWithWaves();
    Endpoint target = endpoints.get(25);

    endpoints.forEach(origin -> origin.sendMulticast(1, 0));
    runMillis(25);
    assertThat(target.parts).hasSize(100);
    for (int originIndex : List.of(35, 45, 55)) {
      endpoints.get(originIndex).sendMulticast(2, 0);
      runMillis(10);
    }
    runMillis(40);

    assertThat(target.parts).hasSize(103);
    assertThat(target.partArrivalMillis).hasSize(2);
  }

  @Test
  void givesNoReceiptForAFrameThatWaitsForAWave() {
    startClusterWithWaves();
    Endpoint target = endpoints.get(25);
    endpoints.get(15).sendMulticast(1, 0);
    runMillis(10);
    // This makes relay 20 write to relay 10 at once.
    endpoints.get(20).sendMulticast(2, 0);
    runMillis(10);
    assertThat(target.parts).isEmpty();

    endpoints.get(20).process.kill();
    runMillis(200);

    assertThat(target.parts).contains(new Part(1, Bytes.EMPTY, 25));
  }

  @Test
  void combinesTheRequestsAndRepliesOfAMachinesWorkers() {
    startCluster(2, 8, Topology.AUTO);
    Endpoint remote = endpoints.get(0);
    List<Endpoint> workers = endpoints.subList(2, 10);
    workers.forEach(worker -> worker.sendRequest(remote, 1));
    runMillis(2000);
    long frameCount = remote.process.getFrameCount();

    workers.forEach(worker -> worker.sendRequest(remote, 2));
    runMillis(30);

    assertThat(remote.process.getFrameCount() - frameCount).isEqualTo(2);
    for (Endpoint worker : workers) {
      assertThat(worker.countRepliers(2)).isOne();
      assertThat(remote.isConnectedTo(worker)).isFalse();
    }
  }

  @Test
  void sendsDirectlyBetweenTheServersOfASmallCluster() {
    startCluster(9, 0, Topology.AUTO);

    endpoints.get(4).sendRequest(endpoints.get(8), 1);
    runMillis(3000);

    assertThat(endpoints.get(4).countRepliers(1)).isOne();
    assertThat(simulator.getNetwork().getFrameCount()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"2, 8, 10000", "100, 0, 70000"})
  void sendsLargeFramesDirectly(int serverCount, int workerCount, int paddingBytes) {
    startCluster(serverCount, workerCount, Topology.AUTO);
    Endpoint origin = endpoints.get(endpoints.size() - 1);

    origin.sendRequest(endpoints.get(0), 1, paddingBytes, Route.PRIMARY);
    runMillis(1000);

    assertThat(origin.countRepliers(1)).isOne();
    assertThat(simulator.getNetwork().getFrameCount()).isEqualTo(2);
  }

  @Test
  void spreadsHeavyTrafficOverMoreRelays() {
    startCluster(100, 0, Topology.AUTO);
    Endpoint origin = endpoints.get(15);

    endpoints.forEach(target -> origin.sendRequest(target, 1, 60_000, Route.PRIMARY));
    runMillis(1000);

    assertThat(origin.countRepliers(1)).isEqualTo(100);
    assertThat(endpoints.get(10).process.getNetwork().getReceivedByteCount()).isLessThan(2_000_000);
    long relayedBytes = endpoints.get(17).process.getNetwork().getReceivedByteCount();
    origin.sendRequest(endpoints.get(27), 2);
    runMillis(120);
    assertThat(origin.countRepliers(2)).isOne();
    assertThat(endpoints.get(17).process.getNetwork().getReceivedByteCount())
        .as("a small frame keeps its relays")
        .isEqualTo(relayedBytes);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 20})
  void bypassesAPausedRelayUntilItResponds(int relayIndex) {
    startConnectedCluster();
    Endpoint origin = endpoints.get(15);
    Endpoint relay = endpoints.get(relayIndex);
    relay.process.pause();

    origin.sendRequest(endpoints.get(25), 1);
    runMillis(20);
    assertThat(origin.countRepliers(1)).isZero();
    runMillis(630);
    assertThat(origin.countRepliers(1)).isOne();
    origin.sendRequest(endpoints.get(25), 2);
    runMillis(30);
    assertThat(origin.countRepliers(2)).isOne();
    assertThat(origin.silentNodeIds).doesNotContain("node-25");

    relay.process.resume();
    for (int number = 3; number < 8; number++) {
      origin.sendRequest(endpoints.get(25), number);
      runMillis(1000);
    }
    long byteCount = relay.process.getNetwork().getReceivedByteCount();
    origin.sendRequest(endpoints.get(25), 8, 5000, Route.PRIMARY);
    runMillis(30);
    assertThat(relay.process.getNetwork().getReceivedByteCount() - byteCount).isGreaterThan(5000);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 11})
  void replacesAContendedRelayWithAConnectedServer(int relayIndex) {
    startClusterWithWaves();
    contendedNodeIds.add("node-" + relayIndex);
    endpoints.forEach(endpoint -> endpoint.listeners.forEach(Runnable::run));
    Endpoint origin = endpoints.get(15);
    assertThat(origin.isConnectedTo(endpoints.get(relayIndex + 2))).isTrue();
    origin.sendMulticast(1, 0);
    runMillis(100);
    Endpoint relay = endpoints.get(relayIndex);
    relay.process.pause();
    endpoints.forEach(endpoint -> endpoint.parts.clear());

    origin.sendMulticast(2, 0);
    runMillis(100);

    endpoints.remove(relay);
    assertEachEndpointHasItsPart(2);
  }

  @Test
  void avoidsARelayThatKeepsStalling() {
    startConnectedCluster();
    int delayedCount = 0;
    for (int number = 1; number <= 12; number++) {
      endpoints.get(10).process.pause();
      endpoints.get(15).sendRequest(endpoints.get(25), number);
      runMillis(100);
      delayedCount += endpoints.get(15).countRepliers(number) == 0 ? 1 : 0;
      runMillis(900);
      endpoints.get(10).process.resume();
      for (int step = 0; step < 8; step++) {
        endpoints.get(15).sendRequest(endpoints.get(25), 0);
        runMillis(250);
      }
    }

    assertThat(delayedCount).isBetween(1, 3);
  }

  @Test
  void secondaryRouteSharesNoRelayWithThePrimary() {
    startConnectedCluster();
    endpoints.get(10).process.pause();
    endpoints.get(20).process.pause();

    endpoints.get(15).sendRequest(endpoints.get(25), 1, 0, Route.SECONDARY);
    runMillis(30);

    assertThat(endpoints.get(15).countRepliers(1)).isOne();
  }

  @ParameterizedTest
  @CsvSource({"2, 8, 1, 2, 0", "100, 0, 10, 15, 25"})
  void repeatsFramesThatAKilledRelayHeld(
      int serverCount, int workerCount, int relayIndex, int originIndex, int targetIndex) {
    startCluster(serverCount, workerCount, Topology.AUTO);
    Endpoint origin = endpoints.get(originIndex);
    origin.sendRequest(endpoints.get(targetIndex), 1);
    runMillis(3000);

    origin.sendRequest(endpoints.get(targetIndex), 2);
    runMillis(2);
    endpoints.get(relayIndex).process.kill();
    runMillis(40);

    assertThat(origin.countRepliers(2)).isOne();
  }

  @Test
  void takesADetourAroundABrokenLastHop() {
    startConnectedCluster();
    simulator
        .getNetwork()
        .blockLink(endpoints.get(20).getAddress(), endpoints.get(25).getAddress());

    endpoints.get(15).sendRequest(endpoints.get(25), 1);
    runMillis(2000);

    assertThat(endpoints.get(15).countRepliers(1)).isOne();
    assertThat(endpoints.get(20).silentNodeIds).containsExactly("node-25");
  }

  @Test
  void connectsTheSurvivorsOf45PercentWithoutMetadataOrManyDials() {
    startConnectedCluster();
    List<Endpoint> shuffled = new ArrayList<>(endpoints);
    Collections.shuffle(shuffled, new Random(1));
    shuffled.subList(0, 45).forEach(endpoint -> endpoint.process.pause());
    List<Endpoint> survivors = shuffled.subList(45, 100);

    for (int number = 1; number <= 24; number++) {
      sendFromAllToAll(survivors, number);
      runMillis(250);
    }

    assertThat(survivors).allMatch(endpoint -> endpoint.countRepliers(24) == 55);
    assertThat(countMostPeers(survivors)).isLessThanOrEqualTo(40);
  }

  @Test
  void usesNoNewRelayBeforeItHasItsConnections() {
    startConnectedCluster();
    runMillis(4000);
    simulator.getNetwork().setConnectCost(Duration.ZERO, Duration.ofMillis(900));
    for (int index : List.of(10, 12, 13)) {
      endpoints.get(index).process.kill();
      NodeInfo down = endpoints.get(index).node.withState(NodeState.DOWN);
      endpoints.forEach(endpoint -> endpoint.replaceNode(index, down));
    }
    Endpoint origin = endpoints.get(17);

    for (int number = 1; number <= 60; number++) {
      Route route = number % 2 == 0 ? Route.PRIMARY : Route.SECONDARY;
      origin.sendRequest(endpoints.get(25 + 10 * (number % 7)), number, 0, route);
      runMillis(120);
      assertThat(origin.countRepliers(number)).as("request %d", number).isOne();
      runMillis(130);
    }

    long byteCount = endpoints.get(14).process.getNetwork().getReceivedByteCount();
    origin.sendRequest(endpoints.get(25), 0, 5000, Route.PRIMARY);
    runMillis(30);
    assertThat(endpoints.get(14).process.getNetwork().getReceivedByteCount() - byteCount)
        .isGreaterThan(5000);
  }

  @Test
  void repeatsNothingOnceAllReceiptsAreLate() {
    startConnectedCluster();
    simulator.getNetwork().setLatency(Duration.ofMillis(200), Duration.ofMillis(250));
    for (int number = 1; number <= 60; number++) {
      sendFromAllToAll(endpoints.subList(10, 30), number);
      runMillis(250);
    }
    runMillis(5000);

    assertThat(endpoints.subList(10, 30))
        .allMatch(endpoint -> Collections.frequency(endpoint.requests, 60) == 20);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 20, 25})
  void dropsFramesOfASupersededProcess(int informedIndex) {
    startConnectedCluster();
    endpoints.get(informedIndex).replaceNode(15, describeNode(15, 100, /* startId= */ 999));

    endpoints.get(15).sendRequest(endpoints.get(25), 1);
    endpoints.get(16).sendRequest(endpoints.get(25), 2);
    runMillis(100);

    assertThat(endpoints.get(25).requests).containsExactly(2);
  }

  @Test
  void dropsFramesOfAnotherHistory() {
    startConnectedCluster();
    endpoints.get(15).historyId = 7;
    endpoints.get(15).listeners.forEach(Runnable::run);

    endpoints.get(15).sendRequest(endpoints.get(25), 1);
    endpoints.get(16).sendRequest(endpoints.get(25), 2);
    runMillis(20_000);

    assertThat(endpoints.get(25).requests).containsExactly(2);
  }

  @Test
  void answersACallWithoutAConnectionAndFailsItWhenTheTargetIsDown() {
    startConnectedCluster();
    Endpoint origin = endpoints.get(15);
    Endpoint target = endpoints.get(25);
    assertThat(simulator.await(origin.call(target), Duration.ofMillis(50)).number()).isEqualTo(25);
    assertThat(origin.isConnectedTo(target) || target.isConnectedTo(origin)).isFalse();

    target.process.kill();
    CompletableFuture<Reply> reply = origin.call(target);
    runMillis(100);
    assertThat(reply).isNotDone();
    origin.replaceNode(25, target.node.withState(NodeState.DOWN));
    runMillis(1);

    assertThat(reply).isCompletedExceptionally();
  }

  private void assertEachEndpointHasItsPart(int number) {
    for (Endpoint endpoint : endpoints) {
      assertThat(endpoint.parts)
          .isNotEmpty()
          .allMatch(
              part -> part.number() == number && part.targetIndex() == endpoint.node.startId() - 1);
    }
  }

  private void startClusterWithWaves() {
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

  private void startConnectedCluster() {
    startCluster(100, 0, Topology.AUTO);
    runMillis(4000);
  }

  /** The workers run on the last server's machine. */
  private void startCluster(int serverCount, int workerCount, Topology topology) {
    simulator.getNetwork().setPacketCost(Duration.ofNanos(1), Duration.ZERO);
    List<NodeInfo> nodes =
        IntStream.range(0, serverCount + workerCount)
            .mapToObj(index -> describeNode(index, serverCount, index + 1L))
            .toList();
    nodes.forEach(node -> endpoints.add(new Endpoint(node, nodes, topology)));
  }

  private void runMillis(long millis) {
    simulator.runFor(Duration.ofMillis(millis));
  }

  private static int countMostPeers(List<Endpoint> group) {
    return group.stream().mapToInt(Endpoint::countPeers).max().orElseThrow();
  }

  private static void sendFromAllToAll(List<Endpoint> group, int number) {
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

  private static NodeInfo describeNode(int index, int serverCount, long startId) {
    String id = "node-" + index;
    NodeRole role = index < serverCount ? NodeRole.SERVER : NodeRole.WORKER;
    String machine = "machine-" + Math.min(index, serverCount - 1);
    return new NodeInfo(id, machine, role, new Peer(id, 1), 1, startId, NodeState.UP, 0, "", "");
  }

  private record ReceivedReply(Peer sender, int number) {}

  private final class Endpoint {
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
