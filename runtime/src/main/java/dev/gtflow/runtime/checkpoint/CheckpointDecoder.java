package dev.gtflow.runtime.checkpoint;

import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.MalformedDataException;
import dev.gtflow.protocol.wire.WireReader;
import dev.gtflow.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** Joins a log's entries into whole checkpoints, and splits those into their named sections. */
public final class CheckpointDecoder {
  private final BiConsumer<String, Bytes> sectionConsumer;
  private final SnapshotPolicy snapshotPolicy;
  private final List<Bytes> fragmentBodies = new ArrayList<>();
  private boolean isSkipping;

  /** Creates a decoder for a log that the caller will not append to. */
  public CheckpointDecoder(BiConsumer<String, Bytes> sectionConsumer) {
    this(sectionConsumer, new SnapshotPolicy(0));
  }

  CheckpointDecoder(BiConsumer<String, Bytes> sectionConsumer, SnapshotPolicy snapshotPolicy) {
    this.sectionConsumer = sectionConsumer;
    this.snapshotPolicy = snapshotPolicy;
  }

  /** Drops the checkpoint that contains the log's next entry, which is lost. */
  public void skipMissingEntry() {
    isSkipping = true;
  }

  /** Consumes the log's next entry. */
  public void decodeEntry(Bytes entry) {
    CheckpointFragment fragment = CheckpointFragment.decode(entry);
    if (fragment.hasFlag(CheckpointFragment.FIRST)) {
      // An owner that failed between two fragments left a checkpoint that released nothing.
      fragmentBodies.clear();
      isSkipping = false;
    } else if (isSkipping) {
      return;
    } else if (fragmentBodies.isEmpty()) {
      throw new MalformedDataException("the log lacks the first fragment of a checkpoint");
    }
    fragmentBodies.add(fragment.body());
    if (fragment.hasFlag(CheckpointFragment.LAST)) {
      Bytes body = joinFragments();
      fragmentBodies.clear();
      snapshotPolicy.recordCheckpoint(body.length(), fragment.flags());
      WireReader reader = new WireReader(body);
      while (reader.hasRemaining()) {
        sectionConsumer.accept(reader.readString(), reader.readBytes());
      }
    }
  }

  /** Returns the size of the incomplete checkpoint. */
  long getPendingBytes() {
    return Bytes.sumLengths(fragmentBodies);
  }

  private Bytes joinFragments() {
    if (fragmentBodies.size() == 1) {
      return fragmentBodies.get(0);
    }
    WireWriter joined = new WireWriter(Math.toIntExact(Bytes.sumLengths(fragmentBodies)));
    fragmentBodies.forEach(joined::writeRaw);
    return joined.toBytes();
  }
}
