package dev.gtflow.testkit;

import dev.gtflow.runtime.chain.CallPort;
import dev.gtflow.runtime.chain.ChainCalls;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** The time of {@code mapAsync} calls. It follows real time only while a future is incomplete. */
final class CallClock implements CallPort {
  private static final Duration MAX_WAIT = Duration.ofMinutes(10);

  private final SplittableRandom random;
  private final Semaphore wakeUps = new Semaphore(0);
  private long nowNanos;

  CallClock(long seed) {
    random = new SplittableRandom(seed);
  }

  /** Waits for the next completion, timeout or retry, and returns false if there will be none. */
  boolean tryAwaitCalls(List<ChainCalls> chains) {
    long dueNanos = chains.stream().mapToLong(ChainCalls::getNextDueNanos).min().orElseThrow();
    if (dueNanos == Long.MAX_VALUE) {
      return false;
    }
    for (ChainCalls calls : chains) {
      if (calls.getWaitNanos() > MAX_WAIT.toNanos()) {
        throw new IllegalStateException(calls.findStallCause().orElse("calls make no progress"));
      }
    }
    if (chains.stream().noneMatch(ChainCalls::hasRunningAttempts) || !tryAwaitWakeUp(dueNanos)) {
      nowNanos = Math.max(nowNanos, dueNanos);
    }
    return true;
  }

  private boolean tryAwaitWakeUp(long dueNanos) {
    try {
      return wakeUps.drainPermits() > 0
          || wakeUps.tryAcquire(dueNanos - nowNanos, TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted while waiting for a call of mapAsync", e);
    }
  }

  @Override
  public long nowNanos() {
    return nowNanos;
  }

  @Override
  public RandomGenerator createRandom() {
    return random.split();
  }

  @Override
  public void wakeUp() {
    wakeUps.release();
  }

  /** A task checkpoints when its calls have nothing else to wait for. */
  @Override
  public void requestCheckpoint() {}
}
