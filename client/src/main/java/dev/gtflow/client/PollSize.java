package dev.gtflow.client;

/**
 * Limits a group member's poll to what it processes in a given time. A backlog's blocks could
 * otherwise outlast a slow member's timeout, and it would never commit.
 */
public final class PollSize {
  /** Also the least, so that a fixed cost of each poll is still shared by many records. */
  public static final int INITIAL_RECORD_COUNT = 100;

  private static final int MAX_RECORD_COUNT = 1 << 20;
  private static final int MAX_GROWTH_FACTOR = 8;

  private PollSize() {}

  /** Returns the next limit, after a member took {@code elapsedMillis} for {@code recordCount}. */
  public static int computeLimit(
      int limit, int recordCount, long elapsedMillis, long targetMillis) {
    // A short poll may include a wait for records, so it says nothing about the member's speed.
    if (recordCount < limit && (elapsedMillis <= targetMillis || recordCount == 0)) {
      return limit;
    }
    long fittingCount = recordCount * targetMillis / Math.max(1, elapsedMillis);
    long maxCount = Math.min(MAX_RECORD_COUNT, (long) limit * MAX_GROWTH_FACTOR);
    return (int) Math.max(INITIAL_RECORD_COUNT, Math.min(fittingCount, maxCount));
  }
}
