package dev.gtflow.control.metadata;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.function.IntSupplier;

/** The controller's intervals. They grow with the servers, because the leader talks to each one. */
public final class Timeouts {
  /** In a smaller cluster, all servers exchange shards with one another, and so are connected. */
  public static final int MIN_SPARSE_SERVER_COUNT = 64;

  private static final long MAX_SMALL_CLUSTER_HEARTBEAT_NANOS = MILLISECONDS.toNanos(500);

  /** Keeps the leader at a quarter of a core where a message and its response cost 375 us. */
  private static final long BROADCAST_NANOS_PER_SERVER = MICROSECONDS.toNanos(1500);

  private static final long MIN_ELECTION_SLOT_NANOS = MILLISECONDS.toNanos(80);
  private static final long COMMIT_GAP_NANOS_PER_NODE = MICROSECONDS.toNanos(200);
  private static final long RECOVERY_NANOS_PER_WORKER = MILLISECONDS.toNanos(20);
  private static final long MAX_WORKER_RECOVERY_NANOS = MILLISECONDS.toNanos(10_000);
  private static final int BROADCASTS_PER_RECOVERY = 20;
  private static final int HEARTBEATS_PER_TIMEOUT = 4;

  private final long configuredFailureNanos;
  private final IntSupplier serverCount;

  public Timeouts(Duration failureTimeout, IntSupplier serverCount) {
    this.configuredFailureNanos = failureTimeout.toNanos();
    this.serverCount = serverCount;
  }

  /** Returns the interval of the leader's heartbeats, which is also that of most retries. */
  public long getHeartbeatNanos() {
    long smallCluster =
        Math.min(
            MAX_SMALL_CLUSTER_HEARTBEAT_NANOS, configuredFailureNanos / HEARTBEATS_PER_TIMEOUT);
    return Math.max(smallCluster, getBroadcastNanos());
  }

  /** Returns the silence after which a node counts as failed. */
  public long getFailureNanos() {
    return Math.max(configuredFailureNanos, HEARTBEATS_PER_TIMEOUT * getHeartbeatNanos());
  }

  /**
   * Returns {@code timeoutCount} configured failure timeouts. Multiples of a large cluster's
   * timeout would exceed the 30 s bound on a stall.
   */
  public long getLinkDelayNanos(int timeoutCount) {
    return timeoutCount * configuredFailureNanos;
  }

  /**
   * Returns for how long a link must be reported before it counts as broken. Only a link that may
   * be new needs any time: a cold node that hundreds of peers dial at once takes seconds to accept
   * them all.
   */
  public long getLinkConfirmationNanos(boolean isBetweenServers) {
    if (!isBetweenServers) {
      return 3 * configuredFailureNanos;
    }
    return serverCount.getAsInt() < MIN_SPARSE_SERVER_COUNT ? 0 : 2 * configuredFailureNanos;
  }

  /**
   * Returns the least duration of the probes that decide a suspicion. In a large cluster the
   * observers must connect first, which took up to 3 s among 1,000 machines.
   */
  public long getMinProbeNanos() {
    return Math.max(getHeartbeatNanos() / 5, getBroadcastNanos() * 9 / 4);
  }

  /** Returns the head start of the first candidate in an election over the second. */
  public long getElectionSlotNanos() {
    return MIN_ELECTION_SLOT_NANOS + getBroadcastNanos();
  }

  /** Returns the least time between commits. Each wakes all nodes, and takes two broadcasts. */
  public long getCommitGapNanos(int nodeCount) {
    return Math.max(nodeCount * COMMIT_GAP_NANOS_PER_NODE, getBroadcastNanos() / 2);
  }

  /**
   * Returns for how long an address that refused a connection is not dialed again. After a mass
   * failure, a dial for each broadcast would take most of the leader's core.
   */
  public long getRedialDelayNanos() {
    return HEARTBEATS_PER_TIMEOUT * getBroadcastNanos();
  }

  /** Returns about how long the takeovers after a failure may keep a large cluster busy. */
  public long getRecoveryNanos(int nodeCount) {
    long workerNanos = (nodeCount - serverCount.getAsInt()) * RECOVERY_NANOS_PER_WORKER;
    return Math.max(
        BROADCASTS_PER_RECOVERY * getBroadcastNanos(),
        Math.min(MAX_WORKER_RECOVERY_NANOS, workerNanos));
  }

  private long getBroadcastNanos() {
    return serverCount.getAsInt() * BROADCAST_NANOS_PER_SERVER;
  }
}
