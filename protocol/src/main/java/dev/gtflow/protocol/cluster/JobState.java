package dev.gtflow.protocol.cluster;

/** A job's life cycle. Its tasks have owners in every state, so that their logs are repaired. */
public enum JobState {
  /** The jar is being stored. */
  DEPLOYING,
  RUNNING,
  /** Tasks process nothing; sinks stay readable. */
  STOPPED,
  /** A reconfiguration has paused the sources and timers; the channels are draining. */
  QUIESCING,
  /** The tasks of a reconfiguration are restoring the state, and process nothing yet. */
  IMPORTING;

  public boolean isReconfiguring() {
    return this == QUIESCING || this == IMPORTING;
  }
}
