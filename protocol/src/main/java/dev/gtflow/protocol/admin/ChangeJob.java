package dev.gtflow.protocol.admin;

import dev.gtflow.protocol.net.MessageType;

/** Changes the life cycle state of a job. */
@MessageType(id = 505)
public record ChangeJob(long operationId, FindJob.JobVersion job, Action action)
    implements Operation {
  /** What to do. */
  public enum Action {
    /** Stops processing; state is kept and sinks stay readable. */
    STOP,
    /** Runs a stopped job, or restarts the suspended and blocked tasks of a running one. */
    RESUME,
    /** Deletes the job with its state and its sinks' records. */
    DELETE,
    /** Cancels an unfinished upgrade or repartitioning. */
    ABORT
  }
}
