package dev.gtflow.runtime.checkpoint;

import dev.gtflow.protocol.wire.Bytes;

/**
 * A part of a task whose state is stored as one named section of each checkpoint entry. All
 * sections of an entry become durable atomically. Every method is called on the task's loop.
 *
 * <p>Snapshots are rolling. A pass starts with {@link #beginSnapshot} and spans as many entries as
 * the slowest participant needs. The log is then trimmed to the first entry of the pass, so the
 * sections written from there on must be sufficient to rebuild the participant.
 */
public interface CheckpointParticipant {
  /** Returns whether the state differs from what the sections written so far describe. */
  boolean hasChanges();

  /**
   * Called while a checkpoint is due, after every action of the task's loop. Returning false delays
   * the checkpoint; the participant must bound that delay with a timer.
   */
  default boolean prepareSection() {
    return true;
  }

  /**
   * Serializes the changes since the previous section and, during a snapshot pass, the next slice
   * of the full state. Called only if {@link #hasChanges} or not {@link #isSnapshotComplete}.
   */
  CheckpointSection writeSection();

  /**
   * Applies one section, in log order. Replay starts at the task's first entry or at the first
   * entry of a complete pass. Later passes, complete or abandoned, are replayed too, so a full
   * image must replace what is already known.
   *
   * @param section immutable, but retaining it keeps the whole entry in memory
   */
  void restoreSection(Bytes section);

  /** Starts a snapshot pass with the next section. */
  void beginSnapshot();

  /** Returns false from {@link #beginSnapshot} until the last slice of the pass is written. */
  boolean isSnapshotComplete();
}
