package dev.gtflow.simulation;

import dev.gtflow.protocol.cluster.NodeCatalog;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.simulator.SimulatedProcess;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The removal of a server from a cluster in which every server is connected. It must succeed. A
 * refusal is right only if at least half of the remaining servers have ended or were cut off from a
 * majority since the request, which the simulator knows without the cluster's metadata. The request
 * is then repeated under the same rule, once they are all back.
 */
final class ServerRemoval {
  private static final Logger LOG = LoggerFactory.getLogger(ServerRemoval.class);

  private ServerRemoval() {}

  static CompletableFuture<Void> removeServer(
      SimulatedCluster cluster, SimulatedNode server, Supplier<CompletableFuture<Void>> request) {
    cluster.beginRemoval(server);
    return requestUntilAccepted(cluster, request).thenRun(() -> cluster.finishRemoval(server));
  }

  private static CompletableFuture<Void> requestUntilAccepted(
      SimulatedCluster cluster, Supplier<CompletableFuture<Void>> request) {
    cluster.clearCutOffs();
    Map<SimulatedNode, SimulatedProcess> remaining =
        cluster.getServers().stream()
            .collect(Collectors.toMap(server -> server, SimulatedNode::getProcess));
    return request
        .get()
        .exceptionallyCompose(
            cause -> {
              RequestException failure = RequestException.from(cause);
              long aliveCount =
                  remaining.entrySet().stream()
                      .filter(
                          entry -> entry.getValue().isAlive() && !cluster.wasCutOff(entry.getKey()))
                      .count();
              if (!failure.getCode().equals(NodeCatalog.NODE_CONFLICT)
                  || 2 * aliveCount > remaining.size()) {
                throw failure;
              }
              LOG.info(
                  "rightly refused: {} of {} servers kept running", aliveCount, remaining.size());
              return cluster
                  .waitUntilServersConnected()
                  .thenCompose(connected -> requestUntilAccepted(cluster, request));
            });
  }
}
