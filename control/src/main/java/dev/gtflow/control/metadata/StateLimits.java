package dev.gtflow.control.metadata;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.gtflow.protocol.cluster.NodeInfo;

/** What placement and the status assume about the size of keyed state. */
public final class StateLimits {
  private static final long RESTORE_BYTES_PER_SECOND = 100 << 20;

  /** Input pauses only after the limit is passed, and recorded sizes are approximate. */
  private static final int OVERSHOOT_DIVISOR = 10;

  private StateLimits() {}

  /** Returns whether {@code node}, which holds {@code usedBytes}, can restore {@code taskBytes}. */
  public static boolean canHold(NodeInfo node, long usedBytes, long taskBytes) {
    long limitBytes = node.profile().stateLimitBytes();
    // A table that has just doubled may exceed the limit by itself, and must still run somewhere.
    long overshootBytes = usedBytes == 0 ? limitBytes : limitBytes / OVERSHOOT_DIVISOR;
    return taskBytes == 0 || usedBytes + taskBytes - limitBytes <= overshootBytes;
  }

  public static long estimateRestoreNanos(long stateBytes) {
    return MILLISECONDS.toNanos(stateBytes * 1000 / RESTORE_BYTES_PER_SECOND);
  }
}
