package dev.gtflow.control.failure;

import dev.gtflow.control.follower.LeaderChannel;
import dev.gtflow.control.follower.LeaderInput;
import dev.gtflow.control.follower.MetadataFeed;
import dev.gtflow.control.metadata.ControlContext;
import dev.gtflow.control.metadata.Replica;
import dev.gtflow.control.raft.RaftGroup;
import dev.gtflow.control.raft.Voter;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.NodeRole;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.EventLoop;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Tells the leader about watched nodes that fall silent. Each node has one watcher: the leader
 * watches the servers through Raft's relays, and a server watches the workers of its machine.
 */
public final class HeartbeatMonitor {
  private record WatchedNode(NodeInfo node, long sinceNanos) {}

  private final ControlContext context;
  private final EventLoop loop;
  private final Replica replica;
  private final RaftGroup raft;
  private final MetadataFeed feed;
  private final ReachabilityTracker reachability;
  private final LeaderChannel channel;
  private Map<String, WatchedNode> watchedNodes = Map.of();
  private Cancellable timer = Cancellable.NONE;
  private boolean wasLeader;

  public HeartbeatMonitor(
      ControlContext context,
      RaftGroup raft,
      MetadataFeed feed,
      ReachabilityTracker reachability,
      LeaderChannel channel) {
    this.context = context;
    this.loop = context.getLoop();
    this.replica = context.replica();
    this.raft = raft;
    this.feed = feed;
    this.reachability = reachability;
    this.channel = channel;
  }

  /** Adapts to a change of the metadata, the leader or a node's reachability. */
  public void updateWatchedNodes() {
    Map<String, WatchedNode> updated = new LinkedHashMap<>();
    for (NodeInfo node : replica.getNodes()) {
      if (node.isRunning() && isWatcherOf(node)) {
        WatchedNode previous = watchedNodes.get(node.id());
        updated.put(
            node.id(),
            previous != null && previous.node().equals(node) ? previous : startWatching(node));
      }
    }
    watchedNodes = updated;
    wasLeader = raft.isLeader();
    checkNodes();
    reachability.listExitedNodes().stream()
        .filter(this::isFirstNeighborOf)
        .forEach(
            node -> channel.sendInput(new LeaderInput.Suspicion(node.id(), node.startId(), 0)));
  }

  /** The leader of a large cluster has no connection that would show it an exit; neighbors do. */
  private boolean isFirstNeighborOf(NodeInfo node) {
    return node.role() == NodeRole.SERVER
        && raft.listNeighbors(Voter.of(node)).stream()
            .map(Voter::nodeId)
            .filter(nodeId -> !reachability.isSuspected(nodeId))
            .findFirst()
            .equals(Optional.of(replica.getLocalNodeId()));
  }

  /** A server that ignored the election probably failed with the previous leader. */
  private WatchedNode startWatching(NodeInfo node) {
    boolean wasAskedToVote = !wasLeader && node.role() == NodeRole.SERVER;
    return new WatchedNode(node, loop.nowNanos() - (wasAskedToVote ? getMaxSilenceNanos() : 0));
  }

  /** A watcher that was itself paused has merely not been listening, so probes always follow. */
  private long getMaxSilenceNanos() {
    return context.timeouts().getFailureNanos() * 3 / 4;
  }

  private boolean isWatcherOf(NodeInfo node) {
    String localId = replica.getLocalNodeId();
    return node.role() == NodeRole.SERVER
        ? raft.isLeader() && !node.id().equals(localId)
        : replica.findWatcher(node).filter(watcher -> watcher.id().equals(localId)).isPresent();
  }

  private void checkNodes() {
    timer.cancel();
    long failureNanos = context.timeouts().getFailureNanos();
    long thresholdNanos = context.timeouts().getSuspicionNanos();
    long delayNanos = thresholdNanos;
    // If most servers are late, the leader is overloaded, and probing them all would add to that.
    long serverHorizonNanos =
        raft.isLeader()
            ? raft.getQuorumResponseNanos() + context.timeouts().getHeartbeatNanos()
            : loop.nowNanos();
    for (WatchedNode watched : watchedNodes.values()) {
      NodeInfo node = watched.node();
      long endNanos =
          node.role() == NodeRole.SERVER
              ? Math.min(loop.nowNanos(), serverHorizonNanos)
              : loop.nowNanos();
      long silenceNanos = Math.max(0, endNanos - getHeardNanos(watched));
      if (silenceNanos >= thresholdNanos || reachability.isSuspected(node.id())) {
        channel.sendInput(
            new LeaderInput.Suspicion(
                node.id(), node.startId(), Math.min(silenceNanos, getMaxSilenceNanos())));
        delayNanos = 0;
      }
      delayNanos = Math.min(delayNanos, thresholdNanos - silenceNanos);
    }
    if (!watchedNodes.isEmpty()) {
      timer = loop.schedule(Math.max(delayNanos, failureNanos / 8), this::checkNodes);
    }
  }

  /** Any traffic excuses late heartbeats, but only briefly: the node may send and not receive. */
  private long getHeardNanos(WatchedNode watched) {
    NodeInfo node = watched.node();
    long heartbeatNanos = Math.max(watched.sinceNanos(), feed.getHeartbeatNanos(node.id()));
    if (node.role() == NodeRole.SERVER) {
      heartbeatNanos = Math.max(heartbeatNanos, raft.getResponseNanos(node.id()));
    }
    long trafficNanos =
        Math.min(
            context.messenger().getLastReceiveNanos(node.address()),
            heartbeatNanos + context.timeouts().getFailureNanos() / 2);
    return Math.max(heartbeatNanos, trafficNanos);
  }
}
