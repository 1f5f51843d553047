package dev.gtflow.bench.load;

import java.util.concurrent.TimeUnit;

/** The time since the start of a load. */
public record LoadClock(long originNanos, long originUnixMillis) {
  public static LoadClock startAt(long unixMillis) {
    long delayNanos = TimeUnit.MILLISECONDS.toNanos(unixMillis - System.currentTimeMillis());
    return new LoadClock(System.nanoTime() + delayNanos, unixMillis);
  }

  public long getElapsedNanos() {
    return System.nanoTime() - originNanos;
  }

  public void sleepUntil(long elapsedNanos) throws InterruptedException {
    TimeUnit.NANOSECONDS.sleep(elapsedNanos - getElapsedNanos());
  }
}
