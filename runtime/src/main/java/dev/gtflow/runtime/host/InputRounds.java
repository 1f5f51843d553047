package dev.gtflow.runtime.host;

/**
 * Counts a source task's batches in each round, the interval around a tick. A producer with
 * hundreds of tasks, or with another clock, may reach some of them late, and a batch that misses
 * its tick would wait for a whole interval. See journal/late-batches.md.
 */
final class InputRounds {
  private long roundIndex = Long.MIN_VALUE;
  private int batchCount;
  private int previousCount;
  private int expectedCount;

  void recordBatch(long index) {
    advanceTo(index);
    batchCount++;
  }

  /** Returns whether round {@code index} has had fewer batches than each of the two before it. */
  boolean isIncomplete(long index) {
    advanceTo(index);
    return batchCount < expectedCount;
  }

  private void advanceTo(long index) {
    if (index != roundIndex) {
      int lastCount = index == roundIndex + 1 ? batchCount : 0;
      expectedCount = Math.min(previousCount, lastCount);
      previousCount = lastCount;
      batchCount = 0;
      roundIndex = index;
    }
  }
}
