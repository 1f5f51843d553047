package dev.gtflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.NodeState;
import dev.gtflow.protocol.net.Route;
import dev.gtflow.protocol.overlay.Topology;
import dev.gtflow.protocol.wire.Bytes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The overlay alone. With 100 servers, nodes 0, 10, 20 and so on are the cells' first relays. */
class OverlayTest extends OverlayFixture {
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

  /** Two relays share a cell's shards. */
  @ParameterizedTest
  @ValueSource(ints = {20, 21})
  void givesNoReceiptForAFrameThatWaitsForAWave(int relayIndex) {
    startClusterWithWaves();
    Endpoint target = endpoints.get(25);
    endpoints.get(15).sendMulticast(1, 0);
    runMillis(10);
    // This makes the relay write to the origin's relay at once.
    endpoints.get(relayIndex).sendMulticast(2, 0);
    runMillis(10);
    assertThat(target.parts).isEmpty();

    endpoints.get(relayIndex).process.kill();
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
}
