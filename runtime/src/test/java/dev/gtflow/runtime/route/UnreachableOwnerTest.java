package dev.gtflow.runtime.route;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.client.ProducerOptions;
import dev.gtflow.client.ReaderOptions;
import dev.gtflow.client.producer.AsyncProducer;
import dev.gtflow.protocol.net.Peer;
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

  private Peer disconnectOwner(int partition) {
    Peer owner = cluster.getOwner(partition).getAddress();
    cluster
        .simulator
        .getNetwork()
        .partition(List.of(client.process().getAddress()), List.of(owner));
    return owner;
  }
}
