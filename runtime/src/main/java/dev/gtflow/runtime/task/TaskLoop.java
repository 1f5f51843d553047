package dev.gtflow.runtime.task;

import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * A task's view of its loop. It lets the task make progress after every action, hands what the
 * action produced to the main loop in one wake-up, and drops actions once the task has stopped.
 */
public final class TaskLoop implements EventLoop {
  private final EventLoop loop;
  private final EventLoop mainLoop;
  private final Runnable afterEachAction;
  private List<Runnable> outbox = new ArrayList<>();
  private volatile boolean isClosed;

  TaskLoop(EventLoop loop, EventLoop mainLoop, Runnable afterEachAction) {
    this.loop = loop;
    this.mainLoop = mainLoop;
    this.afterEachAction = afterEachAction;
  }

  @Override
  public long nowNanos() {
    return loop.nowNanos();
  }

  @Override
  public void execute(Runnable action) {
    loop.execute(() -> runAction(action));
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable action) {
    return loop.schedule(delayNanos, () -> runAction(action));
  }

  @Override
  public void checkCurrentThread() {
    loop.checkCurrentThread();
  }

  @Override
  public void close() {
    closeAfter(() -> {});
  }

  /**
   * Drops the waiting actions and ends the loop with {@code lastAction}. Any thread may call it.
   */
  void closeAfter(Runnable lastAction) {
    isClosed = true;
    loop.execute(lastAction);
    loop.close();
  }

  void executeOnMainLoop(Runnable action) {
    loop.checkCurrentThread();
    outbox.add(action);
  }

  /** Starts an operation that never fails on the main loop; its result arrives on this loop. */
  <R> CompletableFuture<R> callMainLoop(Supplier<CompletableFuture<R>> operation) {
    CompletableFuture<R> result = new CompletableFuture<>();
    executeOnMainLoop(
        () -> operation.get().thenAccept(value -> execute(() -> result.complete(value))));
    return result;
  }

  /** Like {@link #callMainLoop}, but the operation overlaps the rest of the caller's action. */
  <R> CompletableFuture<R> callMainLoopNow(Supplier<CompletableFuture<R>> operation) {
    CompletableFuture<R> result = callMainLoop(operation);
    flushOutbox();
    return result;
  }

  private void runAction(Runnable action) {
    if (!isClosed) {
      action.run();
      // Acknowledgments and released output must not wait for the user code that runs next.
      flushOutbox();
      afterEachAction.run();
      flushOutbox();
    }
  }

  private void flushOutbox() {
    if (!outbox.isEmpty()) {
      List<Runnable> actions = outbox;
      outbox = new ArrayList<>();
      mainLoop.execute(() -> runOutbox(actions));
    }
  }

  private void runOutbox(List<Runnable> actions) {
    for (int index = 0; index < actions.size() && !isClosed; index++) {
      actions.get(index).run();
    }
  }
}
