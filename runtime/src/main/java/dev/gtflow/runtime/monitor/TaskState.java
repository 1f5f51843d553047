package dev.gtflow.runtime.monitor;

/** Where one epoch of a task is in its life cycle. */
public enum TaskState {
  /** Sealing and replaying its logs, or loading the job's code. */
  RESTORING,
  RUNNING,
  /** Its job is stopped or its group is retired. It serves committed output only. */
  READ_ONLY,
  /** User code failed, or an invariant does not hold. It serves committed output only. */
  SUSPENDED,
  /** A higher epoch exists. The task has released everything. */
  FENCED
}
