package dev.gtflow.protocol.env;

/**
 * An observation of a loop's thread.
 *
 * @param cpuNanos its total CPU time, or a negative value if that is unknown
 * @param isBlocked whether it sleeps, waits for a lock or is in a system call
 */
public record ThreadSample(long cpuNanos, boolean isBlocked) {
  public static final ThreadSample UNKNOWN = new ThreadSample(-1, false);
}
