package dev.gtflow.cli.records;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.locks.LockSupport;

/** Paces one thread. It reads the clock about once a millisecond, whatever the rate. */
final class RateLimiter {
  private static final long MAX_BURST_NANOS = SECONDS.toNanos(1);

  private final long permitsPerStep;
  private final long stepNanos;
  private long availablePermits;
  private long nextStepNanos = System.nanoTime();

  RateLimiter(double permitsPerSecond, long initialPermits) {
    permitsPerStep = (long) Math.ceil(permitsPerSecond / 1000);
    stepNanos = (long) (permitsPerStep * 1e9 / permitsPerSecond);
    availablePermits = initialPermits;
  }

  void acquirePermit() {
    if (availablePermits == 0) {
      while (nextStepNanos - System.nanoTime() > 0) {
        LockSupport.parkNanos(nextStepNanos - System.nanoTime());
      }
      nextStepNanos = Math.max(nextStepNanos, System.nanoTime() - MAX_BURST_NANOS) + stepNanos;
      availablePermits = permitsPerStep;
    }
    availablePermits--;
  }
}
