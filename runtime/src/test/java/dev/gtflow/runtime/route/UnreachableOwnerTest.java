package dev.gtflow.runtime.route;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.codec.Partitioner;
import dev.gtflow.client.AsyncProducer;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.client.ReaderOptions;
import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.route.RouteRequest;
import dev.gtflow.protocol.route.RouteVersion;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.simulator.SimulatedProcess;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UnreachableOwnerTest {
  private final CopyJobCluster cluster = new CopyJobCluster(1, 3);
  private final CopyJobCluster.Client client = cluster.startClient();

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void clientReportsOwnerUntilItsTasksMove(boolean isProducer) {
    AsyncProducer producer = client.createProducer("keyed", ProducerOptions.DEFAULT);
    cluster.await(producer.whenOpen());
    Peer owner = disconnectOwner(0);
    if (isProducer) {
      CopyJobCluster.appendLines(producer, CopyJobCluster.createLines(0, 100));
    } else {
      client.createReader("keyed-out", ReaderOptions.FOLLOW);
    }

    cluster.simulator.runFor(Duration.ofMillis(2900));
    assertThat(cluster.reportedOwners).isEmpty();
    cluster.simulator.runFor(Duration.ofSeconds(10));
    assertThat(cluster.reportedOwners).containsOnly(owner);

    cluster.moveTasks(cluster.getOwner(0));
    cluster.simulator.runFor(Duration.ofSeconds(1));
    cluster.reportedOwners.clear();
    cluster.simulator.runFor(Duration.ofSeconds(10));
    assertThat(cluster.reportedOwners).isEmpty();
  }

  /** With 8,000 clients waiting at each node, the probes are 4 s apart instead of 1 s. */
  @ParameterizedTest
  @CsvSource({"0, 2", "8000, 8"})
  void reportDelayGrowsWithClientCount(int clientCount, int expectedSeconds) {
    List<Peer> servers =
        IntStream.range(0, 3)
            .mapToObj(partition -> cluster.getOwner(partition).getAddress())
            .toList();
    RouteRequest poll =
        new RouteRequest(
            "job", new RouteVersion(1, CopyJobCluster.JOB_ID, Long.MAX_VALUE, 0, 0), 60_000);
    Messenger otherClients = cluster.startClient().connection().getMessenger();
    for (int index = 0; index < 3 * clientCount; index++) {
      otherClients.call(
          servers.get(index % 3),
          poll,
          RouteRequest.Response.class,
          CopyJobCluster.TIMEOUT.toNanos());
    }
    cluster.simulator.runFor(Duration.ofSeconds(1));
    RouteWatcher routes = new RouteWatcher(client.connection(), "job", false);
    routes.addListener(() -> {});
    cluster.simulator.runFor(Duration.ofSeconds(3));

    Peer owner = disconnectOwner(0);
    routes.suspectOwner(owner);

    cluster.simulator.runFor(Duration.ofSeconds(expectedSeconds).minusMillis(100));
    assertThat(cluster.reportedOwners).isEmpty();
    cluster.simulator.runFor(Duration.ofMillis(200));
    assertThat(cluster.reportedOwners).containsExactly(owner);
  }

  /** A path that loses large packets carries a few small ones after each reconnection. */
  @Test
  void isolatedInputDoesNotEndASuspicion() {
    RouteWatcher routes = new RouteWatcher(client.connection(), "job", false);
    routes.addListener(() -> {});
    cluster.simulator.runFor(Duration.ofSeconds(3));
    Peer owner = disconnectOwner(0);
    routes.suspectOwner(owner);
    cluster.simulator.runFor(Duration.ofMillis(1500));

    cluster.simulator.getNetwork().heal();
    cluster.await(
        client
            .connection()
            .getMessenger()
            .call(
                owner,
                new RouteRequest("job", RouteVersion.NONE, 0),
                RouteRequest.Response.class,
                CopyJobCluster.TIMEOUT.toNanos()));
    disconnectOwner(0);
    cluster.simulator.runFor(Duration.ofSeconds(2));

    assertThat(cluster.reportedOwners).containsExactly(owner, owner);
  }

  @Test
  void clientThatReachesFewNodesReportsNone() {
    disconnectOwner(0);
    disconnectOwner(1);

    client.createProducer("keyed", ProducerOptions.DEFAULT);
    cluster.simulator.runFor(Duration.ofSeconds(30));

    assertThat(cluster.reportedOwners).isEmpty();
  }

  /** For one value of {@code partition}, the lost nodes are the two that the client polls. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void readerFindsSuccessorsOfTwoSilentNodesBeforeItsPollsTimeOut(int partition) {
    var reader = client.createReader("keyed-out", ReaderOptions.FOLLOW);
    cluster.sendLines(cluster.openProducer(ProducerOptions.DEFAULT), List.of("first,0"));
    cluster.await(reader.readNext());
    var batch = reader.readNext();
    cluster.simulator.runFor(Duration.ofMillis(200));
    SimulatedProcess first = cluster.getOwner(partition);
    SimulatedProcess second = cluster.getOwner((partition + 1) % 3);
    first.pause();
    second.pause();
    cluster.moveTasks(first);
    cluster.moveTasks(second);
    List<String> lines =
        CopyJobCluster.createLines(0, 20).stream()
            .filter(
                line ->
                    Partitioner.computePartition(
                            line.getBytes(StandardCharsets.UTF_8), 0, line.indexOf(','), 3)
                        == partition)
            .toList();
    CopyJobCluster.appendLines(cluster.openProducer(ProducerOptions.DEFAULT), lines);

    cluster.simulator.runFor(Duration.ofMillis(2500));

    assertThat(batch).isCompleted();
  }

  private Peer disconnectOwner(int partition) {
    Peer owner = cluster.getOwner(partition).getAddress();
    cluster
        .simulator
        .getNetwork()
        .partition(List.of(client.process().getAddress()), List.of(owner));
    return owner;
  }
}
