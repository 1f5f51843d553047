package dev.gtflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.Guarantee;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.client.AsyncProducer;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.client.route.ClusterConnection;
import dev.gtflow.control.ControlSettings;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.source.SourceSettings;
import dev.gtflow.simulator.Simulator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A source's limits, which are 2 open and 100 archived ids here. */
class ProducerLimitTest {
  private final Simulator simulator = new Simulator(1);
  private final DeployedJob job =
      new DeployedJob(
          simulator,
          createShape(),
          (pipeline, parameters) ->
              pipeline.readLines("in").writeTo("out", Guarantee.unordered().exactlyOnce()),
          new DeployOptions(Map.of(), Optional.of(1), Map.of(), true, Map.of()));
  private final ClusterConnection connection =
      job.getCluster().connect(job.getCluster().startClient(Permission.PRODUCE));

  @Test
  void repartitioningKeepsThePositionsOfAFullArchive() {
    for (int index = 0; index < 101; index++) {
      sendId("id-" + index);
    }
    simulator.await(job.startRepartition(Optional.of(3), Map.of()), DeployedJob.TIMEOUT);
    simulator.await(job.startRepartition(Optional.of(2), Map.of()), DeployedJob.TIMEOUT);
    sendId("id-0");
    sendId("id-100");

    assertThat(job.readSink("out", Codecs.STRING)).hasSize(101).doesNotHaveDuplicates();
    assertThatThrownBy(() -> sendId("new")).hasMessageContaining("100 archived");
  }

  private void sendId(String producerId) {
    AsyncProducer producer =
        new AsyncProducer(
            connection, "job", "in", ProducerOptions.DEFAULT.withProducerId(producerId));
    simulator.await(producer.whenOpen(), DeployedJob.TIMEOUT);
    producer.append(List.of(Bytes.encodeUtf8(producerId)));
    simulator.await(producer.flush(), DeployedJob.TIMEOUT);
    producer.close();
    simulator.await(producer.whenClosed(), DeployedJob.TIMEOUT);
  }

  private static ClusterShape createShape() {
    ClusterShape shape = ClusterShape.createDefault(3, ControlSettings.DEFAULT_FAILURE_TIMEOUT);
    return new ClusterShape(
        3,
        0,
        1,
        true,
        shape.failureTimeout(),
        shape.storage(),
        shape.tasks(),
        new SourceSettings(shape.source().queueBytes(), 2),
        shape.sink());
  }
}
