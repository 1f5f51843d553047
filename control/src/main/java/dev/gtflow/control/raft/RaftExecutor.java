package dev.gtflow.control.raft;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.control.metadata.Timeouts;
import dev.gtflow.protocol.env.EventLoop;
import io.microraft.executor.RaftNodeExecutor;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Runs MicroRaft on the main loop. After a task that changed the store, it holds back that task's
 * messages and all further tasks until the change is durable. Other servers thus observe the same
 * behaviour as with a blocking store, while the main loop stays free.
 */
final class RaftExecutor implements RaftNodeExecutor {
  /** MicroRaft's timers with at least this delay are dropped. */
  static final int DISABLED_TIMER_SECONDS = 3600;

  private static final int MAX_QUEUED_TASK_COUNT = 8192;

  private final EventLoop loop;
  private final DiskRaftStore store;
  private final Timeouts timeouts;
  private final Runnable afterTask;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private boolean isActive;

  /** {@code afterTask} runs when a task has ended and its changes are durable. */
  RaftExecutor(EventLoop loop, DiskRaftStore store, Timeouts timeouts, Runnable afterTask) {
    this.loop = loop;
    this.store = store;
    this.timeouts = timeouts;
    this.afterTask = afterTask;
  }

  /** Returns whether inbound messages must be dropped, because the disk does not keep up. */
  boolean isFull() {
    return tasks.size() >= MAX_QUEUED_TASK_COUNT;
  }

  /** Returns how long a task that changes the store may hold back its messages. */
  long getWriteNanos() {
    return store.getWriteNanos();
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (!isActive) {
      isActive = true;
      loop.execute(this::runTasks);
    }
  }

  @Override
  public void submit(Runnable task) {
    execute(task);
  }

  @Override
  public void schedule(Runnable task, long delay, TimeUnit unit) {
    if (unit.toSeconds(delay) < DISABLED_TIMER_SECONDS) {
      // The remaining timer resends entries after a fixed 1 s; make that one heartbeat interval.
      long delayNanos = unit.toMillis(delay) * timeouts.getHeartbeatNanos() / SECONDS.toMillis(1);
      loop.schedule(delayNanos, () -> execute(task));
    }
  }

  private void runTasks() {
    for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
      task.run();
      if (store.hasChanges()) {
        store.writeChanges(
            () -> {
              afterTask.run();
              runTasks();
            });
        return;
      }
      afterTask.run();
    }
    isActive = false;
  }
}
