package dev.gtflow.cli.local;

import dev.gtflow.protocol.cluster.NodeRole;
import dev.gtflow.protocol.net.Peer;
import java.nio.file.Path;

/** One node of a {@link LocalCluster}, whether or not it is running. */
public record LocalNode(
    String id,
    String machine,
    NodeRole role,
    int port,
    int httpPort,
    int kafkaPort,
    Path dataDirectory,
    Path logFile) {

  public Peer getAddress() {
    return new Peer("127.0.0.1", port);
  }
}
