package dev.gtflow.simulation;

import dev.gtflow.protocol.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The lines of one producer id, and how many of them are acknowledged. */
final class ProducerInput {
  private static final int MIN_KEY_COUNT = 6;
  private static final int MAX_BACKLOG_RECORDS = 200;

  private record Line(String key, int sequence, int paddingLength) {
    Bytes encode() {
      return Bytes.encodeUtf8(key + "," + sequence + "," + "x".repeat(paddingLength));
    }
  }

  private final String producerId;
  private final History history;
  private final RandomGenerator random;
  private final List<Line> lines = new ArrayList<>();
  private final int[] lineCountByKey;
  private int acknowledgedCount;
  private boolean isGenerating = true;

  ProducerInput(String producerId, int partitionCount, History history, RandomGenerator random) {
    lineCountByKey = new int[Math.max(MIN_KEY_COUNT, partitionCount)];
    this.producerId = producerId;
    this.history = history;
    this.random = random;
  }

  /**
   * Returns the same lines for a restored job, which must already have the first {@code
   * coveredCount}.
   */
  ProducerInput copyLines(History restoredHistory, int coveredCount) {
    ProducerInput copy =
        new ProducerInput(producerId, lineCountByKey.length, restoredHistory, random);
    System.arraycopy(lineCountByKey, 0, copy.lineCountByKey, 0, lineCountByKey.length);
    copy.lines.addAll(lines);
    lines.forEach(line -> restoredHistory.recordSend(line.key(), line.sequence()));
    lines
        .subList(0, coveredCount)
        .forEach(line -> restoredHistory.recordAcknowledgment(line.key(), line.sequence()));
    return copy;
  }

  String getProducerId() {
    return producerId;
  }

  int getLineCount() {
    return lines.size();
  }

  int getAcknowledgedCount() {
    return acknowledgedCount;
  }

  List<Bytes> getLines(int fromIndex, int toIndex) {
    return lines.subList(fromIndex, toIndex).stream().map(Line::encode).toList();
  }

  /** Adds a few lines, or sometimes a burst, unless the backlog is full. */
  void generateLines() {
    if (isGenerating && lines.size() - acknowledgedCount < MAX_BACKLOG_RECORDS) {
      random
          .ints(random.nextInt(random.nextInt(10) == 0 ? 40 : 5), 0, lineCountByKey.length)
          .forEach(this::generateLine);
    }
  }

  /** Ends the input with one more line for each key, so that every key must make progress. */
  void finishInput() {
    isGenerating = false;
    IntStream.range(0, lineCountByKey.length).forEach(this::generateLine);
  }

  void suspendInput() {
    isGenerating = false;
  }

  void resumeInput() {
    isGenerating = true;
  }

  void recordAcknowledgments(long count) {
    for (; acknowledgedCount < count; acknowledgedCount++) {
      Line line = lines.get(acknowledgedCount);
      history.recordAcknowledgment(line.key(), line.sequence());
    }
  }

  Optional<String> findUnacknowledgedInput() {
    return acknowledgedCount == lines.size()
        ? Optional.empty()
        : Optional.of(producerId + " has no acknowledgment for " + lines.get(acknowledgedCount));
  }

  private void generateLine(int keyIndex) {
    int paddingLength = random.nextInt(50) == 0 ? random.nextInt(3000) : random.nextInt(20);
    Line line = new Line(producerId + "-" + keyIndex, ++lineCountByKey[keyIndex], paddingLength);
    lines.add(line);
    history.recordSend(line.key(), line.sequence());
  }
}
