package dev.gtflow.protocol.system;

import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.env.ThreadSample;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An {@link EventLoop} on a single-threaded executor, which by itself would swallow failures. */
public final class ExecutorLoop implements EventLoop {
  private static final Logger LOG = LoggerFactory.getLogger(ExecutorLoop.class);
  private static final long ORIGIN_NANOS = Math.min(0, System.nanoTime());

  private final ScheduledExecutorService executor;
  private final Runnable shutdown;
  private final Consumer<Throwable> haltHandler;

  /** Known from the first action on. */
  private volatile @Nullable Thread thread;

  public ExecutorLoop(
      ScheduledExecutorService executor, Runnable shutdown, Consumer<Throwable> haltHandler) {
    this.executor = executor;
    this.shutdown = shutdown;
    this.haltHandler = haltHandler;
  }

  @Override
  public long nowNanos() {
    return System.nanoTime() - ORIGIN_NANOS;
  }

  @Override
  public void execute(Runnable action) {
    try {
      executor.execute(() -> runAction(action));
    } catch (RejectedExecutionException e) {
      LOG.trace("a closed loop ignored an action", e);
    }
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable action) {
    try {
      Future<?> timer =
          executor.schedule(() -> runAction(action), delayNanos, TimeUnit.NANOSECONDS);
      return () -> timer.cancel(false);
    } catch (RejectedExecutionException e) {
      return Cancellable.NONE;
    }
  }

  @Override
  public void checkCurrentThread() {
    Thread expected = thread;
    if (expected != null && !expected.equals(Thread.currentThread())) {
      throw new IllegalStateException(
          "state of thread "
              + expected.getName()
              + " was accessed on thread "
              + Thread.currentThread().getName());
    }
  }

  @Override
  @SuppressWarnings("deprecation") // Thread.threadId needs Java 19.
  public ThreadSample sampleThread() {
    Thread target = thread;
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    // Without a stack trace, this needs no safepoint.
    ThreadInfo info = target == null ? null : threads.getThreadInfo(target.getId());
    return info == null
        ? ThreadSample.UNKNOWN
        : new ThreadSample(
            threads.getThreadCpuTime(info.getThreadId()),
            info.getThreadState() != Thread.State.RUNNABLE || info.isInNative());
  }

  @Override
  public void close() {
    shutdown.run();
  }

  private void runAction(Runnable action) {
    if (thread == null) {
      thread = Thread.currentThread();
    }
    try {
      action.run();
    } catch (RuntimeException | Error e) {
      haltHandler.accept(e);
    }
  }
}
