package dev.gtflow.client.route;

import dev.gtflow.protocol.net.Peer;
import java.util.HashSet;
import java.util.Set;

/**
 * Asks further servers for a source or sink that the known routes lack. Those may come from a node
 * that has not applied an upgrade yet, so only a quorum of responses proves the name unknown.
 */
final class EndpointSearch {
  private final RouteWatcher routes;
  private final Set<Peer> respondingServers = new HashSet<>();

  EndpointSearch(RouteWatcher routes) {
    this.routes = routes;
    askNextServer();
  }

  boolean isFinished() {
    return respondingServers.size() >= routes.getRefusalQuorum();
  }

  private void askNextServer() {
    if (isFinished() || routes.isStopped()) {
      return;
    }
    Peer server = routes.selectServer();
    // Asynchronously, so that the watcher adopts the response's routes first.
    routes
        .requestRoutes(server, 0)
        .thenRunAsync(
            () -> {
              if (respondingServers.add(server) && isFinished()) {
                routes.notifyListeners();
              }
            },
            routes.getConnection().getLoop());
    routes.getConnection().getLoop().schedule(routes.getRetryNanos(), this::askNextServer);
  }
}
