package dev.gtflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.Guarantee;
import dev.gtflow.client.AsyncProducer;
import dev.gtflow.control.ControlSettings;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.admin.TaskSummary;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.simulator.SimulatedNetwork;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every link delivers its frames, but a round trip takes longer than a probe. */
class CongestionTest {
  private static final int LINE_COUNT = 100;
  private static final int LINE_BYTES = 20_000;

  private final Simulator simulator = new Simulator(1);
  private final SimulatedNetwork network = simulator.getNetwork();
  private final DeployedJob job =
      new DeployedJob(
          simulator,
          ClusterShape.createDefault(5, ControlSettings.DEFAULT_FAILURE_TIMEOUT),
          (pipeline, parameters) ->
              pipeline.readLines("lines").writeTo("output", Guarantee.unordered().exactlyOnce()),
          DeployOptions.DEFAULT);

  @Test
  void writesAreNeitherRepeatedNorMoved() {
    AsyncProducer producer = job.openProducer("lines");
    sendLines(producer);
    simulator.runFor(Duration.ofSeconds(10));
    long uncongestedBytes = sendLines(producer);
    List<Long> epochs = listEpochs();

    network.setLatency(Duration.ofMillis(600), Duration.ofMillis(601));
    network.setCongested(true);

    for (int round = 0; round < 5; round++) {
      assertThat(sendLines(producer)).isLessThan(3 * uncongestedBytes);
    }
    network.setLatency(Duration.ofMillis(1), Duration.ofMillis(2));
    assertThat(listEpochs()).isEqualTo(epochs);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1 << 20})
  void repeatsTheShardsThatAClosedConnectionHasLost(long backgroundQueueBytes) {
    AsyncProducer producer = job.openProducer("lines");
    sendLines(producer);
    network.setCongested(true);
    network.setBackgroundQueueBytes(backgroundQueueBytes);
    List<Peer> servers =
        job.getCluster().getServers().stream().map(SimulatedNode::getAddress).toList();
    for (Peer source : servers) {
      servers.forEach(target -> network.blockLink(source, target));
    }
    producer.append(List.of(Bytes.encodeUtf8("line")));
    CompletableFuture<?> flush = producer.flush();
    simulator.runFor(Duration.ofSeconds(8));
    assertThat(flush).isNotDone();

    for (SimulatedNode server : job.getCluster().getServers()) {
      server
          .getProcess()
          .getMainLoop()
          .execute(
              () ->
                  servers.forEach(
                      peer -> server.getProcess().getNetwork().closeConnection(peer, "timeout")));
    }
    network.heal();
    simulator.runFor(Duration.ofSeconds(5));

    assertThat(flush).isCompleted();
  }

  /** Returns the bytes on the network until the lines are acknowledged. */
  private long sendLines(AsyncProducer producer) {
    long startBytes = network.getByteCount();
    Random random = new Random(1);
    producer.append(
        IntStream.range(0, LINE_COUNT)
            .mapToObj(
                index ->
                    Bytes.encodeUtf8(
                        new String(random.ints(LINE_BYTES, '0', 'z').toArray(), 0, LINE_BYTES)))
            .toList());
    simulator.await(producer.flush(), DeployedJob.TIMEOUT);
    return network.getByteCount() - startBytes;
  }

  private List<Long> listEpochs() {
    return job.getSummary().tasks().stream().map(TaskSummary::epoch).toList();
  }
}
