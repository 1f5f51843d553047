package dev.gtflow.runtime.checkpoint;

import dev.gtflow.protocol.wire.Bytes;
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
    readFrom(log.getFirstIndex());
    return completion;
  }

  private void readFrom(long index) {
    if (index >= log.getEndIndex()) {
      completion.complete(null);
      return;
    }
    log.read(index, READ_BYTES)
        .thenAccept(
            entries -> {
              if (entries.isEmpty()) {
                throw new IllegalStateException("a later epoch has trimmed entry " + index);
              }
              entries.forEach(decoder::decodeEntry);
              readFrom(index + entries.size());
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
