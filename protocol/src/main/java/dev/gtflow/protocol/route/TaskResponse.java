package dev.gtflow.protocol.route;

/** A task's response to a client, which rejects it if the task has a higher epoch by then. */
public interface TaskResponse {
  long taskEpoch();
}
