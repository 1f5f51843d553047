package dev.gtflow.simulator;

import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * An action that can be suspended in the middle. It has a thread of its own, but runs only while
 * the simulator's thread waits for it, so runs stay deterministic.
 */
final class Coroutine {
  /** A simulator has no end, so a suspended action must find out that its test is over. */
  private static final long ABANDONED_TIMEOUT_SECONDS = 120;

  private static final Executor THREADS =
      Executors.newCachedThreadPool(
          action -> {
            Thread thread = new Thread(action, "simulated-blocking-loop");
            thread.setDaemon(true);
            return thread;
          });

  private final Simulator simulator;
  private final Semaphore actionTurn = new Semaphore(0);
  private final Semaphore simulatorTurn = new Semaphore(0);
  private @Nullable Throwable failure;
  private volatile boolean isFinished;

  Coroutine(Simulator simulator) {
    this.simulator = simulator;
  }

  /** Runs {@code action} until it ends or suspends itself, and returns whether it has ended. */
  boolean start(Runnable action) {
    ClassLoader loader = Thread.currentThread().getContextClassLoader();
    THREADS.execute(
        () -> {
          Thread.currentThread().setContextClassLoader(loader);
          try {
            action.run();
          } catch (RuntimeException | Error e) {
            failure = e;
          } finally {
            Thread.currentThread().setContextClassLoader(null);
            isFinished = true;
            simulatorTurn.release();
          }
        });
    return awaitTurn();
  }

  /** Like {@link #start}, for the rest of a suspended action. */
  boolean resume() {
    if (isFinished) {
      throw new AssertionError(
          "the simulator ran no event for " + ABANDONED_TIMEOUT_SECONDS + " s of a blocked action");
    }
    actionTurn.release();
    return awaitTurn();
  }

  /** Called by the action. Returns when it is resumed, or when its simulator is no longer used. */
  void suspend() {
    boolean wasInterrupted = Thread.interrupted();
    simulatorTurn.release();
    try {
      long traceHash;
      do {
        traceHash = simulator.getTraceHash();
      } while (!actionTurn.tryAcquire(ABANDONED_TIMEOUT_SECONDS, TimeUnit.SECONDS)
          && traceHash != simulator.getTraceHash());
    } catch (InterruptedException e) {
      throw new AssertionError("another thread has interrupted a suspended action", e);
    }
    if (wasInterrupted) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean awaitTurn() {
    simulatorTurn.acquireUninterruptibly();
    if (failure instanceof Error error) {
      throw error;
    } else if (failure instanceof RuntimeException exception) {
      throw exception;
    }
    return isFinished;
  }
}
