package dev.gtflow.simulation;

import static dev.gtflow.api.Guarantee.unordered;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Jobs;
import dev.gtflow.api.Key;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import dev.gtflow.client.AsyncProducer;
import dev.gtflow.client.AsyncReader;
import dev.gtflow.control.ControlSettings;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.admin.Latencies;
import dev.gtflow.protocol.admin.TaskSummary;
import dev.gtflow.protocol.admin.UpgradeOptions;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A job of two tasks in a row, with syncs of up to 2 ms and messages of up to 0.7 ms. */
class LatencyTargetTest {
  private static final long TARGET_MILLIS = 30;
  private static final Duration TARGET = Duration.ofMillis(TARGET_MILLIS);

  private final Simulator simulator = new Simulator(1);
  private int clusterCount;

  @Test
  void aJobMeetsItsTargetAlsoAfterARepartitioningAndNewCode() {
    DeployedJob job = deployJob(TARGET_MILLIS);
    Probe probe = new Probe(job);
    assertThat(probe.measureMaxLatency()).isLessThan(TARGET);

    simulator.await(job.startRepartition(Optional.of(4), Map.of("check", 3)), DeployedJob.TIMEOUT);
    simulator.await(job.startUpgrade(Map.of("version", "2")), DeployedJob.TIMEOUT);

    assertThat(probe.measureMaxLatency()).isLessThan(TARGET);
  }

  @Test
  void runningTasksAndProducersFollowAChangedTarget() {
    DeployedJob job = deployJob(Latencies.NONE);
    Probe probe = new Probe(job);
    List<Long> epochs = listEpochs(job);
    assertThat(probe.measureMaxLatency()).isGreaterThan(TARGET.multipliedBy(5));

    upgradeJob(job, UpgradeOptions.DEFAULT.withLatencyMillis(TARGET_MILLIS));
    assertThat(job.getSummary().latencyTargetMillis()).isEqualTo(TARGET_MILLIS);
    assertThat(probe.measureMaxLatency()).isLessThan(TARGET);

    upgradeJob(job, new UpgradeOptions(Map.of(), Map.of(), /* isReset= */ true));
    assertThat(probe.measureMaxLatency()).isGreaterThan(TARGET.multipliedBy(5));
    assertThat(listEpochs(job)).isEqualTo(epochs);
  }

  @Test
  void continuousInputCausesOneCheckpointInEachWindow() {
    DeployedJob job = deployJob(200);
    assertThat(job.getPlan().computeDepth()).isEqualTo(2);
    AsyncProducer producer = job.openProducer("in");
    simulator.runFor(Duration.ofSeconds(1));
    double initialCount = countCheckpoints(job);

    for (int index = 0; index < 2000; index++) {
      producer.append(List.of(Bytes.encodeUtf8("key" + index)));
      simulator.runFor(Duration.ofMillis(1));
    }

    // Each of 5 tasks has 67 windows of 30 ms, and 8 regular ticks.
    assertThat(countCheckpoints(job) - initialCount).isBetween(5 * 40.0, 5 * 80.0);
  }

  @Test
  void aNegativeTargetIsRefused() {
    assertThatThrownBy(() -> deployJob(-1)).hasMessageContaining("got -1 ms");
    DeployedJob job = deployJob(Latencies.NONE);
    assertThatThrownBy(() -> upgradeJob(job, UpgradeOptions.DEFAULT.withLatencyMillis(-1)))
        .hasMessageContaining("got -1 ms");
  }

  private DeployedJob deployJob(long latencyMillis) {
    return new DeployedJob(
        simulator,
        new SimulatedCluster(
            simulator,
            ClusterShape.createDefault(3, ControlSettings.DEFAULT_FAILURE_TIMEOUT),
            (jar, parameters) -> Jobs.build(LatencyTargetTest::defineJob, parameters),
            "cluster" + clusterCount++),
        new DeployOptions(
            Map.of(), Optional.of(3), Map.of("check", 2), true, Map.of(), latencyMillis, false));
  }

  private void upgradeJob(DeployedJob job, UpgradeOptions options) {
    simulator.await(job.startUpgrade(options), DeployedJob.TIMEOUT);
  }

  private static List<Long> listEpochs(DeployedJob job) {
    return job.getSummary().tasks().stream().map(TaskSummary::epoch).toList();
  }

  private static double countCheckpoints(DeployedJob job) {
    return job.getCluster().getNodes().stream()
        .flatMap(node -> node.getNode().getMetrics().collectSamples().stream())
        .filter(sample -> sample.name().equals("gtflow_checkpoints_total"))
        .mapToDouble(Metrics.Sample::value)
        .sum();
  }

  private static void defineJob(Pipeline pipeline, JobParameters parameters) {
    String prefix = parameters.getString("version", "1");
    pipeline
        .readLines("in")
        .map("decode", Codecs.STRING, Text::toString)
        .keyBy(Key.ofString("line"), line -> line)
        .filter("check", line -> !line.equals(prefix))
        .writeTo("out", unordered().exactlyOnce());
  }

  /** Sends single records after the whole linger, at many phases of the ticks. */
  private final class Probe {
    private final AsyncProducer producer;
    private final AsyncReader reader;
    private int recordCount;

    Probe(DeployedJob job) {
      producer = job.openProducer("in");
      reader = job.followSink("out");
    }

    Duration measureMaxLatency() {
      simulator.runFor(Duration.ofSeconds(2));
      // The first records open logs and connections.
      for (int index = 0; index < 20; index++) {
        measureLatencyNanos();
      }
      long maxNanos = 0;
      for (int index = 0; index < 50; index++) {
        simulator.runFor(Duration.ofNanos(index * MILLISECONDS.toNanos(1) / 3));
        maxNanos = Math.max(maxNanos, measureLatencyNanos());
      }
      return Duration.ofNanos(maxNanos);
    }

    private long measureLatencyNanos() {
      long startNanos = simulator.nowNanos();
      simulator.runFor(Duration.ofNanos(producer.computeLingerNanos()));
      producer.append(List.of(Bytes.encodeUtf8("key" + recordCount++)));
      assertThat(simulator.await(reader.readNext(), DeployedJob.TIMEOUT)).isPresent();
      return simulator.nowNanos() - startNanos;
    }
  }
}
