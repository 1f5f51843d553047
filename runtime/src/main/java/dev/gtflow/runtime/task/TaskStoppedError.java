package dev.gtflow.runtime.task;

/** Ends a stopped task's blocking read. It is an Error, so that no dead letter results. */
final class TaskStoppedError extends Error {
  private static final long serialVersionUID = 1;

  TaskStoppedError() {
    super("the task was stopped while it waited for stored state");
  }
}
