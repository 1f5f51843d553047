package dev.gtflow.simulation;

import static dev.gtflow.simulation.DeployedJob.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.Guarantee;
import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Jobs;
import dev.gtflow.api.Key;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.client.AsyncProducer;
import dev.gtflow.control.ControlSettings;
import dev.gtflow.protocol.admin.ChangeJob;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.admin.UpgradeOptions;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An unfused job that changes its keys to lower case. */
class ChangedKeyJobTest {
  private static final Key<String> KEY = Key.ofString("key");

  private final Simulator simulator = new Simulator(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulator,
          ClusterShape.createDefault(3, ControlSettings.DEFAULT_FAILURE_TIMEOUT),
          (jar, parameters) -> Jobs.build(ChangedKeyJobTest::defineJob, parameters));
  private DeployedJob job;

  @BeforeEach
  void deployJob() {
    job =
        new DeployedJob(
            simulator,
            cluster,
            new DeployOptions(Map.of(), Optional.of(3), Map.of(), false, Map.of()));
  }

  @Test
  void onlyASecondSpellingOfAKeySuspendsTheJob() {
    AsyncProducer producer = job.openProducer("in");
    sendLines(producer, "T%d,2");
    assertThat(job.readSink("out", Codecs.STRING)).hasSize(20);

    sendLines(producer, "t%d,1");

    assertThat(job.getSummary().toString()).contains("its earlier records came from another");
  }

  @Test
  void equalPartitionCountsDoNotFuseAChangedKey() {
    simulator.await(job.startChange(ChangeJob.Action.DELETE), TIMEOUT);
    job =
        new DeployedJob(
            simulator,
            cluster,
            new DeployOptions(Map.of(), Optional.of(2), Map.of("arrival", 3), true, Map.of()));
    AsyncProducer producer = job.openProducer("in");

    simulator.await(job.startRepartition(Optional.empty(), Map.of("arrival", 2)), TIMEOUT);
    sendLines(producer, "T%d,1");
    assertThat(job.getSummary().toString()).doesNotContain("does not belong");
    simulator.await(job.startUpgrade(Map.of("stage", "unique")), TIMEOUT);
    sendLines(producer, "T%d,2");

    assertThat(job.readSink("out", Codecs.STRING)).hasSize(40);
  }

  @ParameterizedTest
  @ValueSource(strings = {"true", "false"})
  void aRenamedStageWithAChangedKeyStaysUnfused(String deduplicates) {
    simulator.await(job.startChange(ChangeJob.Action.DELETE), TIMEOUT);
    job =
        new DeployedJob(
            simulator,
            cluster,
            new DeployOptions(
                Map.of("deduplicates", deduplicates),
                Optional.of(2),
                Map.of("arrival", 3),
                true,
                Map.of()));
    AsyncProducer producer = job.openProducer("in");

    simulator.await(job.startRepartition(Optional.empty(), Map.of("arrival", 2)), TIMEOUT);
    sendLines(producer, "T%d,1");
    assertThat(job.getSummary().toString()).doesNotContain("does not belong");
    simulator.await(
        job.startUpgrade(
            new UpgradeOptions(Map.of("arrival", "renamed"), Map.of(), false)
                .withRules(Map.of("arrival", "renamed"), Map.of())),
        TIMEOUT);
    sendLines(producer, "T%d,2");

    assertThat(job.getSummary().toString()).doesNotContain("does not belong");
    assertThat(job.readSink("out", Codecs.STRING)).hasSize(40);
  }

  private void sendLines(AsyncProducer producer, String format) {
    producer.append(
        IntStream.range(0, 20).mapToObj(format::formatted).map(Bytes::encodeUtf8).toList());
    simulator.runFor(Duration.ofSeconds(10));
  }

  private static void defineJob(Pipeline pipeline, JobParameters parameters) {
    var arrived =
        pipeline
            .readLines("in", KEY, ',', 0)
            .map("lower-case", Codecs.STRING, line -> line.toString().toLowerCase(Locale.ROOT))
            .keyBy(KEY, line -> line.split(",", -1)[0])
            .commitArrivalOrder(parameters.getString("arrival", "arrival"));
    (parameters.getBoolean("deduplicates", true)
            ? arrived.deduplicate(
                parameters.getString("stage", "unique"),
                line -> Long.parseLong(line.split(",", -1)[1]))
            : arrived)
        .writeTo("out", Guarantee.orderedBy(KEY).exactlyOnce());
  }
}
