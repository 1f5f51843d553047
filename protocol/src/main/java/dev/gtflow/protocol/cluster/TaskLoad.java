package dev.gtflow.protocol.cluster;

/**
 * One sample of a running task, from which the controller judges its node.
 *
 * @param inputLagMillis how long its input waits at producers; 0 while receivers hold it back
 * @param commitMillis the longest time that a recent checkpoint took to become durable; 0 if it
 *     wrote none
 * @param busyPermille the share of the time that its thread works
 * @param loadPermille the share of a core that it uses, plus the time in which input waits for its
 *     state
 * @param stateBytes the keyed state that cannot be evicted, such as broadcast tables
 * @param storedBytes one copy of its runs
 */
public record TaskLoad(
    TaskId task,
    long epoch,
    long inputLagMillis,
    long inputBytesPerSecond,
    long commitMillis,
    int busyPermille,
    int loadPermille,
    long stateBytes,
    long storedBytes) {
  /** Creates the sample of a task that has a core whenever it works. */
  public TaskLoad(
      TaskId task,
      long epoch,
      long inputLagMillis,
      long inputBytesPerSecond,
      long commitMillis,
      int busyPermille,
      long stateBytes) {
    this(
        task,
        epoch,
        inputLagMillis,
        inputBytesPerSecond,
        commitMillis,
        busyPermille,
        busyPermille,
        stateBytes,
        0);
  }

  public boolean isActive() {
    return commitMillis > 0 || inputBytesPerSecond > 0;
  }
}
