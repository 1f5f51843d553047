package dev.gtflow.protocol.env;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Runs actions one at a time, so that the state they share needs no locks. Any thread may submit;
 * one thread's submissions run in order. An action that throws halts the process.
 */
public interface EventLoop extends Executor {
  /** Returns monotonic, non-negative time, comparable among the loops of one process. */
  long nowNanos();

  /** Runs {@code action} on this loop after at least {@code delayNanos}. */
  Cancellable schedule(long delayNanos, Runnable action);

  /**
   * Returns the time until the clock's next multiple of {@code intervalNanos}. Periodic work that
   * is aligned in this way shares its wake-ups, also between the processes of a machine.
   */
  default long getAlignedDelayNanos(long intervalNanos) {
    return intervalNanos - Math.floorMod(nowNanos(), intervalNanos);
  }

  /**
   * Throws an {@link IllegalStateException} if the caller runs on another loop or thread. It costs
   * one comparison; call it for each message or batch, not for each record.
   */
  void checkCurrentThread();

  /**
   * Allows the actions that start from now on to call {@link #awaitCompletion}. A simulation runs
   * those on another thread, which is slow.
   */
  default void permitBlocking() {}

  /**
   * Blocks the running action, and so this loop, until another loop completes {@code future}. It
   * ignores interrupts and the future's failure. In a killed simulated process it returns earlier.
   */
  default void awaitCompletion(CompletableFuture<?> future) {
    future.handle((result, failure) -> true).join();
  }

  /** Observes this loop's thread without stopping it. Any thread may call this. */
  default ThreadSample sampleThread() {
    return ThreadSample.UNKNOWN;
  }

  /** Runs the actions already submitted, drops timers and ignores later submissions. */
  void close();
}
