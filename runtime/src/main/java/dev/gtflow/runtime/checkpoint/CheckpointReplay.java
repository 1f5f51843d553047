package dev.gtflow.runtime.checkpoint;

import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.MalformedDataException;
import dev.gtflow.protocol.wire.WireReader;
import dev.gtflow.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Reads a checkpoint log once, and hands each whole checkpoint's sections to their owners. */
final class CheckpointReplay {
  private static final int READ_BYTES = 4 << 20;

  private final TaskLog log;
  private final Map<String, CheckpointParticipant> participants;
  private final SnapshotPolicy snapshotPolicy;
  private final List<Bytes> fragmentBodies = new ArrayList<>();
  private final CompletableFuture<Void> completion = new CompletableFuture<>();

  CheckpointReplay(
      TaskLog log, Map<String, CheckpointParticipant> participants, SnapshotPolicy snapshotPolicy) {
    this.log = log;
    this.participants = participants;
    this.snapshotPolicy = snapshotPolicy;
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
              entries.forEach(entry -> applyFragment(CheckpointFragment.decode(entry)));
              readFrom(index + entries.size());
            })
        .exceptionally(
            failure -> {
              completion.completeExceptionally(failure);
              return null;
            });
  }

  private void applyFragment(CheckpointFragment fragment) {
    if (fragment.hasFlag(CheckpointFragment.FIRST)) {
      // An owner that failed between two fragments left a checkpoint that released nothing.
      fragmentBodies.clear();
    } else if (fragmentBodies.isEmpty()) {
      throw new MalformedDataException("the log lacks the first fragment of a checkpoint");
    }
    fragmentBodies.add(fragment.body());
    if (fragment.hasFlag(CheckpointFragment.LAST)) {
      Bytes body = joinFragments();
      fragmentBodies.clear();
      snapshotPolicy.recordCheckpoint(body.length(), fragment.flags());
      applySections(new WireReader(body));
    }
  }

  private Bytes joinFragments() {
    if (fragmentBodies.size() == 1) {
      return fragmentBodies.get(0);
    }
    WireWriter joined = new WireWriter(Math.toIntExact(Bytes.sumLengths(fragmentBodies)));
    fragmentBodies.forEach(joined::writeRaw);
    return joined.toBytes();
  }

  private void applySections(WireReader reader) {
    while (reader.hasRemaining()) {
      CheckpointParticipant participant = participants.get(reader.readString());
      Bytes section = reader.readBytes();
      // A section has no owner after an upgrade that removed its channel or sink.
      if (participant != null) {
        participant.restoreSection(section);
      }
    }
  }
}
