package dev.gtflow.runtime.route;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.codec.Partitioner;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.client.ReaderOptions;
import dev.gtflow.client.producer.AsyncProducer;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.simulator.SimulatedProcess;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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

    cluster.simulator.runFor(Duration.ofSeconds(5));
    assertThat(cluster.reportedOwners).isEmpty();
    cluster.simulator.runFor(Duration.ofSeconds(10));
    assertThat(cluster.reportedOwners).containsOnly(owner);

    cluster.moveTasks(cluster.getOwner(0));
    cluster.simulator.runFor(Duration.ofSeconds(1));
    cluster.reportedOwners.clear();
    cluster.simulator.runFor(Duration.ofSeconds(10));
    assertThat(cluster.reportedOwners).isEmpty();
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
