package dev.gtflow.runtime.checkpoint;

import dev.gtflow.protocol.wire.Bytes;
import java.util.concurrent.CompletableFuture;

/** Receives the checkpoint sections of one name. */
@FunctionalInterface
public interface SectionConsumer {
  /**
   * Applies one section, in log order. Replay starts at the task's first entry or at the first
   * entry of a complete pass. Later passes, complete or abandoned, are replayed too, so a full
   * image must replace what is already known.
   *
   * @param section immutable, but retaining it keeps the whole entry in memory
   */
  void restoreSection(Bytes section);

  /** Frees memory, if it can, for a checkpoint of which {@code byteCount} has been read. */
  default void prepareForCheckpoint(long byteCount) {}

  /** Completes when there is memory for further sections. */
  default CompletableFuture<Void> awaitCapacity() {
    return CompletableFuture.completedFuture(null);
  }
}
