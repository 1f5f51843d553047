package dev.gtflow.bench.workload;

import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/**
 * Selects trucks. A sliding tenth of them is busy, and is replaced within a minute; the busiest of
 * those get 31 times the events of the least busy. 2% of the events go to uniformly chosen trucks.
 */
final class BusySet {
  private static final double REPLACEMENT_NANOS = (double) TimeUnit.MINUTES.toNanos(1);
  private static final int WEIGHT_CLASS_COUNT = 5;

  private final int truckCount;
  private final int busyCount;
  private final SplittableRandom random;

  BusySet(int truckCount, SplittableRandom random) {
    this.truckCount = truckCount;
    this.random = random;
    busyCount = Math.max(1, truckCount / 10);
  }

  int selectTruck(long nowNanos) {
    if (random.nextInt(50) == 0) {
      return random.nextInt(truckCount);
    }
    long firstIndex = (long) ((double) nowNanos / REPLACEMENT_NANOS * busyCount);
    int index = (int) ((firstIndex + random.nextInt(busyCount)) % truckCount);
    // Clearing low bits favors the same trucks for as long as they are busy.
    return index & (-1 << random.nextInt(WEIGHT_CLASS_COUNT));
  }
}
