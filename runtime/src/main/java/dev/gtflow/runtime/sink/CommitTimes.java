package dev.gtflow.runtime.sink;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Maps commit times to offsets. Entries thin out with age, so years take a few thousand. */
final class CommitTimes {
  /** An entry's time exceeds that of its records by less than this fraction of their age. */
  private static final int AGE_PER_RESOLUTION = 100;

  private static final int ADDITIONS_PER_THINNING = 256;

  /** The records before each offset were committed at or before its time. */
  private final NavigableMap<Long, Long> offsetsByMillis = new TreeMap<>();

  private int additionCount;

  void addCommit(long timeMillis, long endOffset) {
    offsetsByMillis.put(timeMillis, endOffset);
    if (++additionCount % ADDITIONS_PER_THINNING == 0) {
      thinEntries();
    }
  }

  /** Returns an offset before which all records were committed before {@code timeMillis}. */
  long findOffset(long timeMillis) {
    Map.Entry<Long, Long> entry = offsetsByMillis.lowerEntry(timeMillis);
    return entry == null ? 0 : entry.getValue();
  }

  Map<Long, Long> getEntries() {
    return offsetsByMillis;
  }

  void removeEntriesUpTo(long offset) {
    while (!offsetsByMillis.isEmpty() && offsetsByMillis.firstEntry().getValue() <= offset) {
      offsetsByMillis.pollFirstEntry();
    }
  }

  /**
   * Keeps the last entry of each aligned interval. Intervals only double, so errors do not add up.
   */
  private void thinEntries() {
    long lastMillis = offsetsByMillis.lastKey();
    for (long millis : List.copyOf(offsetsByMillis.headMap(lastMillis).keySet())) {
      long width = Long.highestOneBit(Math.max(1, (lastMillis - millis) / AGE_PER_RESOLUTION));
      if (millis / width == requireNonNull(offsetsByMillis.higherKey(millis)) / width) {
        offsetsByMillis.remove(millis);
      }
    }
  }
}
