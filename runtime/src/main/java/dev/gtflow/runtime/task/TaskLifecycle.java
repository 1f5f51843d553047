package dev.gtflow.runtime.task;

import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.runtime.checkpoint.Checkpointer;
import dev.gtflow.runtime.node.TaskErrors;
import dev.gtflow.runtime.spec.TaskPhase;
import dev.gtflow.runtime.spec.TaskSpec;
import java.util.Optional;

/**
 * The state of one epoch of a task. The first failure wins, and only a new epoch ends it. The
 * {@link TaskPhase} of a reconfiguration, and the {@link TaskClosure} of a split or merge, change
 * independently of it.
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

  private final TaskSpec spec;
  private TaskPhase phase;
  private State state = State.RESTORING;
  private Optional<String> failureCause = Optional.empty();

  private Optional<CommitScheduler> commits = Optional.empty();

  TaskLifecycle(TaskSpec spec, TaskPhase phase) {
    this.spec = spec;
    this.phase = phase;
  }

  TaskPhase getPhase() {
    return phase;
  }

  void setPhase(TaskPhase newPhase) {
    phase = newPhase;
  }

  /** Is present from a successful restore until the stop, also after a failure in between. */
  Optional<CommitScheduler> findCommits() {
    return commits;
  }

  /** Is empty also in a task that writes no checkpoints. */
  Optional<Checkpointer> findCheckpointer() {
    return commits.flatMap(CommitScheduler::findCheckpointer);
  }

  boolean isCommitInFlight() {
    return commits.isPresent() && commits.get().isCommitInFlight();
  }

  /** Returns whether the task processes input, or is closed and can deliver its output. */
  boolean isActive() {
    return state == State.RESTORED && !spec.isReadOnly();
  }

  /** A retired task is read-only, but its sinks still change. */
  boolean mayCommit() {
    return phase.mayCommit() && state == State.RESTORED && (!spec.isReadOnly() || spec.isRetired());
  }

  /** Lets the participants of a stopped task be collected. */
  void releaseCommits() {
    commits = Optional.empty();
  }

  State getState() {
    return state;
  }

  /** Returns why the task is moving or suspended. */
  Optional<String> getFailureCause() {
    return failureCause;
  }

  void finishRestore(CommitScheduler scheduler) {
    commits = Optional.of(scheduler);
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

  RequestException createNotProcessingError() {
    TaskId task = spec.id();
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
