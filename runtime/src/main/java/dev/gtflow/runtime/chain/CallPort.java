package dev.gtflow.runtime.chain;

import java.util.random.RandomGenerator;

/** What the {@code mapAsync} stages of a chain need from the task or the test that runs it. */
public interface CallPort {
  /** Returns the monotonic time of timeouts and backoffs. */
  long nowNanos();

  /** Creates a generator whose values differ from those of every other task and epoch. */
  RandomGenerator createRandom();

  /** Causes a call of {@link OperatorChain#runResumptions}. Any thread may call this. */
  void wakeUp();

  /** Checkpoints before the next tick. */
  void requestCheckpoint();
}
