package dev.gtflow.simulation;

import dev.gtflow.client.ProducerOptions;
import dev.gtflow.client.ResumeToken;
import dev.gtflow.client.producer.AsyncProducer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.simulator.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** One producer id and its input, sent by a succession of client processes. */
final class ProducerClient {
  private static final int KEY_COUNT = 6;
  private static final int MAX_BACKLOG_RECORDS = 200;
  private static final long MAX_TICK_NANOS = Duration.ofMillis(400).toNanos();

  private record Line(String key, int sequence, int paddingLength) {
    Bytes encode() {
      return Bytes.encodeUtf8(key + "," + sequence + "," + "x".repeat(paddingLength));
    }
  }

  private final String producerId;
  private final SimulatedCluster cluster;
  private final History history;
  private final RandomGenerator random;
  private final List<Line> lines = new ArrayList<>();
  private final int[] lineCountByKey = new int[KEY_COUNT];
  private final List<SimulatedProcess> replacedProcesses = new ArrayList<>();
  private Optional<ResumeToken> savedToken = Optional.empty();
  private int acknowledgedCount;
  private boolean isGenerating = true;
  private SimulatedProcess process;

  ProducerClient(
      String producerId, SimulatedCluster cluster, History history, RandomGenerator random) {
    this.producerId = producerId;
    this.cluster = cluster;
    this.history = history;
    this.random = random;
    startInstance();
  }

  /**
   * Kills or pauses the process and starts another, from the saved token or from the first line.
   */
  void replaceProcess() {
    if (random.nextBoolean()) {
      process.kill();
    } else {
      process.pause();
      replacedProcesses.add(process);
    }
    startInstance();
  }

  /** Ends the input with one more line for each key, so that every key must make progress. */
  void finishInput() {
    isGenerating = false;
    IntStream.range(0, KEY_COUNT).forEach(this::generateLine);
  }

  Optional<String> findUnacknowledgedInput() {
    return acknowledgedCount == lines.size()
        ? Optional.empty()
        : Optional.of(producerId + " has no acknowledgment for " + lines.get(acknowledgedCount));
  }

  private void startInstance() {
    process = cluster.startClient(Permission.PRODUCE);
    ProducerOptions options =
        ProducerOptions.DEFAULT
            .withProducerId(producerId)
            .withAcknowledgmentListener(this::recordAcknowledgments);
    Optional<ResumeToken> token = savedToken.filter(unused -> random.nextInt(3) > 0);
    AsyncProducer producer =
        new AsyncProducer(
            cluster.connect(process),
            ChannelTypesJob.NAME,
            ChannelTypesJob.SOURCE,
            token.map(options::withResumeToken).orElse(options));
    sendLines(process, producer, token.map(saved -> (int) saved.recordCount()).orElse(0));
  }

  private void sendLines(SimulatedProcess owner, AsyncProducer producer, int sentCount) {
    boolean isCurrent = owner.equals(process);
    if (producer.whenClosed().isDone()) {
      if (isCurrent) {
        throw new Violation(
            producerId
                + " failed: "
                + producer.whenClosed().handle((unused, failure) -> failure).join());
      }
      return;
    }
    if (isCurrent && isGenerating && lines.size() - acknowledgedCount < MAX_BACKLOG_RECORDS) {
      random
          .ints(random.nextInt(random.nextInt(10) == 0 ? 40 : 5), 0, KEY_COUNT)
          .forEach(this::generateLine);
    }
    int end =
        producer.hasCapacity()
            ? Math.min(lines.size(), sentCount + random.nextInt(1, 1000))
            : sentCount;
    if (end > sentCount) {
      producer.append(lines.subList(sentCount, end).stream().map(Line::encode).toList());
    }
    if (isCurrent && producer.hasCapacity() && random.nextInt(4) == 0) {
      savedToken = Optional.of(producer.getResumeToken());
      // Only now is a replaced process certain to be superseded; before, it could open later.
      replacedProcesses.forEach(SimulatedProcess::resume);
      replacedProcesses.clear();
    }
    owner
        .getMainLoop()
        .schedule(random.nextLong(MAX_TICK_NANOS), () -> sendLines(owner, producer, end));
  }

  private void generateLine(int keyIndex) {
    int paddingLength = random.nextInt(50) == 0 ? random.nextInt(3000) : random.nextInt(20);
    Line line = new Line(producerId + "-" + keyIndex, ++lineCountByKey[keyIndex], paddingLength);
    lines.add(line);
    history.recordSend(line.key(), line.sequence());
  }

  private void recordAcknowledgments(long count) {
    for (; acknowledgedCount < count; acknowledgedCount++) {
      Line line = lines.get(acknowledgedCount);
      history.recordAcknowledgment(line.key(), line.sequence());
    }
  }
}
