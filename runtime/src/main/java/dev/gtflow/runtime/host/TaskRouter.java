package dev.gtflow.runtime.host;

import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.runtime.task.TaskComponent;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Moves work from the main loop to a component of a local task. Call it on the main loop only.
 * Actions for one task run in submission order; they wait while the task restores.
 */
public interface TaskRouter {

  /** Returns the epoch under which this node runs {@code task}, if it does. */
  OptionalLong findLocalEpoch(TaskId task);

  /**
   * Runs {@code action} on the task's loop as soon as possible. It is dropped if the task has no
   * component of class {@code type}.
   *
   * @return false if this node does not run the task, or the task's mailbox is full
   */
  <C extends TaskComponent> boolean execute(TaskId task, Class<C> type, Consumer<C> action);

  /**
   * Like {@link #execute}, for input data. To save wake-ups, the action is held until just before
   * the task's next checkpoint, or until enough bytes have accumulated.
   *
   * @param byteCount the size of the data that {@code action} retains
   */
  <C extends TaskComponent> boolean executeBatched(
      TaskId task, Class<C> type, int byteCount, Consumer<C> action);

  /**
   * Records that {@code byteCount} bytes arrived from a producer whose records wait for {@code
   * backlogNanos}. A long backlog extends the checkpoint intervals of the job's tasks on this node.
   */
  void recordProducerBacklog(long jobId, int byteCount, long backlogNanos);

  /**
   * Records a batch for {@code task}, whose oldest unacknowledged record has waited {@code
   * lagNanos}.
   */
  void recordInput(TaskId task, int byteCount, long lagNanos);

  /**
   * Runs {@code request} on the task's loop. The result completes on the main loop, and fails with
   * {@link RequestException#UNAVAILABLE} if the component is absent or the task stops first.
   */
  <C extends TaskComponent, R> CompletableFuture<R> call(
      TaskId task, Class<C> type, Function<C, CompletableFuture<R>> request);
}
