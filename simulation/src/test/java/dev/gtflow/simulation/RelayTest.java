package dev.gtflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Key;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import dev.gtflow.client.AsyncProducer;
import dev.gtflow.control.ControlSettings;
import dev.gtflow.protocol.admin.ChangeJob;
import dev.gtflow.protocol.admin.ClusterStatus;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireWriter;
import dev.gtflow.server.relay.NumberedRecords;
import dev.gtflow.server.relay.RelayClient;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** HTTP producers and others beside a suspended partition. */
class RelayTest {
  private static final Key<Text> KEY = Key.ofText("key");
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final Simulator simulator = new Simulator(1);
  private final AtomicBoolean isCodeFixed = new AtomicBoolean();
  private final DeployedJob job =
      new DeployedJob(
          simulator,
          ClusterShape.createDefault(3, ControlSettings.DEFAULT_FAILURE_TIMEOUT),
          (pipeline, parameters) ->
              pipeline
                  .readLines("in", KEY, ',', 0)
                  .map("parse", Codecs.STRING, this::parseLine)
                  .writeTo("out", Guarantee.orderedBy(KEY).exactlyOnce()),
          new DeployOptions(Map.of(), Optional.of(8), Map.of(), true, Map.of()));

  @Test
  void suspendedPartitionDelaysOnlyItsOwnRecords() {
    List<CompletableFuture<Long>> stalled =
        IntStream.range(0, 3).mapToObj(relay -> postLine("stalled" + relay, 0, "bad,1")).toList();
    simulator.runFor(TIMEOUT);

    // More than a relay can hold.
    for (int sequence = 0; sequence < 40; sequence++) {
      assertThat(
              simulator.await(
                  postLine("other", sequence, "healthy,1" + " ".repeat(900_000)), TIMEOUT))
          .isEqualTo(sequence + 1);
    }
    AsyncProducer producer = job.openProducer("in");
    producer.append(List.of(Bytes.encodeUtf8("healthy,2")));
    simulator.await(producer.flush(), TIMEOUT);
    producer.append(List.of(Bytes.encodeUtf8("bad,2")));
    assertThat(stalled).noneMatch(CompletableFuture::isDone);
    simulator.runFor(TIMEOUT);
    ClusterStatus status =
        simulator.await(job.getCluster().getNodes().get(0).getNode().getClusterStatus(), TIMEOUT);
    assertThat(status.findJob("job").orElseThrow().laggingProducers())
        .anyMatch(
            lag -> lag.producer().equals("producer") && lag.cause().equals("its task is stalled"));

    isCodeFixed.set(true);
    simulator.await(job.startChange(ChangeJob.Action.RESUME), DeployedJob.TIMEOUT);
    simulator.await(producer.flush(), TIMEOUT);
    stalled.forEach(response -> assertThat(simulator.await(response, TIMEOUT)).isOne());
    assertThat(
            job.readSink("out", Codecs.STRING).stream()
                .collect(Collectors.groupingBy(line -> line, Collectors.counting())))
        .isEqualTo(Map.of("bad,1", 3L, "bad,2", 1L, "healthy,1", 40L, "healthy,2", 1L));
  }

  private String parseLine(Text line) {
    if (line.toString().startsWith("bad") && !isCodeFixed.get()) {
      throw new IllegalArgumentException("invalid line");
    }
    return line.toString().strip();
  }

  private CompletableFuture<Long> postLine(String producerId, long sequence, String line) {
    WireWriter body = new WireWriter();
    body.writeString(line);
    return job.getCluster()
        .getNodes()
        .get(0)
        .getNode()
        .getConnection()
        .watchRoutes("job")
        .whenResolved()
        .thenCompose(
            routes ->
                RelayClient.submitRecords(
                    routes,
                    routes.getSource("in"),
                    producerId,
                    new NumberedRecords(sequence, 1, body.toBytes()),
                    /* isReplay= */ false));
  }
}
