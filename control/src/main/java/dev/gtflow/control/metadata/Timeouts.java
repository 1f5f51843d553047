package dev.gtflow.control.metadata;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** The controller's intervals. Detection takes equally long at every cluster size. */
public final class Timeouts {
  /** In a smaller cluster, all servers exchange shards with one another, and so are connected. */
  public static final int MIN_SPARSE_SERVER_COUNT = 64;

  private static final long MAX_HEARTBEAT_NANOS = MILLISECONDS.toNanos(500);
  private static final long COMMIT_GAP_NANOS_PER_NODE = TimeUnit.MICROSECONDS.toNanos(200);
  private static final long RECOVERY_NANOS_PER_NODE = MILLISECONDS.toNanos(20);
  private static final long MAX_RECOVERY_NANOS = SECONDS.toNanos(10);

  private final long failureNanos;

  public Timeouts(Duration failureTimeout) {
    failureNanos = failureTimeout.toNanos();
  }

  /** Returns the silence after which a node counts as failed. */
  public long getFailureNanos() {
    return failureNanos;
  }

  /** Returns the interval of the leader's heartbeats, which is also that of most retries. */
  public long getHeartbeatNanos() {
    return Math.min(MAX_HEARTBEAT_NANOS, failureNanos / 4);
  }

  /** Returns the interval at which the leader reviews health and placement. */
  public long getStepNanos() {
    return 2 * getHeartbeatNanos();
  }

  /** Returns the silence after which a node is probed. It exceeds a worker's heartbeat interval. */
  public long getSuspicionNanos() {
    return failureNanos * 3 / 5;
  }

  /** Returns the least duration of the probes that confirm a suspicion. */
  public long getMinProbeNanos() {
    return getHeartbeatNanos() / 5;
  }

  /**
   * Returns how long new connections may take. In a large cluster, a node that hundreds of peers
   * dial at once takes seconds to accept them all.
   */
  public long getConnectNanos(int nodeCount) {
    return nodeCount < MIN_SPARSE_SERVER_COUNT ? 0 : 2 * failureNanos;
  }

  /** Returns the least time between commits, each of which wakes all nodes. */
  public long getCommitGapNanos(int nodeCount) {
    return nodeCount * COMMIT_GAP_NANOS_PER_NODE;
  }

  /** Returns about how long the takeovers after a failure may keep a large cluster busy. */
  public long getRecoveryNanos(int nodeCount) {
    return Math.min(MAX_RECOVERY_NANOS, nodeCount * RECOVERY_NANOS_PER_NODE);
  }
}
