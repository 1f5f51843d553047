package dev.gtflow.runtime.checkpoint;

import dev.gtflow.protocol.metrics.Counter;
import dev.gtflow.protocol.wire.Bytes;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Reads a checkpoint log once, and hands each whole checkpoint's sections to their owners. */
public final class CheckpointReplay {
  private static final int READ_BYTES = 4 << 20;

  private final Map<String, CheckpointParticipant> participants;
  private final SnapshotPolicy replayedCosts = new SnapshotPolicy(0);
  private final CheckpointDecoder decoder;
  private final Predicate<String> isUnused;
  private long nextIndex;
  private boolean hasSkippedSections;

  /** A section without a participant is an error, unless {@code isUnused} accepts its name. */
  public CheckpointReplay(
      Map<String, CheckpointParticipant> participants, Predicate<String> isUnused) {
    this.isUnused = isUnused;
    this.participants = participants;
    decoder = new CheckpointDecoder(this::applySection, replayedCosts);
  }

  /** Applies the next durable entries, which a standby has before it may open the log. */
  public void applyEntries(long firstIndex, List<Bytes> entries) {
    entries.forEach(decoder::decodeEntry);
    nextIndex = firstIndex + entries.size();
  }

  public boolean hasSkippedSections() {
    return hasSkippedSections;
  }

  /** Applies the remaining entries of {@code log}, and returns the costs of all applied ones. */
  CompletableFuture<SnapshotPolicy> replayLog(TaskLog log, Counter entryCounter) {
    nextIndex = Math.max(nextIndex, log.getFirstIndex());
    entryCounter.add(log.getEndIndex() - nextIndex);
    return PageLoop.forEachPage(
            startRead(log, nextIndex), read -> read.thenApply(entries -> applyPage(log, entries)))
        .thenApply(ignored -> replayedCosts);
  }

  private static CompletableFuture<List<Bytes>> startRead(TaskLog log, long index) {
    return index < log.getEndIndex()
        ? log.read(index, READ_BYTES)
        : CompletableFuture.completedFuture(List.of());
  }

  /**
   * Applies {@code entries} with the next read in flight, and returns that read; empty at the end.
   */
  private Optional<CompletableFuture<List<Bytes>>> applyPage(TaskLog log, List<Bytes> entries) {
    if (nextIndex >= log.getEndIndex()) {
      return Optional.empty();
    }
    if (entries.isEmpty()) {
      throw new IllegalStateException("a later epoch has trimmed entry " + nextIndex);
    }
    CompletableFuture<List<Bytes>> nextRead = startRead(log, nextIndex + entries.size());
    applyEntries(nextIndex, entries);
    return Optional.of(nextRead);
  }

  private void applySection(String name, Bytes section) {
    CheckpointParticipant participant = participants.get(name);
    if (participant != null) {
      participant.restoreSection(section);
    } else if (isUnused.test(name)) {
      hasSkippedSections = true;
    } else {
      throw CheckpointDecoder.createUnknownSectionError(name);
    }
  }
}
