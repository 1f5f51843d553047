package dev.gtflow.protocol.read;

/**
 * The consecutive records of a sink partition that one epoch wrote. Epochs and offsets repeat when
 * all disks return to an older state, but a random {@code historyId} does not.
 */
public record HistoryRun(long firstOffset, int historyId) {
  /** The id of the records that release 0.1.0 wrote. */
  public static final int INITIAL_HISTORY_ID = 0;
}
