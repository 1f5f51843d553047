package dev.gtflow.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.Guarantee;
import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Key;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.runtime.spec.TaskSettings;
import dev.gtflow.server.admin.SumJob.Sum;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Merged partitions have more keys than the state limit of 1 MiB holds origins. */
class KeyOriginLimitTest {
  private static final int KEY_COUNT = 30_000;

  private final AdminCluster cluster =
      new AdminCluster(
          1, TaskSettings.DEFAULT.limitToHeap(5 << 19), simulator -> KeyOriginLimitTest::defineJob);

  @Test
  void originsSpillAndTheirTasksCanBeRepartitioned() {
    cluster.awaitResult(
        cluster.admin.deployJob(
            AdminCluster.JOB,
            AdminCluster.JAR,
            new DeployOptions(
                Map.of(), Optional.of(3), Map.of("lines", 6, "parse", 2), true, Map.of())));

    cluster.awaitResult(
        cluster.sendLines(
            IntStream.range(0, KEY_COUNT).mapToObj(index -> "k" + index).toArray(String[]::new)));
    assertThat(cluster.flushAndReadTotals()).hasSize(KEY_COUNT);

    cluster.awaitResult(
        cluster.admin.repartitionJob(AdminCluster.JOB, Optional.empty(), Map.of("parse", 4)));
    cluster.awaitResult(cluster.sendLines("k0", "last"));
    assertThat(cluster.flushAndReadTotals()).hasSize(KEY_COUNT + 1);
  }

  private static void defineJob(Pipeline pipeline, JobParameters parameters) {
    Key<String> key = Key.ofString("key");
    pipeline
        .readLines("lines", key, ',', 0)
        .map("parse", Codecs.ofRecord(Sum.class), line -> new Sum(line.toString(), 1))
        .keyBy(key, Sum::key)
        .commitArrivalOrder("arrival")
        .deduplicate("unique", sum -> 1)
        .writeTo("sums", Guarantee.orderedBy(key).exactlyOnce());
  }
}
