package dev.gtflow.simulator;

import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.EventLoop;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** An event loop in virtual time. Random wake-up delays vary how the loops interleave. */
final class SimulatedLoop implements EventLoop {
  private static final long MAX_WAKE_UP_NANOS = 100_000;
  private static final long ACTION_NANOS = 1_000;

  private static final class Timer implements Runnable, Cancellable {
    private @Nullable Runnable action;

    Timer(Runnable action) {
      this.action = action;
    }

    @Override
    public void run() {
      if (action != null) {
        action.run();
      }
    }

    @Override
    public void cancel() {
      action = null;
    }
  }

  private final Simulator simulator;
  private final SimulatedProcess process;
  private final RandomGenerator random;
  private final ArrayDeque<Runnable> actions = new ArrayDeque<>();
  private boolean isAwake;
  private boolean isRunningAction;
  private boolean isClosed;
  private long busyUntilNanos;
  private boolean mayBlock;

  /** The running or blocked action, if that may block. */
  private @Nullable Coroutine coroutine;

  SimulatedLoop(Simulator simulator, SimulatedProcess process) {
    this.simulator = simulator;
    this.process = process;
    this.random = simulator.createRandom();
  }

  @Override
  public long nowNanos() {
    return process.getMonotonicNanos();
  }

  @Override
  public void execute(Runnable action) {
    if (isClosed) {
      return;
    }
    if (isRunningAction) {
      enqueue(action);
    } else {
      // The submitter may have been charged time, which must pass first.
      simulator.schedule(0, () -> enqueue(action));
    }
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable action) {
    Timer timer = new Timer(action);
    simulator.schedule(
        delayNanos,
        () -> {
          if (!isClosed && timer.action != null) {
            enqueue(timer);
          }
        });
    return timer;
  }

  /** A test may call any class between the actions of its process. */
  @Override
  public void checkCurrentThread() {
    if (process.isRunningAction() && !isRunningAction) {
      throw new IllegalStateException(
          "state of one loop was accessed on another loop of its process");
    }
  }

  @Override
  public void permitBlocking() {
    mayBlock = true;
  }

  @Override
  public void awaitCompletion(CompletableFuture<?> future) {
    if (future.isDone() || !process.isAlive()) {
      return;
    }
    Coroutine blocked = coroutine;
    if (blocked == null || !isRunningAction) {
      throw new AssertionError("awaitCompletion was called outside an action that may block");
    }
    CompletableFuture<Void> wakeUp = new CompletableFuture<>();
    future.whenComplete((result, failure) -> wakeUp.complete(null));
    // The action may have been charged time. If it resumed before that, its clock would go back,
    // and what it submits to other loops would overtake what it has submitted already.
    long blockedNanos = simulator.nowNanos();
    wakeUp.thenRun(
        () ->
            simulator.schedule(
                Math.max(0, blockedNanos - simulator.nowNanos())
                    + random.nextLong(MAX_WAKE_UP_NANOS),
                () -> resume(blocked)));
    process.completeAtExit(wakeUp);
    blocked.suspend();
  }

  @Override
  public void close() {
    isClosed = true;
  }

  boolean isClosed() {
    return isClosed;
  }

  Collection<Runnable> getQueuedActions() {
    return actions;
  }

  void enqueue(Runnable action) {
    if (!process.isAlive()) {
      return;
    }
    actions.add(action);
    if (!isAwake) {
      isAwake = true;
      long busyNanos = Math.max(0, busyUntilNanos - simulator.nowNanos());
      simulator.schedule(
          busyNanos + process.reserveCpuNanos() + random.nextLong(MAX_WAKE_UP_NANOS),
          this::runNextAction);
    }
  }

  private void runNextAction() {
    if (!process.isAlive()) {
      actions.clear();
      return;
    }
    if (process.isPaused()) {
      process.runOnResume(
          () -> simulator.schedule(random.nextLong(MAX_WAKE_UP_NANOS), this::runNextAction));
      return;
    }
    isRunningAction = true;
    Runnable action = actions.remove();
    if (mayBlock) {
      coroutine = new Coroutine(simulator);
      leaveAction(coroutine.start(() -> process.runAction(action)));
    } else {
      process.runAction(action);
      leaveAction(/* hasEnded= */ true);
    }
  }

  private void resume(Coroutine blocked) {
    if (process.isAlive() && process.isPaused()) {
      CompletableFuture<Void> wakeUp = new CompletableFuture<>();
      wakeUp.thenRun(() -> simulator.schedule(0, () -> resume(blocked)));
      process.runOnResume(() -> wakeUp.complete(null));
      process.completeAtExit(wakeUp);
    } else {
      isRunningAction = true;
      leaveAction(blocked.resume());
    }
  }

  private void leaveAction(boolean hasEnded) {
    isRunningAction = false;
    if (!hasEnded) {
      return;
    }
    coroutine = null;
    busyUntilNanos = simulator.nowNanos();
    isAwake = !actions.isEmpty();
    if (isAwake) {
      simulator.schedule(ACTION_NANOS + process.reserveCpuNanos(), this::runNextAction);
    }
  }
}
