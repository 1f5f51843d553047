package dev.gtflow.runtime.checkpoint;

import dev.gtflow.protocol.wire.Bytes;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Reads a checkpoint log once, and hands each whole checkpoint's sections to their owners. */
final class CheckpointReplay {
  private static final int READ_BYTES = 4 << 20;

  private final TaskLog log;
  private final Map<String, CheckpointParticipant> participants;
  private final CheckpointDecoder decoder;
  private final CompletableFuture<Void> completion = new CompletableFuture<>();

  CheckpointReplay(
      TaskLog log, Map<String, CheckpointParticipant> participants, SnapshotPolicy snapshotPolicy) {
    this.log = log;
    this.participants = participants;
    decoder = new CheckpointDecoder(this::applySection, snapshotPolicy);
  }

  CompletableFuture<Void> start() {
    applyEntries(log.getFirstIndex(), startRead(log.getFirstIndex()));
    return completion;
  }

  private CompletableFuture<List<Bytes>> startRead(long index) {
    return index < log.getEndIndex()
        ? log.read(index, READ_BYTES)
        : CompletableFuture.completedFuture(List.of());
  }

  /** Applies the entries from {@code index} on, always with the next read in flight. */
  private void applyEntries(long index, CompletableFuture<List<Bytes>> read) {
    if (index >= log.getEndIndex()) {
      completion.complete(null);
      return;
    }
    read.thenAccept(
            entries -> {
              if (entries.isEmpty()) {
                throw new IllegalStateException("a later epoch has trimmed entry " + index);
              }
              long nextIndex = index + entries.size();
              CompletableFuture<List<Bytes>> nextRead = startRead(nextIndex);
              entries.forEach(decoder::decodeEntry);
              applyEntries(nextIndex, nextRead);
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
