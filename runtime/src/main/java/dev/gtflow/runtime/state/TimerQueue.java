package dev.gtflow.runtime.state;

/** The deadlines of one timer, over all keys. */
public interface TimerQueue {
  /** Returns a time before which no key is due, or {@link Long#MAX_VALUE}. */
  long getNextDeadline();

  /** Selects a key that is due at {@code timeMillis} and cancels its deadline, or returns false. */
  boolean trySelectDueKey(long timeMillis);
}
