package dev.gtflow.server.admin;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Job;
import dev.gtflow.api.Key;
import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.Output;
import dev.gtflow.api.state.ValueState;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.admin.UpgradeOptions;
import dev.gtflow.runtime.spec.TaskSettings;
import dev.gtflow.simulator.Simulator;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Upgrades of a job that numbers the lines of each key. */
class UpgradeLimitTest {
  private static final Key<String> KEY = Key.ofString("key");
  private static final Output<SumJob.Sum> COUNTS = Output.of("counts", SumJob.Sum.class);

  private final AdminCluster cluster =
      new AdminCluster(1, TaskSettings.DEFAULT, UpgradeLimitTest::createJob);

  @Test
  void refusesToDecodeAFusedBacklogWithAnotherSchema() {
    deployJob(Map.of("count", 1));
    cluster.awaitResult(cluster.sendLines(Collections.nCopies(200, "a,b").toArray(String[]::new)));
    cluster.awaitResult(cluster.sendLines("a,invalid"));
    repartitionJob(3);
    UpgradeOptions options =
        new UpgradeOptions(Map.of("isReordered", "true"), Map.of(), false).withMixedVersions();

    assertThatThrownBy(
            () -> cluster.awaitResult(cluster.admin.upgradeJob(AdminCluster.JOB, options)))
        .hasMessageContaining("needs empty channels");
  }

  @Test
  void repartitionsAnyNumberOfTimes() {
    deployJob(Map.of());

    for (int index = 0; index < 33; index++) {
      cluster.awaitResult(cluster.sendLines("a,b"));
      repartitionJob(1 + index % 2);
    }

    cluster.awaitResult(cluster.sendLines("a,b"));
    assertThat(cluster.flushAndReadTotals()).isEqualTo(Map.of("a", 34L));
  }

  private static Job createJob(Simulator simulator) {
    record Line(String key, String text) {}
    record Reordered(String text, String key) {}
    var type = Guarantee.orderedBy(KEY).exactlyOnce();
    Codec<Line> reordered =
        Codecs.ofConverted(
            Codecs.ofRecord(Reordered.class),
            stored -> new Line(stored.key(), stored.text()),
            line -> new Reordered(line.text(), line.key()));
    return (pipeline, parameters) ->
        pipeline
            .readLines("lines", KEY, ',', 0)
            .map(
                "parse",
                parameters.getBoolean("isReordered", false)
                    ? reordered
                    : Codecs.ofRecord(Line.class),
                text -> {
                  String[] fields = text.toString().split(",", -1);
                  return new Line(fields[0], fields[1]);
                })
            .keyBy(KEY, Line::key)
            .process(
                "count",
                type,
                context -> {
                  ValueState<Long> count = context.getValueState("count", Codecs.LONG);
                  Emitter<SumJob.Sum> emitter = context.getEmitter(COUNTS);
                  return line -> {
                    if (line.text().equals("invalid")) {
                      throw new IllegalArgumentException("invalid line");
                    }
                    simulator.chargeTime(MILLISECONDS.toNanos(50));
                    long next = Objects.requireNonNullElse(count.get(), 0L) + 1;
                    count.set(next);
                    emitter.emit(new SumJob.Sum(line.key(), next));
                  };
                },
                COUNTS)
            .get(COUNTS)
            .writeTo("sums", type);
  }

  private void deployJob(Map<String, Integer> stageCounts) {
    cluster.awaitResult(
        cluster.admin.deployJob(
            AdminCluster.JOB,
            AdminCluster.JAR,
            new DeployOptions(Map.of(), Optional.of(3), stageCounts, true, Map.of())));
  }

  private void repartitionJob(int partitionCount) {
    cluster.awaitResult(
        cluster.admin.repartitionJob(AdminCluster.JOB, Optional.of(partitionCount), Map.of()));
  }
}
