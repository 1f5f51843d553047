package dev.gtflow.simulation.jobs;

import java.util.random.RandomGenerator;

/** Skewed keys: half of the draws follow Zipf's law, and the others are uniform. */
public record KeyDistribution(int keyCount) {
  private static final int KEYS_PER_RATE_FACTOR = 100;

  int drawIndex(RandomGenerator random) {
    return random.nextBoolean()
        ? (int) Math.pow(keyCount + 1, random.nextDouble()) - 1
        : random.nextInt(keyCount);
  }

  /** Returns by how much input must be faster than usual to reach most keys within one run. */
  public int getRateFactor() {
    return 1 + keyCount / KEYS_PER_RATE_FACTOR;
  }

  /** Returns a few lines, or sometimes a burst. */
  int drawLineCount(RandomGenerator random) {
    return random.nextInt(getRateFactor() * (random.nextInt(10) == 0 ? 40 : 5));
  }
}
