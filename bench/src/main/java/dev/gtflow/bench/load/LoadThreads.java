package dev.gtflow.bench.load;

import dev.gtflow.bench.check.Violations;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;

/** A group of threads whose exceptions and timeouts are violations. */
final class LoadThreads {
  /** The body of a thread. */
  interface Body {
    void run() throws IOException, InterruptedException;
  }

  private final Violations violations;
  private final List<Thread> threads = new CopyOnWriteArrayList<>();
  private volatile boolean isInterrupted;
  private long exitedCpuNanos;

  LoadThreads(Violations violations) {
    this.violations = violations;
  }

  void startThread(String name, Body body) {
    Thread thread = new Thread(() -> runBody(body), name);
    thread.setDaemon(true);
    threads.add(thread);
    thread.start();
  }

  boolean isRunning() {
    return !threads.isEmpty();
  }

  /** Returns whether all threads exited within {@code timeout}. */
  boolean joinThreads(Duration timeout) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    for (Thread thread : threads) {
      TimeUnit.NANOSECONDS.timedJoin(thread, deadlineNanos - System.nanoTime());
    }
    List<String> names = threads.stream().map(Thread::getName).toList();
    if (!names.isEmpty()) {
      violations.add(names + " did not finish within " + timeout.toSeconds() + " s");
    }
    return names.isEmpty();
  }

  void interruptThreads() {
    isInterrupted = true;
    threads.forEach(Thread::interrupt);
  }

  synchronized long getCpuNanos() {
    return exitedCpuNanos + threads.stream().mapToLong(LoadThreads::getThreadCpuNanos).sum();
  }

  private void runBody(Body body) {
    try {
      body.run();
    } catch (IOException | InterruptedException | RuntimeException | Error e) {
      if (!isInterrupted) {
        violations.add(Thread.currentThread().getName() + " failed: " + e);
      }
    } finally {
      recordExit();
    }
  }

  private synchronized void recordExit() {
    exitedCpuNanos += getThreadCpuNanos(Thread.currentThread());
    threads.remove(Thread.currentThread());
  }

  private static long getThreadCpuNanos(Thread thread) {
    return ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.getId());
  }
}
