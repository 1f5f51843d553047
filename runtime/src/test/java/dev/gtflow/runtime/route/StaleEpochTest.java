package dev.gtflow.runtime.route;

import static dev.gtflow.runtime.route.CopyJobCluster.createLines;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.client.AsyncProducer;
import dev.gtflow.client.AsyncReader;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.client.ReaderOptions;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.simulator.SimulatedNetwork;
import dev.gtflow.simulator.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A replaced owner wakes up, and answers the requests that it got before its replacement. */
class StaleEpochTest {
  private final CopyJobCluster cluster = new CopyJobCluster(1, 1);
  private final CopyJobCluster.Client client = cluster.startClient();
  private final SimulatedProcess oldOwner = cluster.getOwner(0);

  @Test
  void aProducerRejectsTheStatusOfASupersededEpoch() {
    AsyncProducer producer = client.createProducer("keyed", ProducerOptions.DEFAULT);
    cluster.await(producer.whenOpen());
    cluster.sendLines(producer, createLines(0, 10));
    oldOwner.pause();
    CopyJobCluster.appendLines(producer, createLines(10, 20));
    cluster.simulator.runFor(Duration.ofSeconds(3));
    cluster.moveTasks(oldOwner);
    cluster.await(producer.flush());

    assertRejectionAfterWakeUp();

    assertThat(producer.getAcknowledgedCount()).isEqualTo(20);
    cluster.verifyOutput(createLines(0, 20));
  }

  @Test
  void aReaderRejectsTheResponseOfASupersededEpoch() {
    AsyncReader reader = client.createReader("keyed-out", ReaderOptions.FOLLOW);
    var firstBatch = reader.readNext();
    cluster.simulator.runFor(Duration.ofMillis(500));
    cluster.moveTasks(oldOwner);

    assertRejectionAfterWakeUp();

    cluster.sendLines(cluster.openProducer(ProducerOptions.DEFAULT), createLines(0, 1));
    assertThat(cluster.await(firstBatch)).isPresent();
  }

  @Test
  void aRestartedProducerOpensAfterItsProbeReachedASupersededOwner() {
    ProducerOptions options = ProducerOptions.DEFAULT.withProducerId("gateway");
    SimulatedNetwork network = cluster.simulator.getNetwork();
    cluster.isolateNode(oldOwner);
    network.isolate(oldOwner.getAddress());
    cluster.moveTasks(oldOwner);
    cluster.sendLines(cluster.openProducer(options), createLines(0, 10));
    network.heal();
    network.partition(
        List.of(client.process().getAddress()), List.of(new Peer("b", 1), new Peer("c", 1)));

    AsyncProducer restarted = client.createProducer("keyed", options);
    cluster.simulator.runFor(Duration.ofSeconds(2));
    network.heal();

    cluster.await(restarted.whenOpen());
    cluster.sendLines(restarted, createLines(0, 20));
    cluster.verifyOutput(createLines(0, 20));
  }

  private void assertRejectionAfterWakeUp() {
    assertThat(client.connection().getStaleEpochRejectionCount()).isZero();
    oldOwner.resume();
    cluster.simulator.runFor(Duration.ofSeconds(30));
    assertThat(client.connection().getStaleEpochRejectionCount()).isPositive();
  }
}
