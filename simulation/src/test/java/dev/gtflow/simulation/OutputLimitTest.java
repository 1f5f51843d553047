package dev.gtflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Key;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import dev.gtflow.client.AsyncProducer;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.simulator.Simulator;
import java.util.Collections;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class OutputLimitTest {
  private static final int OUTPUT_BYTES = 2000;
  private static final int MAX_STEP_RECORD_COUNT = 64;

  @Test
  void aBatchOfExpandingRecordsExceedsAChannelsLimitByAtMostOneStep() {
    Simulator simulator = new Simulator(1);
    ClusterShape shape = ClusterShape.createSmallest(3);
    DeployedJob job =
        new DeployedJob(
            simulator,
            shape,
            (pipeline, parameters) ->
                pipeline
                    .readLines("in")
                    .filter("select", line -> line.equals(Text.of("large")))
                    .map("expand", Codecs.STRING, line -> "x".repeat(OUTPUT_BYTES))
                    .keyBy(Key.ofString("key"), line -> "key")
                    .writeTo("out", Guarantee.unordered().exactlyOnce()),
            new DeployOptions(Map.of(), Optional.of(1), Map.of("out", 2), true, Map.of()));
    AsyncProducer producer = job.openProducer("in");
    // Records without output let the slices grow to their full size.
    producer.append(Collections.nCopies(5000, Bytes.encodeUtf8("none")));
    simulator.await(producer.flush(), DeployedJob.TIMEOUT);
    producer.append(Collections.nCopies(1000, Bytes.encodeUtf8("large")));
    CompletableFuture<?> flushed = producer.flush();
    LongSummaryStatistics retainedBytes = new LongSummaryStatistics();

    simulator.runUntil(
        () -> {
          job.getCluster()
              .getNodes()
              .forEach(
                  node ->
                      node.getNode()
                          .getTaskStatuses()
                          .forEach(status -> retainedBytes.accept(status.retainedOutputBytes())));
          return flushed.isDone();
        },
        DeployedJob.TIMEOUT);

    assertThat(flushed).isCompleted();
    assertThat(retainedBytes.getMax())
        .isBetween(
            shape.tasks().retainedOutputBytes(),
            shape.tasks().retainedOutputBytes() + (MAX_STEP_RECORD_COUNT + 1) * OUTPUT_BYTES);
  }
}
