package dev.gtflow.control.time;

import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.NodeInfo;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Chooses the node that another one asks for the time. Workers ask their machine's server, and
 * servers the first running server of their group, so no node has more than about 64 callers.
 */
final class ClockTree {
  private static final int GROUP_SIZE = 32;

  private ClockTree() {}

  static Optional<NodeInfo> findParent(ClusterView cluster, String leaderId) {
    return cluster
        .findNode(cluster.getLocalNodeId())
        .flatMap(
            local ->
                streamRelays(local, cluster.getServers()).filter(NodeInfo::isRunning).findFirst())
        .filter(relay -> !relay.id().equals(cluster.getLocalNodeId()))
        .or(() -> cluster.findNode(leaderId));
  }

  private static Stream<NodeInfo> streamRelays(NodeInfo local, List<NodeInfo> servers) {
    int index = servers.indexOf(local);
    if (index < 0) {
      return servers.stream().filter(server -> server.machine().equals(local.machine()));
    }
    return index < GROUP_SIZE
        ? Stream.empty()
        : servers.subList(index - index % GROUP_SIZE, index).stream();
  }
}
