package dev.gtflow.simulation;

import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.simulation.jobs.LineGenerator;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The lines of one producer id, and how many of them are acknowledged. */
final class ProducerInput {
  private static final int MAX_BACKLOG_RECORDS = 200;

  private final String sourceName;
  private final String producerId;
  private final LineGenerator generator;
  private final JobHistory history;
  private final List<String> lines = new ArrayList<>();
  private int acknowledgedCount;

  /** The lines that the history has as acknowledged. After a restore, those of the backup. */
  private int coveredCount;

  private boolean isGenerating = true;

  ProducerInput(String sourceName, String producerId, LineGenerator generator, JobHistory history) {
    this.sourceName = sourceName;
    this.producerId = producerId;
    this.generator = generator;
    this.history = history;
  }

  /**
   * Returns the same lines for a restored job, which must already have the first {@code
   * backedUpCount}. The copy takes over the generator.
   */
  ProducerInput copyLines(JobHistory restoredHistory, int backedUpCount) {
    suspendInput();
    ProducerInput copy = new ProducerInput(sourceName, producerId, generator, restoredHistory);
    copy.addLines(lines);
    copy.coverLines(backedUpCount);
    return copy;
  }

  String getJobName() {
    return history.getInputJobName();
  }

  String getSourceName() {
    return sourceName;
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
    return lines.subList(fromIndex, toIndex).stream()
        .map(generator::encodeLine)
        .map(Bytes::wrap)
        .toList();
  }

  /** Returns a line that the history does not know, so that a sink may never show it. */
  Bytes getForbiddenLine() {
    return Bytes.wrap(generator.encodeLine(generator.getForbiddenLine()));
  }

  /** Adds a few lines, or sometimes a burst, unless the backlog is full. */
  void generateLines() {
    if (isGenerating && lines.size() - acknowledgedCount < MAX_BACKLOG_RECORDS) {
      addLines(generator.drawLines());
    }
  }

  /** Ends the input with lines for which every task must make progress. */
  void finishInput() {
    isGenerating = false;
    addLines(generator.drawProgressLines());
  }

  void addAuditLines() {
    addLines(generator.drawAuditLines());
  }

  void suspendInput() {
    isGenerating = false;
  }

  boolean isGenerating() {
    return isGenerating;
  }

  void resumeInput() {
    isGenerating = true;
  }

  void recordAcknowledgments(long count) {
    acknowledgedCount = Math.max(acknowledgedCount, Math.toIntExact(count));
    coverLines(acknowledgedCount);
  }

  Optional<String> findUnacknowledgedInput() {
    return acknowledgedCount == lines.size()
        ? Optional.empty()
        : Optional.of(
            "%s has no acknowledgment for line %d of %d"
                .formatted(producerId, acknowledgedCount, lines.size()));
  }

  private void addLines(List<String> newLines) {
    lines.addAll(newLines);
    newLines.forEach(history::recordSend);
  }

  private void coverLines(int count) {
    for (; coveredCount < count; coveredCount++) {
      history.recordAcknowledgment(sourceName, lines.get(coveredCount));
    }
  }
}
