package dev.gtflow.control;

import dev.gtflow.protocol.cluster.NodeProfile;
import dev.gtflow.protocol.cluster.NodeRole;
import dev.gtflow.protocol.net.ServerAddress;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * How a node joins its cluster.
 *
 * @param servers on a bootstrap voter, all bootstrap voters; on any other node, some existing ones
 * @param failureTimeout the silence after which a node's tasks move; large clusters raise it
 * @param pid shown by the status, as are {@code dataDirectory} and {@code httpUrl}
 */
public record ControlSettings(
    String nodeId,
    String machine,
    NodeRole role,
    List<ServerAddress> servers,
    Duration failureTimeout,
    long pid,
    String dataDirectory,
    String httpUrl,
    NodeProfile profile) {
  public static final Duration DEFAULT_FAILURE_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration MIN_FAILURE_TIMEOUT = Duration.ofMillis(200);

  public ControlSettings {
    servers = List.copyOf(servers);
    if (servers.isEmpty()) {
      throw new IllegalArgumentException("servers is empty; list at least one server");
    }
    Set<Object> seen = new HashSet<>();
    for (ServerAddress server : servers) {
      if (!seen.add(server.nodeId()) || !seen.add(server.address())) {
        throw new IllegalArgumentException(
            "servers repeats the identifier \""
                + server.nodeId()
                + "\" or the address "
                + server.address());
      }
    }
    if (failureTimeout.compareTo(MIN_FAILURE_TIMEOUT) < 0) {
      throw new IllegalArgumentException(
          "failureTimeout is "
              + failureTimeout.toMillis()
              + " ms; the minimum is "
              + MIN_FAILURE_TIMEOUT.toMillis()
              + " ms");
    }
  }

  /** Creates settings with the default profile. */
  public ControlSettings(
      String nodeId,
      String machine,
      NodeRole role,
      List<ServerAddress> servers,
      Duration failureTimeout,
      long pid,
      String dataDirectory,
      String httpUrl) {
    this(
        nodeId,
        machine,
        role,
        servers,
        failureTimeout,
        pid,
        dataDirectory,
        httpUrl,
        NodeProfile.DEFAULT);
  }

  public ControlSettings withProfile(NodeProfile newProfile) {
    return new ControlSettings(
        nodeId, machine, role, servers, failureTimeout, pid, dataDirectory, httpUrl, newProfile);
  }
}
