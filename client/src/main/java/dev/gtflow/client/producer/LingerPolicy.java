package dev.gtflow.client.producer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Chooses how long records wait for a batch. Every handover costs the cluster one wake-up for each
 * node that it reaches, whatever its size, so thin batches wait longer than full ones.
 */
final class LingerPolicy {
  private static final long MIN_LINGER_NANOS = MILLISECONDS.toNanos(25);
  private static final long SMALL_CLUSTER_MAX_NANOS = MILLISECONDS.toNanos(100);
  private static final long LARGE_CLUSTER_MAX_NANOS = MILLISECONDS.toNanos(250);
  private static final long MAX_NANOS_PER_NODE = MILLISECONDS.toNanos(1);

  /** At this size a message costs less than processing its records. */
  private static final double TARGET_BYTES_PER_NODE = 64 << 10;

  private long lastAppendNanos;
  private double bytesPerNano = Double.MAX_VALUE;

  void recordAppend(long nowNanos, int byteCount) {
    bytesPerNano = byteCount / (double) Math.max(1, nowNanos - lastAppendNanos);
    lastAppendNanos = nowNanos;
  }

  long computeLingerNanos(int nodeCount) {
    long maxNanos =
        Math.max(
            SMALL_CLUSTER_MAX_NANOS,
            Math.min(nodeCount * MAX_NANOS_PER_NODE, LARGE_CLUSTER_MAX_NANOS));
    double fillNanos = nodeCount * TARGET_BYTES_PER_NODE / bytesPerNano;
    return Math.max(MIN_LINGER_NANOS, Math.min((long) fillNanos, maxNanos));
  }
}
