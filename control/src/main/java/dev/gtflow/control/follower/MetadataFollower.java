package dev.gtflow.control.follower;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.control.metadata.ControlContext;
import dev.gtflow.control.metadata.Lineage;
import dev.gtflow.control.metadata.Replica;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.NodeRole;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.env.Network;
import dev.gtflow.protocol.identity.SupersededException;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.Peer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the replica current through one server, whenever Raft does not: on a worker, on a server
 * that is not yet a voter, and on one that cannot hear the leader.
 */
public final class MetadataFollower {
  private static final int MAX_BACKOFF_STEPS = 16;
  private static final long BACKOFF_STEP_NANOS = MILLISECONDS.toNanos(20);
  private static final long WATCHER_RETRY_NANOS = SECONDS.toNanos(10);

  private final ControlContext context;
  private final EventLoop loop;
  private final Replica replica;
  private final NodeInfo localNode;
  private final BooleanSupplier isFedByRaft;
  private final LongSupplier clusterId;
  private final RandomGenerator random;
  private List<Peer> knownServers = List.of();
  private Peer source;
  private boolean hasSourceAnswered;
  private int failureCount;
  private long nextWatcherAttemptNanos;
  private long currentNanos = Network.NEVER;

  public MetadataFollower(
      ControlContext context,
      NodeInfo localNode,
      BooleanSupplier isFedByRaft,
      LongSupplier clusterId) {
    this.context = context;
    this.loop = context.getLoop();
    this.replica = context.replica();
    this.localNode = localNode;
    this.isFedByRaft = isFedByRaft;
    this.clusterId = clusterId;
    random = context.environment().createRandom();
    source = context.seeds().get(random.nextInt(context.seeds().size())).address();
  }

  /** Sets the servers of the persisted membership, which the replica lacks after a restart. */
  public void setKnownServers(List<Peer> servers) {
    knownServers = servers;
  }

  /** Returns the server that this node follows, or would follow. */
  Peer getSource() {
    return source;
  }

  /** Returns whether the leader, or a server in contact with it, was heard recently. */
  public boolean isCurrent() {
    return isFedByRaft.getAsBoolean()
        || loop.nowNanos() - currentNanos < context.timeouts().getFailureNanos();
  }

  /** Starts the endless sequence of requests. */
  public void fetchMetadata() {
    long heartbeatNanos = context.timeouts().getHeartbeatNanos();
    if (isFedByRaft.getAsBoolean()) {
      hasSourceAnswered = false;
      loop.schedule(2 * heartbeatNanos, this::fetchMetadata);
      return;
    }
    preferWatcher();
    long holdNanos = hasSourceAnswered ? context.timeouts().getFailureNanos() / 2 : 0;
    long timeoutNanos = holdNanos + heartbeatNanos + heartbeatNanos * failureCount / 4;
    MetadataFeed.Fetch fetch =
        new MetadataFeed.Fetch(localNode.id(), replica.getMetadata().getIndex(), holdNanos);
    long deadlineNanos = loop.nowNanos() + timeoutNanos;
    Futures.onCompletion(
        context.messenger().call(source, fetch, MetadataFeed.FetchResult.class, timeoutNanos),
        (result, failure) -> loop.execute(() -> handleResult(fetch, result, deadlineNanos)));
  }

  private void handleResult(
      MetadataFeed.Fetch fetch, MetadataFeed.@Nullable FetchResult result, long deadlineNanos) {
    if (result == null
        || ControlContext.isForeignCluster(clusterId.getAsLong(), result.clusterId())) {
      switchSource();
      return;
    }
    if (hasDiverged(fetch, result)) {
      // Of two servers without a leader, either may be the one whose history was abandoned.
      if (localNode.role() == NodeRole.SERVER && !result.hasLeader()) {
        switchSource();
        return;
      }
      context
          .environment()
          .halt(
              new SupersededException(
                  "the metadata of %s does not continue this node's at index %d, as when the servers are restored from older copies; start this node again"
                      .formatted(source, fetch.appliedIndex()),
                  /* isRestartable= */ false));
      return;
    }
    // A server without a leader might be the remnant of an earlier cluster.
    if (result.hasLeader() || clusterId.getAsLong() != 0) {
      replica.applyUpdate(result.update());
    }
    if (!result.hasLeader() && fetch.holdNanos() > 0) {
      switchSource();
      return;
    }
    if (result.hasLeader() && result.index() >= fetch.appliedIndex()) {
      // A result that waited through a pause of this process says nothing about the present.
      currentNanos = Math.min(loop.nowNanos(), deadlineNanos);
    }
    hasSourceAnswered = true;
    failureCount = 0;
    fetchMetadata();
  }

  private boolean hasDiverged(MetadataFeed.Fetch fetch, MetadataFeed.FetchResult result) {
    long termId =
        replica
            .getMetadata()
            .getLineage()
            .getTermId(Math.min(fetch.appliedIndex(), result.index()));
    if (termId == Lineage.UNKNOWN_TERM_ID || termId == result.commonTermId()) {
      return false;
    }
    // A worker that has missed too many terms cannot be verified. Witnesses verify a server.
    return result.commonTermId() != Lineage.UNKNOWN_TERM_ID
        || (localNode.role() == NodeRole.WORKER && result.index() > fetch.appliedIndex());
  }

  private void preferWatcher() {
    if (localNode.role() == NodeRole.WORKER
        && loop.nowNanos() >= nextWatcherAttemptNanos
        && hasSourceAnswered) {
      replica
          .findWatcher(localNode)
          .filter(watcher -> !watcher.address().equals(source))
          .ifPresent(
              watcher -> {
                source = watcher.address();
                hasSourceAnswered = false;
              });
    }
  }

  private void switchSource() {
    if (replica
        .findWatcher(localNode)
        .filter(watcher -> watcher.address().equals(source))
        .isPresent()) {
      nextWatcherAttemptNanos = loop.nowNanos() + (hasSourceAnswered ? 0 : WATCHER_RETRY_NANOS);
    }
    Set<Peer> candidates = new LinkedHashSet<>();
    context.listOtherRunningServers().forEach(server -> candidates.add(server.address()));
    if (candidates.isEmpty() || failureCount % 4 == 3 || failureCount == MAX_BACKOFF_STEPS) {
      // The replica may be too old to name any server that runs now.
      replica.getServers().forEach(server -> candidates.add(server.address()));
      candidates.addAll(knownServers);
      context.seeds().forEach(seed -> candidates.add(seed.address()));
    }
    candidates.remove(source);
    if (!candidates.isEmpty()) {
      source = context.choosePeer(candidates, random);
    }
    hasSourceAnswered = false;
    loop.schedule(failureCount * BACKOFF_STEP_NANOS, this::fetchMetadata);
    failureCount = Math.min(MAX_BACKOFF_STEPS, failureCount + 1);
  }
}
