package dev.gtflow.connectors;

import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;

/** Repeats a round of input on a thread, so that faults find records in flight. */
public final class BackgroundLoad implements AutoCloseable {
  private final FutureTask<Void> task;
  private volatile int roundCount;
  private volatile boolean isStopped;

  public BackgroundLoad(Runnable round) {
    task =
        new FutureTask<>(
            () -> {
              while (!isStopped) {
                round.run();
                roundCount++;
                Thread.sleep(20);
              }
              return null;
            });
    new Thread(task, "load").start();
  }

  public int getRoundCount() {
    return roundCount;
  }

  /** Returns the final round count. */
  public int stopLoad() throws Exception {
    close();
    task.get(ChildProcess.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    return roundCount;
  }

  @Override
  public void close() {
    isStopped = true;
  }
}
