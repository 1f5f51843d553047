package dev.gtflow.runtime.query;

import dev.gtflow.api.internal.graph.JobGraph;
import dev.gtflow.protocol.cluster.JobState;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.runtime.node.TaskErrors;
import dev.gtflow.runtime.spec.TaskSpec;
import dev.gtflow.runtime.state.KeyedStore;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The queries of one epoch of a task. They bypass its mailbox, since a delivery would also release
 * the input that waits for the next tick, and its loop, where they would wait for a time slice.
 */
public final class TaskQueries {
  /** A task saves earlier versions of its keys for one to two such periods after a query. */
  private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** While records wait, each turn is followed by a pause of this many times its length. */
  private static final int PAUSE_RATIO = 3;

  /** The state of a task that processes input. */
  public record Target(JobGraph graph, KeyedStore store) {}

  private final TaskSpec spec;
  private final EventLoop loop;
  private final Supplier<Target> target;
  private final Queue<PendingQuery> inbox = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isWakeUpScheduled = new AtomicBoolean();

  /** Absent while the task is not queried. */
  private @Nullable QueryExecutor executor;

  private boolean hasRecentQuery;
  private boolean isIdleCheckScheduled;
  private long nextTurnNanos = Long.MIN_VALUE;

  /**
   * Each action of {@code loop} must be followed by {@link #answerQueries}.
   *
   * @param target throws the {@link RequestException} for a task that cannot be queried
   */
  public TaskQueries(TaskSpec spec, EventLoop loop, Supplier<Target> target) {
    this.spec = spec;
    this.loop = loop;
    this.target = target;
  }

  /** Any thread may call this. */
  public void submitQuery(PendingQuery query) {
    inbox.add(query);
    scheduleWakeUp();
  }

  public boolean hasWork() {
    return !inbox.isEmpty() || (executor != null && executor.hasQueries());
  }

  /** Like {@link #answerQueries}, within a share of the time of a task that has other work. */
  public void answerBetweenRecords() {
    if (hasWork() && loop.nowNanos() >= nextTurnNanos) {
      answerQueries();
    }
  }

  /** Runs one turn. No key may be active. */
  public void answerQueries() {
    long startNanos = loop.nowNanos();
    QueryExecutor current;
    try {
      current = getExecutor(target.get());
    } catch (RequestException e) {
      // A reconfiguration replaces this epoch, so the client must retry instead of failing.
      failQueries(
          spec.job().state() == JobState.IMPORTING
              ? TaskErrors.createUnavailableError(spec.id(), "is being reconfigured")
              : e);
      return;
    }
    for (PendingQuery query = inbox.poll(); query != null; query = inbox.poll()) {
      hasRecentQuery = true;
      current.addQuery(query);
    }
    current.runTurn();
    long endNanos = loop.nowNanos();
    nextTurnNanos = endNanos + PAUSE_RATIO * (endNanos - startNanos);
    if (current.hasReadySteps()) {
      scheduleWakeUp();
    }
  }

  /** Must precede the closing of the store. */
  public void close() {
    failQueries(TaskErrors.createUnavailableError(spec.id(), "has released its state"));
  }

  private void failQueries(RequestException cause) {
    if (executor != null) {
      executor.close(cause);
      executor = null;
    }
    for (PendingQuery query = inbox.poll(); query != null; query = inbox.poll()) {
      query.response.completeExceptionally(cause);
    }
  }

  private QueryExecutor getExecutor(Target state) {
    if (executor == null) {
      executor = new QueryExecutor(spec, loop, state.graph, state.store);
    }
    scheduleIdleCheck();
    return executor;
  }

  private void scheduleIdleCheck() {
    if (!isIdleCheckScheduled) {
      isIdleCheckScheduled = true;
      loop.schedule(IDLE_NANOS, this::closeIfIdle);
    }
  }

  private void closeIfIdle() {
    isIdleCheckScheduled = false;
    if (hasRecentQuery || hasWork()) {
      hasRecentQuery = false;
      scheduleIdleCheck();
    } else {
      close();
    }
  }

  private void scheduleWakeUp() {
    if (!isWakeUpScheduled.getAndSet(true)) {
      loop.execute(() -> isWakeUpScheduled.set(false));
    }
  }
}
