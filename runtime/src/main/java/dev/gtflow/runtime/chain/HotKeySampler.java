package dev.gtflow.runtime.chain;

import dev.gtflow.protocol.admin.HotKey;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** Estimates a task's most frequent keys from a sample of its latest records. */
final class HotKeySampler {
  private static final int BATCHES_PER_SAMPLE = 32;
  private static final int SAMPLE_COUNT = 200;
  private static final int MAX_KEY_LENGTH = 64;
  private static final int MIN_HOT_SAMPLE_COUNT = 10;
  private static final int MAX_HOT_KEY_COUNT = 3;

  private final Queue<String> samples = new ArrayDeque<>();
  private final RandomGenerator random = new SplittableRandom(0);
  private int batchCount;

  /** Called on the task's loop with the key of each record of a batch. */
  void recordBatch(Object[] keys) {
    if (++batchCount % BATCHES_PER_SAMPLE == 0) {
      addSample(keys[random.nextInt(keys.length)]);
    }
  }

  /**
   * Returns the hottest keys with their shares, or none under an even load. Any thread may call it.
   */
  synchronized List<HotKey> listHotKeys() {
    Map<String, Integer> counts = new TreeMap<>();
    samples.forEach(key -> counts.merge(key, 1, Integer::sum));
    return counts.entrySet().stream()
        .filter(count -> count.getValue() >= MIN_HOT_SAMPLE_COUNT)
        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
        .limit(MAX_HOT_KEY_COUNT)
        .map(
            count ->
                new HotKey(
                    count.getKey().replaceAll("[\\p{Cc}\\p{Cs}]", "?"),
                    100 * count.getValue() / samples.size()))
        .toList();
  }

  private void addSample(Object key) {
    String text;
    try {
      text = String.valueOf(key);
      text = text.substring(0, Math.min(text.length(), MAX_KEY_LENGTH));
    } catch (RuntimeException e) {
      // The key's toString is job code, and a statistic must not fail the record.
      return;
    }
    synchronized (this) {
      if (samples.size() == SAMPLE_COUNT) {
        samples.remove();
      }
      samples.add(text);
    }
  }
}
