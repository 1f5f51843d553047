package dev.gtflow.control.metadata;

import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.ServerAddress;
import dev.gtflow.protocol.env.Environment;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.net.Messenger;
import java.util.List;

/**
 * What every part of a node's control plane uses.
 *
 * @param seeds the configured servers
 */
public record ControlContext(
    Environment environment,
    Messenger messenger,
    Metrics metrics,
    Replica replica,
    Timeouts timeouts,
    List<ServerAddress> seeds) {
  /** The label under which the controller counts stale epochs. */
  public static final String COMPONENT = "controller";

  public EventLoop getLoop() {
    return environment.getMainLoop();
  }

  /** Returns the servers that the metadata shows as running, without this node. */
  public List<NodeInfo> listOtherRunningServers() {
    return replica.getServers().stream()
        .filter(server -> server.isRunning() && !server.id().equals(replica.getLocalNodeId()))
        .toList();
  }
}
