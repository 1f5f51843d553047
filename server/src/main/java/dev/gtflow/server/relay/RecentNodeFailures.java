package dev.gtflow.server.relay;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.NodeInfo;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongSupplier;

/**
 * Estimates how long HTTP requests may have waited in a node that is paused, and so cannot report
 * them. It looks like a dead node, so the estimate expires.
 */
final class RecentNodeFailures {
  /** Idle timers must continue within 30 s of a node's failure. */
  private static final long EXPIRY_NANOS = SECONDS.toNanos(20);

  /** Covers the time until a failure is detected and committed. */
  private static final long DETECTION_NANOS = SECONDS.toNanos(5);

  private final ClusterView cluster;
  private final LongSupplier clock;
  private final Set<String> runningNodeIds = new HashSet<>();

  /** Oldest first. Written on the main loop, and read on tasks' loops. */
  private final List<Long> failureTimesNanos = new CopyOnWriteArrayList<>();

  RecentNodeFailures(ClusterView cluster, LongSupplier clock) {
    this.cluster = cluster;
    this.clock = clock;
    cluster.addListener(this::updateFailures);
  }

  /** Returns 0 if no failure is recent. Any thread may call it. */
  long estimateWaitNanos() {
    long nowNanos = clock.getAsLong();
    return failureTimesNanos.stream()
        .mapToLong(failureNanos -> nowNanos - failureNanos)
        .filter(ageNanos -> ageNanos < EXPIRY_NANOS)
        .map(ageNanos -> ageNanos + DETECTION_NANOS)
        .findFirst()
        .orElse(0);
  }

  private void updateFailures() {
    long nowNanos = clock.getAsLong();
    for (NodeInfo node : cluster.getNodes()) {
      if (node.isRunning()) {
        runningNodeIds.add(node.id());
      } else if (runningNodeIds.remove(node.id()) && !node.id().equals(cluster.getLocalNodeId())) {
        // This node learns of its own pause only after that has ended.
        failureTimesNanos.add(nowNanos);
      }
    }
    failureTimesNanos.removeIf(failureNanos -> nowNanos - failureNanos >= EXPIRY_NANOS);
  }
}
