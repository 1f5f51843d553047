package dev.gtflow.simulation;

import static dev.gtflow.simulation.DeployedJob.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Key;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import dev.gtflow.client.AsyncProducer;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.client.producer.ProducerIds;
import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.protocol.admin.ChangeJob;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two instances of a producer id that have opened while their partition is suspended. */
class LateGrantTest {
  private static final Key<Text> KEY = Key.ofText("key");

  private boolean isCodeFixed;
  private final Simulator simulator = new Simulator(1);
  private final DeployedJob job =
      new DeployedJob(
          simulator,
          (pipeline, parameters) ->
              pipeline
                  .readLines("in", KEY, ',', 0)
                  .map("parse", Codecs.STRING, this::parseLine)
                  .writeTo("out", Guarantee.orderedBy(KEY).exactlyOnce()),
          new DeployOptions(Map.of(), Optional.of(1), Map.of(), true, Map.of()));
  private final AsyncProducer older = job.openProducer("in");
  private final SimulatedProcess newerProcess = job.getCluster().startClient(Permission.ADMIN);
  private AsyncProducer newer;

  @BeforeEach
  void suspendPartition() {
    appendLines(older, "a,1", "a,2");
    simulator.runFor(Duration.ofSeconds(2));
    newer =
        new AsyncProducer(
            job.getCluster().connect(newerProcess),
            "job",
            "in",
            ProducerOptions.DEFAULT.withProducerId("producer"));
    simulator.await(newer.whenOpen(), TIMEOUT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void differentRecordsOfTheOlderInstanceAreAMismatch(boolean isRepartitioned) {
    appendLines(newer, "b,1", "b,2", "b,3");

    storeOlderRecords(isRepartitioned);

    assertThatThrownBy(() -> simulator.await(newer.flush(), TIMEOUT))
        .hasMessageContaining("differs from");
    assertThat(job.readSink("out", Codecs.STRING)).containsExactly("a,1", "a,2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void furtherRecordsOfTheOlderInstanceAreAnOverlap(boolean isRepartitioned) {
    appendLines(newer, "a,1");
    CompletableFuture<Void> earlyFlush = newer.flush();

    storeOlderRecords(isRepartitioned);

    assertThatThrownBy(() -> simulator.await(earlyFlush, TIMEOUT))
        .hasMessageContaining("lacks at least 1");
    assertThat(newer.getAcknowledgedCount()).isZero();
    appendLines(newer, "a,2", "a,3");
    simulator.await(newer.flush(), TIMEOUT);
    assertThat(job.readSink("out", Codecs.STRING)).containsExactly("a,1", "a,2", "a,3");
  }

  @Test
  void retirementContinuesInTheNextGeneration() {
    RouteWatcher routes =
        simulator.await(
            job.getCluster()
                .connect(job.getCluster().startClient(Permission.ADMIN))
                .watchRoutes("job")
                .whenResolved(),
            TIMEOUT);
    routes.addListener(() -> {});
    ProducerIds ids = new ProducerIds(routes, routes.getSource("in"));
    storeOlderRecords(/* isRepartitioned= */ true);

    simulator.await(ids.retireProducers(List.of("producer")), TIMEOUT);

    assertThatThrownBy(() -> job.openProducer("in")).hasMessageContaining("is retired");
  }

  private void storeOlderRecords(boolean isRepartitioned) {
    newerProcess.pause();
    isCodeFixed = true;
    simulator.await(job.startChange(ChangeJob.Action.RESUME), TIMEOUT);
    simulator.await(older.flush(), TIMEOUT);
    if (isRepartitioned) {
      simulator.await(job.startRepartition(Optional.of(2), Map.of()), TIMEOUT);
    }
    newerProcess.resume();
    simulator.runFor(Duration.ofSeconds(10));
  }

  private String parseLine(Text line) {
    if (!isCodeFixed) {
      throw new IllegalArgumentException("invalid line");
    }
    return line.toString();
  }

  private static void appendLines(AsyncProducer producer, String... lines) {
    producer.append(Stream.of(lines).map(Bytes::encodeUtf8).toList());
  }
}
