package dev.gtflow.simulation;

import static dev.gtflow.api.Guarantee.unordered;
import static dev.gtflow.simulation.DeployedJob.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.Job;
import dev.gtflow.api.Key;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import dev.gtflow.client.AsyncProducer;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.simulator.Simulator;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Upgrades and repartitionings of unusual graphs. */
class PlanChangeTest {
  private static final Key<Text> KEY = Key.ofText("key");

  private final Simulator simulator = new Simulator(1);

  @Test
  void refusesASchemaThatIsTooDeepForTheMetadata() {
    DeployedJob job =
        deployJob(
            (pipeline, parameters) -> {
              addCopy(pipeline, 29);
              if (parameters.getBoolean("hasDeeperSchema", false)) {
                addCopy(pipeline, 30);
              }
            },
            Map.of("out-29", 1));
    // A repartitioning nests the plan deepest.
    simulator.await(job.startRepartition(Optional.empty(), Map.of("out-29", 3)), TIMEOUT);

    assertUpgradeRefused(job, "hasDeeperSchema", "30 levels, but the limit is 29");
  }

  @Test
  void movesToNewTasksToRemoveOneOfTwoParallelChannels() {
    DeployedJob job =
        deployJob(
            (pipeline, parameters) -> {
              var lines = pipeline.readLines("in");
              (parameters.getBoolean("hasOneChannel", false) ? lines : lines.merge(lines))
                  .keyBy(KEY, line -> line)
                  .commitArrivalOrder("commit")
                  .writeTo("out", unordered().exactlyOnce());
            },
            Map.of());

    int oldGroupId = job.getPlan().getChainOf("commit").groupId();
    simulator.await(job.startUpgrade(Map.of("hasOneChannel", "true")), TIMEOUT);
    job.flushChannels();
    assertThat(job.getPlan().getChainOf("commit").groupId()).isGreaterThan(oldGroupId);
  }

  @Test
  void keepsTheStateOfFusedStagesThatARepartitioningSeparates() {
    DeployedJob job =
        deployJob(
            (pipeline, parameters) -> {
              var lines = pipeline.readLines("in", KEY, ',', 0);
              var direct = lines.keyBy(KEY, line -> line).deduplicate("direct", Text::getLength);
              lines
                  .keyBy(Key.ofText("other"), line -> line)
                  .commitArrivalOrder("shuffle")
                  .keyBy(KEY, line -> line)
                  .commitArrivalOrder("commit")
                  .reorder("indirect", Text::getLength, 1, 10)
                  .merge(direct)
                  .writeTo("out", unordered().exactlyOnce());
            },
            Map.of("in", 1));

    AsyncProducer producer = job.openProducer("in");
    sendLines(producer, "a", "b");
    assertThat(job.getPlan().getChainOf("direct").getStageNames()).contains("indirect");

    simulator.await(job.startRepartition(Optional.of(3), Map.of()), TIMEOUT);
    sendLines(producer, "a", "b", "c");
    job.flushChannels();

    assertThat(job.getPlan().getChainOf("direct").getStageNames()).doesNotContain("indirect");
    assertThat(job.readSink("out", Codecs.STRING))
        .containsExactlyInAnyOrder("a", "a", "b", "b", "c", "c");
  }

  private static void addCopy(Pipeline pipeline, int schemaDepth) {
    Codec<?> codec = Codecs.LONG;
    for (int depth = 1; depth < schemaDepth; depth++) {
      codec = Codecs.ofList(codec);
    }
    pipeline
        .readRecords("in-" + schemaDepth, codec)
        .writeTo("out-" + schemaDepth, unordered().exactlyOnce());
  }

  private DeployedJob deployJob(Job job, Map<String, Integer> stageCounts) {
    return new DeployedJob(
        simulator, job, new DeployOptions(Map.of(), Optional.of(2), stageCounts, true, Map.of()));
  }

  private void sendLines(AsyncProducer producer, String... lines) {
    assertThat(simulator.runUntil(producer::hasCapacity, TIMEOUT)).isTrue();
    producer.append(Stream.of(lines).map(Bytes::encodeUtf8).toList());
    simulator.await(producer.flush(), TIMEOUT);
  }

  private void assertUpgradeRefused(DeployedJob job, String parameterName, String reason) {
    CompletableFuture<Void> upgrade = job.startUpgrade(Map.of(parameterName, "true"));
    assertThatThrownBy(() -> simulator.await(upgrade, TIMEOUT)).hasMessageContaining(reason);
    job.flushChannels();
  }
}
