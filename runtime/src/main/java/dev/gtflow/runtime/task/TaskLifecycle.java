package dev.gtflow.runtime.task;

import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.runtime.node.TaskErrors;
import java.util.Optional;

/**
 * The state of one epoch of a task. The first failure wins, and only a new epoch ends it.
 *
 * <pre>
 * RESTORING           -> RESTORED
 * RESTORING, RESTORED -> MOVING, SUSPENDED
 * MOVING              -> SUSPENDED, if the task has failed on another node too
 * </pre>
 */
final class TaskLifecycle {
  enum State {
    RESTORING,
    /** The task commits, and processes input unless it is read-only. */
    RESTORED,
    /** The task has failed, and waits to be restarted on another node. */
    MOVING,
    SUSPENDED
  }

  private State state = State.RESTORING;
  private Optional<String> failureCause = Optional.empty();

  State getState() {
    return state;
  }

  /** Returns why the task is moving or suspended. */
  Optional<String> getFailureCause() {
    return failureCause;
  }

  void finishRestore() {
    if (state == State.RESTORING) {
      state = State.RESTORED;
    }
  }

  /** Returns false if the task has failed before. */
  boolean trySuspend(String cause) {
    return tryFail(State.SUSPENDED, cause);
  }

  /** Returns false if the task has failed before. */
  boolean tryStartMove(String cause) {
    return tryFail(State.MOVING, "it moves to another node, because " + cause);
  }

  void suspendInsteadOfMoving(String cause) {
    if (failureCause.isEmpty()) {
      throw new IllegalStateException("a task in state " + state + " has no move to cancel");
    }
    state = State.SUSPENDED;
    failureCause = Optional.of(cause);
  }

  RequestException createNotProcessingError(TaskId task) {
    if (state == State.MOVING) {
      return TaskErrors.createUnavailableError(task, "is moving");
    }
    String reason = failureCause.map(cause -> "is suspended: " + cause).orElse("is read-only");
    return new RequestException(TaskErrors.TASK_NOT_PROCESSING, "task " + task + " " + reason);
  }

  private boolean tryFail(State failedState, String cause) {
    if (failureCause.isPresent()) {
      return false;
    }
    state = failedState;
    failureCause = Optional.of(cause);
    return true;
  }
}
