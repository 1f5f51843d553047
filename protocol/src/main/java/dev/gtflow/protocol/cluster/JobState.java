package dev.gtflow.protocol.cluster;

/** A job's life cycle. Its tasks have owners in every state, so that their logs are repaired. */
public enum JobState {
  /** The jar is being stored. */
  DEPLOYING,
  RUNNING,
  /** Tasks process nothing; sinks stay readable. */
  STOPPED,
  /** A repartitioning has closed the sources and stopped the timers; the channels are draining. */
  QUIESCING,
  /** The old tasks of a repartitioning are read-only, and the new ones are copying their state. */
  IMPORTING;

  /** Returns whether the tasks of the job's plan process records. */
  public boolean isProcessing() {
    return this == RUNNING || this == QUIESCING;
  }
}
