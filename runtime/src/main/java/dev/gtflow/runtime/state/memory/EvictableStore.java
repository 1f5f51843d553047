package dev.gtflow.runtime.state.memory;

/** What the stores of a node know of each other. Any thread may call these methods. */
public interface EvictableStore {
  /** See {@link MemoryAccount#getReportedBytes}. */
  long getReportedBytes();

  /**
   * Returns the size of the entries of large collections that a flush would free, or is about to.
   */
  long getPendingEntryBytes();

  /** Wakes the store's task, which then evicts keys if the node is still short of memory. */
  void requestEviction();
}
