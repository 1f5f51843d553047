package dev.gtflow.runtime.checkpoint;

/**
 * A part of a task whose state is stored as one named section of each checkpoint entry. All
 * sections of an entry become durable atomically. Every method is called on the task's loop.
 *
 * <p>Snapshots are rolling. A pass starts with {@link #beginSnapshot} and spans as many entries as
 * the slowest participant needs. The log is then trimmed to the first entry of the pass, so the
 * sections written from there on must be sufficient to rebuild the participant.
 */
public interface CheckpointParticipant extends SectionConsumer {
  /** Returns whether the state differs from what the sections written so far describe. */
  boolean hasChanges();

  /**
   * Returns whether any change needs the next tick's checkpoint. Other changes release nothing, so
   * they may wait for a checkpoint that is written anyway.
   */
  default boolean hasUrgentChanges() {
    return hasChanges();
  }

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

  /** Starts a snapshot pass with the next section. */
  void beginSnapshot();

  /** Returns false from {@link #beginSnapshot} until the last slice of the pass is written. */
  boolean isSnapshotComplete();

  /** Returns whether a pass must start, whatever the size of the log. */
  default boolean isSnapshotNeeded() {
    return false;
  }

  /** Returns what the last pass has written outside the log, which adds to its cost. */
  default long getExternalSnapshotBytes() {
    return 0;
  }
}
