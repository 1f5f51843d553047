package dev.gtflow.runtime.node;

import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.RequestException;

/** The failures of requests to tasks. */
public final class TaskErrors {
  /** Error code of a flush that reached a suspended task or a stopped job. */
  public static final String TASK_NOT_PROCESSING = "task_not_processing";

  private TaskErrors() {}

  /** Returns a transient failure, after which the caller looks up the task's owner again. */
  public static RequestException createUnavailableError(TaskId task, String reason) {
    return new RequestException(RequestException.UNAVAILABLE, "task " + task + " " + reason);
  }
}
