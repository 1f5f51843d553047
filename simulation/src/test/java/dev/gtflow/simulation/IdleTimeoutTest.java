package dev.gtflow.simulation;

import static dev.gtflow.api.Guarantee.unordered;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.Job;
import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Key;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.library.WindowAggregate;
import dev.gtflow.api.library.Windows;
import dev.gtflow.client.AsyncProducer;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.protocol.admin.ChangeJob;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.admin.RecordCount;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireWriter;
import dev.gtflow.server.relay.NumberedRecords;
import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Keys that send steadily while their records cannot reach a window stage. */
class IdleTimeoutTest {
  private enum Interruption {
    JOB_STOP,
    POWER_LOSS,
    SUSPENDED_SENDER
  }

  private static final Key<Text> KEY = Key.ofText("key");
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(5);
  private static final List<Bytes> LINES = Stream.of("a", "b", "c").map(Bytes::encodeUtf8).toList();

  private final Simulator simulator = new Simulator(1);
  private boolean isFailing;

  @ParameterizedTest
  @CsvSource({"JOB_STOP,true", "JOB_STOP,false", "POWER_LOSS,true", "SUSPENDED_SENDER,false"})
  void aWindowStaysOpenWhileItsInputWaits(Interruption interruption, boolean isFused) {
    DeployedJob job = deployJob(this::defineWindows, isFused);
    AsyncProducer producer = job.openProducer("in");

    sendSteadily(producer, 8);
    switch (interruption) {
      case JOB_STOP -> simulator.await(job.startChange(ChangeJob.Action.STOP), DeployedJob.TIMEOUT);
      case POWER_LOSS -> job.getCluster().getNodes().forEach(node -> node.getProcess().losePower());
      case SUSPENDED_SENDER -> isFailing = true;
    }
    sendSteadily(producer, 12);
    isFailing = false;
    job.getCluster().getNodes().forEach(SimulatedNode::ensureRunning);
    CompletableFuture<Void> resumed = job.startChange(ChangeJob.Action.RESUME);
    sendSteadily(producer, 20);
    simulator.await(resumed, DeployedJob.TIMEOUT);

    assertThat(job.readSink("out", Codecs.LONG)).isEmpty();
    simulator.runFor(IDLE_TIMEOUT.plusSeconds(1));
    assertThat(job.readSink("out", Codecs.LONG)).containsExactly(40L, 40L, 40L);
  }

  @ParameterizedTest
  @ValueSource(longs = {1_500, 5_000})
  void aWindowStaysOpenWhileAnotherPartitionBlocksItsProducer(long timeoutMillis) {
    DeployedJob job = deployJobThatFailsOnOneKey(Duration.ofMillis(timeoutMillis));
    AsyncProducer producer =
        job.openProducer("in", ProducerOptions.DEFAULT.withBufferBytes(1 << 20));
    List<Bytes> lines =
        IntStream.range(0, 40_000)
            .mapToObj(index -> Bytes.encodeUtf8(Character.toString('a' + index % 8)))
            .toList();
    long countPerKey = 0;
    int blockedSeconds = 0;
    for (int second = 0; second < 45; second++) {
      isFailing = second >= 3 && second < 40;
      if (second == 40) {
        simulator.await(job.startChange(ChangeJob.Action.RESUME), DeployedJob.TIMEOUT);
      }
      if (producer.hasCapacity()) {
        producer.append(lines);
        countPerKey += lines.size() / 8;
      } else {
        blockedSeconds++;
      }
      simulator.runFor(Duration.ofSeconds(1));
    }
    simulator.runFor(IDLE_TIMEOUT.multipliedBy(3));

    assertThat(Duration.ofSeconds(blockedSeconds)).isGreaterThan(IDLE_TIMEOUT.multipliedBy(2));
    assertThat(job.readSink("out", Codecs.LONG)).hasSize(8).containsOnly(countPerKey);
  }

