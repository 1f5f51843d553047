package dev.gtflow.api.internal.operator;

/**
 * A built-in operator that adapts restored keys to parameters that an upgrade may have changed. The
 * runtime visits all keys after a restore.
 */
public interface RestoreHandler {
  /** Returns false if no key need be visited. */
  default boolean mayNeedUpdates() {
    return true;
  }

  /** Returns whether the selected, encoded {@code key} needs an update. It may only read state. */
  boolean needsUpdate(byte[] key);

  /** Runs as an invocation for each such key. It must emit nothing. */
  void updateRestoredKey();
}
