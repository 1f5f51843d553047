package dev.gtflow.client.route;

import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.Peer;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Asks further servers for a source or sink that the known routes lack. Those may come from a node
 * that has not applied an upgrade yet. A quorum of responses proves the name unknown; after a
 * timeout any response does, since most of a client's configured servers may have been removed.
 */
final class EndpointSearch {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final RouteWatcher routes;
  private final EventLoop loop;
  private final Runnable onEnd;
  private final long deadlineNanos;
  private final Set<Peer> respondingServers = new HashSet<>();
  private boolean hasEnded;

  EndpointSearch(RouteWatcher routes, Runnable onEnd) {
    this.routes = routes;
    this.onEnd = onEnd;
    loop = routes.getConnection().getLoop();
    deadlineNanos = loop.nowNanos() + TIMEOUT_NANOS;
    loop.execute(this::askNextServer);
  }

  boolean isConclusive() {
    return hasEnded && !respondingServers.isEmpty();
  }

  private void askNextServer() {
    if (hasEnded || routes.isStopped() || loop.nowNanos() - deadlineNanos >= 0) {
      endSearch();
      return;
    }
    Peer server = routes.selectServer();
    // Asynchronously, so that the watcher adopts the response's routes first.
    Futures.reportFailure(
        routes
            .requestRoutes(server, 0)
            .thenRunAsync(
                () -> {
                  respondingServers.add(server);
                  if (respondingServers.size() >= routes.getRefusalQuorum()) {
                    endSearch();
                  }
                },
                loop));
    loop.schedule(routes.getRetryNanos(), this::askNextServer);
  }

  private void endSearch() {
    if (!hasEnded) {
      hasEnded = true;
      onEnd.run();
    }
  }
}