  @ParameterizedTest
  @ValueSource(longs = {1_500, 5_000})
  void aWindowStaysOpenWhileAnotherPartitionBlocksItsHttpProducer(long timeoutMillis) {
    DeployedJob job = deployJobThatFailsOnOneKey(Duration.ofMillis(timeoutMillis));
    WireWriter body = new WireWriter();
    "abcdefgh".chars().forEach(key -> body.writeBytes(Bytes.encodeUtf8(Character.toString(key))));
    for (long round = 0; round < 6; round++) {
      isFailing = round == 3;
      CompletableFuture<Long> response =
          job.postRecords("in", new NumberedRecords(8 * round, 8, body.toBytes()));
      if (isFailing) {
        simulator.runFor(IDLE_TIMEOUT.multipliedBy(4));
        isFailing = false;
        simulator.await(job.startChange(ChangeJob.Action.RESUME), DeployedJob.TIMEOUT);
      }
      simulator.await(response, DeployedJob.TIMEOUT);
      simulator.runFor(Duration.ofSeconds(1));
    }
    simulator.runFor(IDLE_TIMEOUT.multipliedBy(3));

    assertThat(job.readSink("out", Codecs.LONG)).hasSize(8).containsOnly(6L);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aWindowStaysOpenWhileAPausedNodeMayHoldAnHttpRequest(int nodeIndex) {
    DeployedJob job = deployJob(this::defineWindows, /* isFused= */ true);
    SimulatedProcess node = job.getCluster().getNodes().get(nodeIndex).getProcess();
    postLine(job, 0);

    node.pause();
    simulator.runFor(Duration.ofSeconds(15));
    node.resume();
    postLine(job, 1);
    simulator.runFor(IDLE_TIMEOUT.multipliedBy(4));

    assertThat(job.readSink("out", Codecs.LONG)).containsExactly(2L);
  }

  @ParameterizedTest
  @ValueSource(longs = {300, 5_000})
  void aWindowStaysOpenWhileItsProducerWaitsForAFlush(long timeoutMillis) {
    DeployedJob job = deployJobThatFailsOnOneKey(Duration.ofMillis(timeoutMillis));
    AsyncProducer producer = job.openProducer("in");
    for (int round = 0; round < 4; round++) {
      isFailing = round == 2;
      producer.append(
          "abcdefgh".chars().mapToObj(Character::toString).map(Bytes::encodeUtf8).toList());
      CompletableFuture<Void> flushed = producer.flush();
      if (isFailing) {
        simulator.runFor(IDLE_TIMEOUT.multipliedBy(4));
        isFailing = false;
        job.startChange(ChangeJob.Action.RESUME);
      }
      simulator.await(flushed, DeployedJob.TIMEOUT);
    }
    simulator.runFor(IDLE_TIMEOUT.multipliedBy(3));

    assertThat(job.readSink("out", Codecs.LONG)).hasSize(8).containsOnly(4L);
  }

  @Test
  void aShortTimeoutWaitsForTheReportOfABlockedProducer() {
    DeployedJob job = deployJobThatFailsOnOneKey(Duration.ofMillis(300));
    AsyncProducer producer =
        job.openProducer("in", ProducerOptions.DEFAULT.withBufferBytes(1 << 20));
    List<Bytes> lines =
        IntStream.range(0, 8)
            .mapToObj(index -> Bytes.encodeUtf8(Character.toString('a' + index)))
            .toList();
    List<Bytes> bulkLines = List.of(Bytes.encodeUtf8("a," + "x".repeat(50_000)));
    long countPerKey = 0;
    for (int round = 0; round < 150; round++) {
      isFailing = round >= 40 && round < 120;
      if (round == 120) {
        job.startChange(ChangeJob.Action.RESUME);
      }
      if (producer.hasCapacity()) {
        producer.append(lines);
        producer.append(bulkLines);
        countPerKey++;
      }
      simulator.runFor(Duration.ofMillis(100));
    }
    simulator.runFor(IDLE_TIMEOUT.multipliedBy(3));

    assertThat(countPerKey).isLessThan(120);
    assertThat(job.readSink("out", Codecs.LONG)).hasSize(8).containsOnly(countPerKey);
  }

  @Test
  void droppedAndHeldRecordsAreCountedAcrossARepartitioning() {
    DeployedJob job =
        deployJob(
            (pipeline, parameters) ->
                pipeline
                    .readLines("in", KEY, ',', 0)
                    .keyBy(KEY, line -> line)
                    .deduplicate("unique", Text::getLength)
                    .reorder("sort", Text::getLength, 0, 10)
                    .writeTo("out", unordered().exactlyOnce()),
            /* isFused= */ true);
    sendSteadily(job.openProducer("in"), 3);
    simulator.await(job.startRepartition(Optional.of(3), Map.of()), DeployedJob.TIMEOUT);

    assertThat(job.getSummary().recordCounts())
        .containsExactlyInAnyOrder(
            new RecordCount("unique", "dropped", 6), new RecordCount("sort", "held", 3));
  }

  private void postLine(DeployedJob job, long sequence) {
    simulator.await(job.postRecords("in", createBody(sequence)), DeployedJob.TIMEOUT);
  }

  private static NumberedRecords createBody(long sequence) {
    WireWriter body = new WireWriter();
    body.writeBytes(LINES.get(0));
    return new NumberedRecords(sequence, 1, body.toBytes());
  }

  private void defineWindows(Pipeline pipeline, JobParameters unused) {
    pipeline
        .readLines("in", KEY, ',', 0)
        .filter("first", line -> true)
        .filter("second", line -> passOrFail())
        .keyBy(KEY, line -> line)
        .aggregateWindows(
            "count",
            Windows.ofTumbling(line -> 0, Duration.ofDays(1), IDLE_TIMEOUT),
            WindowAggregate.ofCount(Codecs.LONG, (key, window, count) -> count))
        .writeTo("out", unordered().exactlyOnce());
  }

  private DeployedJob deployJobThatFailsOnOneKey(Duration idleTimeout) {
    return deployJob(
        (pipeline, parameters) ->
            pipeline
                .readLines("in", KEY, ',', 0)
                .filter("check", line -> !line.equals(Text.of("a")) || passOrFail())
                .filter("short", line -> line.getLength() == 1)
                .keyBy(KEY, line -> line)
                .aggregateWindows(
                    "count",
                    Windows.ofTumbling(line -> 0, Duration.ofDays(1), idleTimeout),
                    WindowAggregate.ofCount(Codecs.LONG, (key, window, count) -> count))
                .writeTo("out", unordered().exactlyOnce()),
        /* isFused= */ true);
  }

  private boolean passOrFail() {
    if (isFailing) {
      throw new IllegalStateException("the job is set to fail");
    }
    return true;
  }

  private DeployedJob deployJob(Job job, boolean isFused) {
    return new DeployedJob(
        simulator, job, new DeployOptions(Map.of(), Optional.of(2), Map.of(), isFused, Map.of()));
  }

  private void sendSteadily(AsyncProducer producer, int seconds) {
    for (int second = 0; second < seconds; second++) {
      producer.append(LINES);
      simulator.runFor(Duration.ofSeconds(1));
    }
  }
}
