package dev.gtflow.client.route;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.RequestException;
import java.util.function.Supplier;

/**
 * Selects the one server to which a small producer among many sends everything, so that it costs
 * the cluster one connection and, after a restart, one TLS handshake. It keeps that server until it
 * fails.
 */
final class ProxySelector {
  /** A server that has no controller for this long is probably in a minority. */
  private static final long MAX_UNAVAILABLE_NANOS = SECONDS.toNanos(5);

  /** Moving thousands of clients would only delay a cluster that is still starting. */
  private static final int UNAVAILABLE_RETRY_COUNT = 8;

  private final Supplier<Peer> nextServer;
  private Peer proxy;
  private long unavailableEndNanos = Long.MAX_VALUE;

  ProxySelector(Peer firstProxy, Supplier<Peer> nextServer) {
    this.nextServer = nextServer;
    proxy = firstProxy;
  }

  Peer getProxy() {
    return proxy;
  }

  void recordResponse(Peer server) {
    if (server.equals(proxy)) {
      unavailableEndNanos = Long.MAX_VALUE;
    }
  }

  void recordFailure(Peer server, RequestException cause, long nowNanos, long retryNanos) {
    if (!server.equals(proxy)) {
      return;
    }
    unavailableEndNanos =
        Math.min(
            unavailableEndNanos,
            nowNanos + Math.max(MAX_UNAVAILABLE_NANOS, UNAVAILABLE_RETRY_COUNT * retryNanos));
    if (!cause.getCode().equals(RequestException.UNAVAILABLE) || nowNanos >= unavailableEndNanos) {
      Peer candidate = nextServer.get();
      proxy = candidate.equals(server) ? nextServer.get() : candidate;
      unavailableEndNanos = Long.MAX_VALUE;
    }
  }
}
