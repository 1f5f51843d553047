package dev.gtflow.api.library;

import java.time.Instant;

/**
 * The event-time range of a window result, from {@code startMillis} to just before {@code
 * endMillis}. Every record is in exactly one result, but a range may have several results.
 */
public record Window(long startMillis, long endMillis, Trigger trigger) {
  public Instant getStart() {
    return Instant.ofEpochMilli(startMillis);
  }

  public Instant getEnd() {
    return Instant.ofEpochMilli(endMillis);
  }

  /** Why the result was emitted. */
  public enum Trigger {
    /** A record of the same key had a time at or after the window's end. */
    LATER_RECORD,
    /** The key had no record for the idle timeout. */
    IDLE_TIMEOUT,
    /**
     * The records were out of sequence: one that was too old for the key's open window, or those of
     * a window that the key's next records showed to be ahead of its time.
     */
    LATE_RECORD,
    /** All records before the window's end have arrived, so this is its only result. */
    COMPLETE
  }
}
