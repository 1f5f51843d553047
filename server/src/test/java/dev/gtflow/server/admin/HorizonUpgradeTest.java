package dev.gtflow.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.Completeness;
import dev.gtflow.api.Guarantee;
import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Key;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.format.RecordFormat;
import dev.gtflow.protocol.admin.ChangeJob;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.cluster.NodeProfile;
import dev.gtflow.runtime.spec.TaskSettings;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HorizonUpgradeTest {
  private record Purchase(String gateway, String customer, Instant time) {}

  private static final int CUSTOMER_COUNT = 30_000;

  private long decodingNanos;

  private final AdminCluster cluster =
      new AdminCluster(
          1,
          TaskSettings.DEFAULT,
          simulator -> (pipeline, parameters) -> defineJob(pipeline, parameters, simulator));

  @Test
  void aShorterHorizonAppliesToAStoppedJob() {
    cluster.awaitResult(
        cluster.admin.deployJob(
            AdminCluster.JOB,
            AdminCluster.JAR,
            new DeployOptions(Map.of(), Optional.of(1), Map.of(), true, Map.of())));
    sendPurchases("2027-01-01");
    cluster.awaitResult(cluster.admin.changeJob(AdminCluster.JOB, ChangeJob.Action.STOP));
    List.of("a", "b", "c").forEach(nodeId -> cluster.restartNode(nodeId, NodeProfile.DEFAULT));
    cluster.simulator.runFor(Duration.ofSeconds(20));

    decodingNanos = Duration.ofMillis(1).toNanos();
    cluster.awaitResult(cluster.upgradeJob(Map.of("hours", "1")));
    decodingNanos = 0;
    cluster.awaitResult(cluster.admin.changeJob(AdminCluster.JOB, ChangeJob.Action.RESUME));
    sendPurchases("2027-01-02");

    assertThat(cluster.readSink("purchases", Purchase.class).size()).isEqualTo(2 * CUSTOMER_COUNT);
  }

  private void sendPurchases(String date) {
    cluster.awaitResult(
        cluster.sendLines(
            IntStream.range(0, CUSTOMER_COUNT)
                .mapToObj(
                    index ->
                        "{\"gateway\":\"north\",\"customer\":\"c%d\",\"time\":\"%sT00:00:00Z\"}"
                            .formatted(index, date))
                .toArray(String[]::new)));
    cluster.awaitResult(
        cluster.sendLines(
            "{\"gateway\":\"north\",\"completeBefore\":\"%sT00:01:00Z\"}".formatted(date)));
    cluster.awaitResult(cluster.admin.flushJob(AdminCluster.JOB, AdminCluster.TIMEOUT));
  }

  private void defineJob(Pipeline pipeline, JobParameters parameters, Simulator simulator) {
    pipeline
        .readEvents(
            "lines",
            RecordFormat.ofJson(Purchase.class),
            "gateway",
            Completeness.of(Purchase::time, List.of("north")))
        .keyBy(
            new Key<>(
                "customer",
                Codecs.ofConverted(
                    Codecs.STRING,
                    (String key) -> {
                      // Makes the pass over the restored keys take longer than a drain's progress
                      // timeout.
                      simulator.chargeTime(decodingNanos);
                      return key;
                    },
                    key -> key)),
            Purchase::customer)
        .deduplicate(
            "unique",
            Codecs.STRING,
            Purchase::gateway,
            Duration.ofHours(parameters.getLong("hours", 168)))
        .writeTo("purchases", Guarantee.unordered().exactlyOnce());
  }
}
