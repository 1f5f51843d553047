package dev.gtflow.simulation;

import dev.gtflow.protocol.cluster.NodeCatalog;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.simulator.SimulatedProcess;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The removal of a server from a cluster in which every server is connected. It must succeed. A
 * refusal is right only if at least half of the remaining servers' processes have ended since the
 * request, which the simulator knows without the cluster's metadata. The request is then repeated
 * under the same rule, once they are all back.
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
    List<SimulatedProcess> remaining =
        cluster.getServers().stream().map(SimulatedNode::getProcess).toList();
    return request
        .get()
        .exceptionallyCompose(
            cause -> {
              RequestException failure = RequestException.from(cause);
              long aliveCount = remaining.stream().filter(SimulatedProcess::isAlive).count();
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
