package dev.gtflow.api.state;

/** Checkpointed state of the current key. */
public interface KeyedState {
  /** Restores the initial content. A key whose states are all cleared occupies no memory. */
  void clear();
}
