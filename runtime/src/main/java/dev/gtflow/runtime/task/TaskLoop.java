package dev.gtflow.runtime.task;

import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.env.ThreadSample;
import dev.gtflow.runtime.guard.HeapReserve;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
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

  /** Completed by a stop, to end the {@link #awaitCompletion} that may block the loop. */
  private volatile CompletableFuture<Void> wakeUp = CompletableFuture.completedFuture(null);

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
  public void permitBlocking() {
    loop.permitBlocking();
  }

  /** Throws a {@link TaskStoppedError} if the task is stopped first. */
  @Override
  public void awaitCompletion(CompletableFuture<?> future) {
    if (future.isDone()) {
      return;
    }
    flushOutbox();
    CompletableFuture<Void> ended = new CompletableFuture<>();
    wakeUp = ended;
    future.whenComplete((result, failure) -> ended.complete(null));
    if (!isClosed) {
      loop.awaitCompletion(ended);
    }
    if (!future.isDone()) {
      isClosed = true;
      throw new TaskStoppedError();
    }
  }

  @Override
  public void checkCurrentThread() {
    loop.checkCurrentThread();
  }

  @Override
  public ThreadSample sampleThread() {
    return loop.sampleThread();
  }

  @Override
  public void close() {
    markClosed();
    loop.close();
  }

  /**
   * Drops the waiting actions and ends the loop with {@code lastAction}. Any thread may call it.
   */
  CompletableFuture<Void> closeAfter(Runnable lastAction) {
    markClosed();
    CompletableFuture<Void> closed = new CompletableFuture<>();
    loop.execute(
        () -> {
          lastAction.run();
          // A thread that has ended still refers to this loader, and so to the job's static fields.
          Thread.currentThread().setContextClassLoader(TaskLoop.class.getClassLoader());
          closed.complete(null);
        });
    loop.close();
    return closed;
  }

  void executeOnMainLoop(Runnable action) {
    loop.checkCurrentThread();
    outbox.add(action);
  }

  /** Unlike with {@link #executeOnMainLoop}, {@code action} also runs if the task has stopped. */
  void forceOnMainLoop(Runnable action) {
    mainLoop.execute(action);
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

  public static <T> CompletableFuture<Void> awaitAll(
      Collection<T> targets, Function<T, CompletableFuture<Void>> operation) {
    return CompletableFuture.allOf(
        targets.stream().map(operation).toArray(CompletableFuture<?>[]::new));
  }

  boolean isClosed() {
    return isClosed;
  }

  private void runAction(Runnable action) {
    HeapReserve.awaitRecovery(this::isClosed);
    if (isClosed) {
      return;
    }
    try {
      action.run();
      // Acknowledgments and released output must not wait for the user code that runs next.
      flushOutbox();
      afterEachAction.run();
      flushOutbox();
    } catch (TaskStoppedError e) {
      // Only the action that releases the task's memory will still run.
    }
  }

  private void markClosed() {
    isClosed = true;
    wakeUp.complete(null);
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
