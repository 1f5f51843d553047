package dev.gtflow.protocol.admin;

/** What a task spends its time on. At any moment it has exactly one activity. */
public enum Activity {
  /** Runs stages or captures a checkpoint, or waits for a core to do so. */
  COMPUTE,
  /** Job code sleeps, or blocks on a lock, a file or a socket. */
  BLOCKED,
  /** Loads or flushes keys, or waits for state memory, for merges of runs or for its restore. */
  STATE,
  /** Waits for the calls of a {@code mapAsync} stage. */
  CALL,
  /** Waits for a checkpoint or a sink's blocks to become durable. */
  COMMIT,
  /** Waits for a receiver to acknowledge output. */
  BACKPRESSURE,
  /** The garbage collector pauses its process. */
  COLLECTOR,
  IDLE
}
