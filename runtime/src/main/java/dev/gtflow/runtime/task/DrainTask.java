package dev.gtflow.runtime.task;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;

/**
 * Stops the work of a quiescing task whose senders have drained, and delivers its output.
 *
 * @param round rises when any task restarts, after which that task may send more
 * @param areSendersDrained if false, the task only resumes what it stopped in an earlier round
 */
@MessageType(id = 319)
public record DrainTask(
    TaskId task, long epoch, long jobVersion, long round, boolean areSendersDrained)
    implements Message {
  /** The task answers after this long even if it has not drained. */
  public static final long MAX_WAIT_NANOS = MILLISECONDS.toNanos(500);

  /**
   * The task's progress.
   *
   * @param waitingRecordCount its unacknowledged output, and the backlog that it must still process
   */
  public record Response(boolean isDrained, boolean isSuspended, long waitingRecordCount) {
    public static final Response UNKNOWN = new Response(false, false, 0);
  }
}
