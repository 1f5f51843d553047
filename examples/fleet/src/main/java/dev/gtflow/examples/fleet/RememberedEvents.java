package dev.gtflow.examples.fleet;

/** The accepted events of the current truck. */
interface RememberedEvents {
  boolean contains(EventId id);

  /** Adds an event that is not yet remembered. */
  void add(EventId id);

  /** Permits the deletion of the events whose time is below {@code minTimeMs}. */
  void expireBefore(long minTimeMs);

  void clear();

  /** Reads what {@link #expireBefore} will read first, if it reads anything. */
  default void prefetchOldest() {}
}
