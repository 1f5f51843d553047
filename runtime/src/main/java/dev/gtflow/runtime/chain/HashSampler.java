package dev.gtflow.runtime.chain;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Text;
import dev.gtflow.protocol.range.HashRange;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Samples the routing hashes of a task's latest keys. The rate is per time and not per record, so
 * the cost is constant, and slow job code is sampled as well as fast code.
 */
final class HashSampler {
  private static final int SAMPLE_INTERVAL_MILLIS = 4;
  private static final int MAX_SAMPLES_PER_BATCH = 16;
  private static final int CAPACITY = 1024;
  private static final int QUANTILE_COUNT = 32;

  private final HashRange range;
  private final int[] hashes = new int[CAPACITY];
  private final Encoder keyEncoder = new Encoder();
  private final RandomGenerator random = new SplittableRandom(0);
  private long sampleMillis;
  private long sampleCount;
  private long quantileSampleCount;
  private List<Long> quantiles = List.of();

  HashSampler(HashRange range) {
    this.range = range;
  }

  /** Called on the task's loop with the key of each record of a batch. */
  void recordBatch(Object[] keys, Codec<Object> keyCodec, long timeMillis) {
    if (Math.abs(timeMillis - sampleMillis) >= SAMPLE_INTERVAL_MILLIS) {
      addSamples(keys, keyCodec, timeMillis);
    }
  }

  /**
   * Returns ascending hashes at equal steps of the samples, or none if there are too few. Any
   * thread may call it.
   */
  synchronized List<Long> listQuantiles() {
    if (sampleCount >= QUANTILE_COUNT && sampleCount != quantileSampleCount) {
      long[] sorted =
          Arrays.stream(hashes, 0, (int) Math.min(CAPACITY, sampleCount))
              .mapToLong(Integer::toUnsignedLong)
              .sorted()
              .toArray();
      quantileSampleCount = sampleCount;
      quantiles =
          IntStream.range(0, QUANTILE_COUNT)
              .mapToObj(index -> sorted[index * sorted.length / QUANTILE_COUNT])
              .toList();
    }
    return quantiles;
  }

  private void addSamples(Object[] keys, Codec<Object> keyCodec, long timeMillis) {
    long dueCount = Math.abs(timeMillis - sampleMillis) / SAMPLE_INTERVAL_MILLIS;
    sampleMillis = timeMillis;
    long count = Math.min(dueCount, Math.min(keys.length, MAX_SAMPLES_PER_BATCH));
    for (int index = 0; index < count; index++) {
      Text key;
      try {
        key = KeyEncoding.encodeKey(keys[random.nextInt(keys.length)], keyCodec, keyEncoder);
      } catch (RuntimeException e) {
        // The codec may be job code, and a statistic must not fail the record.
        return;
      }
      addHash(KeyEncoding.computeRoutingHash(key));
    }
  }

  /** A foreign key is about to be rejected. */
  private synchronized void addHash(int hash) {
    if (range.containsHash(hash)) {
      hashes[(int) (sampleCount++ % CAPACITY)] = hash;
    }
  }
}
