package dev.gtflow.runtime.host;

import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.env.Network;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.metrics.PhaseTimer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Holds a task's actions on the main loop, and decides when to wake the task. Batched input waits
 * for the next tick, so one wake-up processes it and checkpoints it. An idle task has no ticks.
 * Under a latency target, input and changes also cause early ticks.
 */
final class TaskMailbox {
  private static final long MAX_PENDING_BYTES = 64 << 20;
  private static final int ACTION_OVERHEAD_BYTES = 256;

  /** Input is processed after this much is admitted, while admission has left it in the cache. */
  private static final int BYTES_PER_DELIVERY = 256 << 10;

  /** A loop that polls its sockets rarely may find the next input only when this timer fires. */
  private static final int MAX_IDLE_TICK_COUNT = 4;

  private record HeldAction(Runnable action, int byteCount) {}

  private record Recipient(Executor taskLoop, Runnable onTick) {}

  private final EventLoop mainLoop;
  private final TickSchedule ticks;
  private final int wakeUpBytes;
  private final InputRounds rounds = new InputRounds();
  private final PhaseTimer arrivalTimer;

  /** Held here or queued on the task's loop, which may be blocked in user code. */
  private final AtomicLong pendingBytes = new AtomicLong();

  private List<HeldAction> heldActions = new ArrayList<>();
  private volatile long tickIntervalNanos;
  private long heldBytes;

  /** Absent while the task restores. */
  private @Nullable Recipient recipient;

  private long openNanos;
  private boolean isTickScheduled;
  private boolean isTickRequested;
  private int idleTickCount;
  private boolean isDeliveryScheduled;
  private LatencyBudget budget = LatencyBudget.UNLIMITED;
  private long lastTickNanos = Network.NEVER;
  private boolean isEarlyTickScheduled;

  /** Runs while a tick waits for the rest of its round's batches. */
  private @Nullable Cancellable lateTickTimer;

  TaskMailbox(EventLoop mainLoop, TickSchedule ticks, int wakeUpBytes, Metrics metrics) {
    arrivalTimer = new PhaseTimer(metrics, "input", "arrival in its round");
    this.mainLoop = mainLoop;
    this.ticks = ticks;
    tickIntervalNanos = ticks.intervalNanos();
    this.wakeUpBytes = wakeUpBytes;
  }

  /** Starts delivering, once the task has restored its state. */
  void open(Executor taskLoop, Runnable onTick) {
    recipient = new Recipient(taskLoop, onTick);
    openNanos = mainLoop.nowNanos();
    scheduleDelivery();
  }

  void setLatencyBudget(LatencyBudget newBudget) {
    budget = newBudget;
  }

  /** Returns false, without adding the action, if the mailbox is full. */
  boolean offer(Runnable action, int byteCount, boolean isBatched) {
    if (pendingBytes.get() >= MAX_PENDING_BYTES) {
      return false;
    }
    add(action, byteCount, isBatched);
    return true;
  }

  /** Adds an action regardless of the bound. It is for rare events that nobody would repeat. */
  void add(Runnable action, int byteCount, boolean isBatched) {
    mainLoop.checkCurrentThread();
    heldActions.add(new HeldAction(action, byteCount + ACTION_OVERHEAD_BYTES));
    heldBytes += byteCount + ACTION_OVERHEAD_BYTES;
    pendingBytes.addAndGet(byteCount + ACTION_OVERHEAD_BYTES);
    if (isBatched && byteCount > 0) {
      scheduleTick();
      recordBatch();
    } else if (isBatched) {
      // An acknowledgment or a probe has no records that a latency target would apply to.
      scheduleRegularTick();
    }
    if (!isBatched || heldBytes >= wakeUpBytes) {
      scheduleDelivery();
    }
  }

  /** Returns the latest tick's interval, with its extension. Any thread may call it. */
  long getTickIntervalNanos() {
    return tickIntervalNanos;
  }

  boolean isOpen() {
    return recipient != null;
  }

  void scheduleTick() {
    scheduleRegularTick();
    if (isOpen() && !isEarlyTickScheduled && budget.windowNanos() < ticks.intervalNanos()) {
      isEarlyTickScheduled = true;
      mainLoop.schedule(
          ticks.getEarlyDelayNanos(budget, mainLoop.nowNanos(), lastTickNanos),
          this::handleEarlyTimer);
    }
  }

  private void handleEarlyTimer() {
    isEarlyTickScheduled = false;
    deliverTickIfRequested();
  }

  private void scheduleRegularTick() {
    isTickRequested = isOpen();
    startTickTimer();
  }

  private void startTickTimer() {
    if (isOpen() && !isTickScheduled) {
      isTickScheduled = true;
      tickIntervalNanos = ticks.getExtendedIntervalNanos();
      long nowNanos = mainLoop.nowNanos();
      mainLoop.schedule(ticks.getDelayNanos(nowNanos, nowNanos - openNanos), this::handleTickTimer);
    }
  }

  private void handleTickTimer() {
    isTickScheduled = false;
    if (lateTickTimer == null
        && tickIntervalNanos == ticks.intervalNanos()
        && rounds.isIncomplete(ticks.getRoundIndex(mainLoop.nowNanos()))) {
      lateTickTimer = mainLoop.schedule(ticks.intervalNanos() / 2, this::deliverLateTick);
    } else {
      deliverTickIfRequested();
    }
    if (idleTickCount++ < MAX_IDLE_TICK_COUNT) {
      startTickTimer();
    }
  }

  private void recordBatch() {
    if (ticks.roundPhaseNanos() > 0) {
      long nowNanos = mainLoop.nowNanos();
      arrivalTimer.recordNanos(
          Math.floorMod(ticks.getRoundTimeNanos(nowNanos), ticks.intervalNanos()));
      rounds.recordBatch(ticks.getRoundIndex(nowNanos));
      if (lateTickTimer != null && !rounds.isIncomplete(ticks.getRoundIndex(nowNanos))) {
        lateTickTimer.cancel();
        deliverLateTick();
      }
    }
  }

  private void deliverLateTick() {
    lateTickTimer = null;
    deliverTickIfRequested();
  }

  private void deliverTickIfRequested() {
    if (isTickRequested) {
      isTickRequested = false;
      idleTickCount = 0;
      lastTickNanos = mainLoop.nowNanos();
      heldActions.add(new HeldAction(Objects.requireNonNull(recipient).onTick(), 0));
      deliverHeldActions();
    }
  }

  /** Delivers after the main loop's present batch of messages, which then share the wake-up. */
  private void scheduleDelivery() {
    if (isOpen() && !isDeliveryScheduled) {
      isDeliveryScheduled = true;
      mainLoop.execute(
          () -> {
            isDeliveryScheduled = false;
            deliverHeldActions();
          });
    }
  }

  private void deliverHeldActions() {
    List<HeldAction> actions = heldActions;
    heldActions = new ArrayList<>();
    heldBytes = 0;
    int firstIndex = 0;
    long byteCount = 0;
    for (int index = 0; index < actions.size(); index++) {
      byteCount += actions.get(index).byteCount();
      if (byteCount >= BYTES_PER_DELIVERY || index == actions.size() - 1) {
        deliverActions(actions.subList(firstIndex, index + 1), byteCount);
        firstIndex = index + 1;
        byteCount = 0;
      }
    }
  }

  private void deliverActions(List<HeldAction> actions, long byteCount) {
    Objects.requireNonNull(recipient)
        .taskLoop()
        .execute(
            () -> {
              pendingBytes.addAndGet(-byteCount);
              actions.forEach(held -> held.action().run());
            });
  }
}
