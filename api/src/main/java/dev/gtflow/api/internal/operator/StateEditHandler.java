package dev.gtflow.api.internal.operator;

/** A built-in operator that takes part when an administrator reads or replaces a key's state. */
public interface StateEditHandler {
  /** The largest encoded state of a key that can be read or replaced. */
  int MAX_STATE_BYTES = 1 << 20;

  /** Moves the records of the selected key's {@link InternalStates} into its declared states. */
  default void exposeState() {}

  /** Returns whether {@link #exposeState} would change anything. */
  default boolean hasUnexposedState() {
    return false;
  }

  /** Runs {@code edit} on the selected, encoded {@code key}. An exception refuses and undoes it. */
  void editState(byte[] key, Runnable edit);
}
