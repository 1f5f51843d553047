package dev.gtflow.runtime.source;

import static dev.gtflow.runtime.route.CopyJobCluster.appendLines;
import static dev.gtflow.runtime.route.CopyJobCluster.createLines;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.client.AsyncProducer;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.runtime.route.CopyJobCluster;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ThrottledProducerTest {
  private final CopyJobCluster cluster = new CopyJobCluster(1, 1);
  private final AsyncProducer producer =
      cluster.openProducer(ProducerOptions.DEFAULT.withBufferBytes(40_000));
  private int lineCount;

  @Test
  void checkpointsAreRareOnlyWhileTheProducerHasABacklog() {
    sendFor10Seconds(40);
    long throttledCount = sendFor10Seconds(40);
    assertThat(cluster.sumMetric("gtflow_producer_lag_seconds")).isGreaterThanOrEqualTo(2);
    cluster.await(producer.flush());
    sendFor10Seconds(1);
    long normalCount = sendFor10Seconds(1);

    // The backlog extends the interval from 0.1 s to at least 1.6 s.
    assertThat(throttledCount).isBetween(1L, Math.min(7, normalCount / 3));
    assertThat(normalCount).isGreaterThanOrEqualTo(17);
    cluster.await(producer.flush());
    cluster.verifyOutput(createLines(0, lineCount));
  }

  @Test
  void batchesThatExceedTheWindowsAreNotRefused() {
    List<AsyncProducer> producers =
        Stream.generate(() -> cluster.openProducer(ProducerOptions.DEFAULT)).limit(8).toList();
    cluster.getOwner(0).pause();
    // About 3,000 bytes arrive at once, at a queue of 2,000.
    for (AsyncProducer sender : producers) {
      appendLines(sender, createLines(lineCount, lineCount + 40));
      lineCount += 40;
    }
    cluster.simulator.runFor(Duration.ofMillis(100));
    cluster.getOwner(0).resume();
    producers.forEach(sender -> cluster.await(sender.flush()));

    assertThat(cluster.sumMetric("gtflow_source_refused_batches_total")).isZero();
    assertThat(cluster.readSink("keyed-out"))
        .containsExactlyInAnyOrderElementsOf(createLines(0, lineCount));
  }

  @Test
  void smallBatchesForASilentTaskAreHeldBackAndMerged() {
    CopyJobCluster.Client client = cluster.startClient();
    AsyncProducer sender = client.createProducer("keyed", ProducerOptions.DEFAULT);
    cluster.await(sender.whenOpen());
    long initialBytes = client.process().getNetwork().getSentByteCount();

    cluster.getOwner(0).pause();
    for (int index = 0; index < 100; index++) {
      appendLines(sender, createLines(index, index + 1));
    }
    cluster.getOwner(0).resume();
    cluster.simulator.runFor(Duration.ofMillis(900));

    assertThat(sender.getAcknowledgedCount()).isEqualTo(100);
    // The lines have 840 bytes, and each message adds about 60.
    assertThat(client.process().getNetwork().getSentByteCount() - initialBytes)
        .isBetween(840L, 1_500L);
    cluster.verifyOutput(createLines(0, 100));
  }

  @ParameterizedTest
  @CsvSource({"3,2097152", "300,111848"})
  void initialWindowIsAShareOf32MibUpTo2Mib(int partitionCount, long expectedWindowBytes) {
    CopyJobCluster partitioned = new CopyJobCluster(1, partitionCount);
    CopyJobCluster.Client client = partitioned.startClient();
    AsyncProducer sender = client.createProducer("keyed", ProducerOptions.DEFAULT);
    partitioned.await(sender.whenOpen());
    long initialBytes = client.process().getNetwork().getSentByteCount();

    // No time passes, so no status replaces the initial window of the key's partition.
    for (int batch = 0; batch < 150; batch++) {
      appendLines(sender, List.of("key," + "x".repeat(20_000)));
    }

    // The last batch may exceed the window, and each message has a header.
    assertThat(client.process().getNetwork().getSentByteCount() - initialBytes)
        .isBetween(expectedWindowBytes, expectedWindowBytes + 30_000);
  }

  /** Sends to an owner that runs briefly every 250 ms. Returns the number of its checkpoints. */
  private long sendFor10Seconds(int batchesPerStep) {
    long initialCount = cluster.sumMetric("gtflow_checkpoints_total");
    for (int step = 0; step < 40; step++) {
      cluster.getOwner(0).pause();
      for (int batch = 0; batch < batchesPerStep && producer.hasCapacity(); batch++) {
        appendLines(producer, createLines(lineCount, lineCount + 20));
        lineCount += 20;
      }
      cluster.simulator.runFor(Duration.ofMillis(250));
      cluster.getOwner(0).resume();
      cluster.simulator.runFor(Duration.ofNanos(100_000));
    }
    return cluster.sumMetric("gtflow_checkpoints_total") - initialCount;
  }
}
