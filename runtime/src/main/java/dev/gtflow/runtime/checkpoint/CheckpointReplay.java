package dev.gtflow.runtime.checkpoint;

import dev.gtflow.protocol.wire.Bytes;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Reads a checkpoint log once, and hands each whole checkpoint's sections to their owners. */
public final class CheckpointReplay {
  private static final int READ_BYTES = 4 << 20;

  private final Map<String, CheckpointParticipant> participants;
  private final SnapshotPolicy replayedCosts = new SnapshotPolicy(0);
  private final CheckpointDecoder decoder;
  private final CompletableFuture<SnapshotPolicy> completion = new CompletableFuture<>();
  private long nextIndex;

  public CheckpointReplay(Map<String, CheckpointParticipant> participants) {
    this.participants = participants;
    decoder = new CheckpointDecoder(this::applySection, replayedCosts);
  }

  /** Applies the next durable entries, which a standby has before it may open the log. */
  public void applyEntries(long firstIndex, List<Bytes> entries) {
    entries.forEach(decoder::decodeEntry);
    nextIndex = firstIndex + entries.size();
  }

  /** Applies the remaining entries of {@code log}, and returns the costs of all applied ones. */
  CompletableFuture<SnapshotPolicy> replayLog(TaskLog log) {
    nextIndex = Math.max(nextIndex, log.getFirstIndex());
    continueReplay(log, startRead(log, nextIndex));
    return completion;
  }

  private static CompletableFuture<List<Bytes>> startRead(TaskLog log, long index) {
    return index < log.getEndIndex()
        ? log.read(index, READ_BYTES)
        : CompletableFuture.completedFuture(List.of());
  }

  /**
   * Applies the result of {@code read} and the later entries, always with the next read in flight.
   */
  private void continueReplay(TaskLog log, CompletableFuture<List<Bytes>> read) {
    long index = nextIndex;
    if (index >= log.getEndIndex()) {
      completion.complete(replayedCosts);
      return;
    }
    read.thenAccept(
            entries -> {
              if (entries.isEmpty()) {
                throw new IllegalStateException("a later epoch has trimmed entry " + index);
              }
              CompletableFuture<List<Bytes>> nextRead = startRead(log, index + entries.size());
              applyEntries(index, entries);
              continueReplay(log, nextRead);
            })
        .exceptionally(
            failure -> {
              completion.completeExceptionally(failure);
              return null;
            });
  }

  private void applySection(String name, Bytes section) {
    CheckpointParticipant participant = participants.get(name);
    // A section has no owner after an upgrade that removed its channel or sink.
    if (participant != null) {
      participant.restoreSection(section);
    }
  }
}
