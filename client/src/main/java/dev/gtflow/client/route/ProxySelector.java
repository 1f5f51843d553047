package dev.gtflow.client.route;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.rpc.Messenger;
import java.util.HashSet;
import java.util.Set;

/**
 * Selects the one server to which a small producer among many sends everything, so that it costs
 * the cluster one connection and, after a restart, one TLS handshake.
 *
 * <p>When that server fails or is silent, it asks others, and the first that answers becomes the
 * proxy. More and more are asked at once, so that any minority of silent servers costs a bounded
 * time. The producer later returns to its first server, which keeps the servers' loads even.
 */
final class ProxySelector {
  /**
   * Within this time a search is asking a majority. It is longer than a restart, which more
   * handshakes would delay.
   */
  private static final long SEARCH_NANOS = SECONDS.toNanos(16);

  private static final int MAX_CANDIDATE_COUNT = 24;

  /** Returns are spread over this time, so that their handshakes do not stall a cold server. */
  private static final long RETURN_NANOS = SECONDS.toNanos(60);

  private static final long IDLE_NANOS = SECONDS.toNanos(2);

  private final RouteWatcher routes;
  private final ClusterConnection connection;
  private final EventLoop loop;
  private final Runnable selectionListener;
  private final Peer homeServer;

  private Peer proxy;
  private int selectionCount;
  private boolean isReturnScheduled;

  /** The servers that the present search is asking; empty if there is none. */
  private Set<Peer> candidates = Set.of();

  ProxySelector(RouteWatcher routes, Peer homeServer, Runnable selectionListener) {
    this.routes = routes;
    this.homeServer = homeServer;
    this.selectionListener = selectionListener;
    connection = routes.getConnection();
    loop = connection.getLoop();
    proxy = homeServer;
    scheduleClosing();
  }

  Peer getProxy() {
    return proxy;
  }

  /** Rises whenever frames may have been lost, also if the same server is selected again. */
  int getSelectionCount() {
    return selectionCount;
  }

  boolean isSearching() {
    return !candidates.isEmpty();
  }

  void recordFailure(Peer server, RequestException cause) {
    if (server.equals(proxy) && !isSearching()) {
      startSearch(isBusy(cause) ? proxy : selectOtherServer(Set.of(proxy)));
    }
  }

  void recordSilence() {
    if (!isSearching()) {
      startSearch(selectOtherServer(Set.of(proxy)));
    }
  }

  private void startSearch(Peer firstCandidate) {
    candidates = new HashSet<>();
    askCandidate(firstCandidate, selectionCount);
    scheduleWidening(selectionCount);
  }

  private void scheduleWidening(int searchNumber) {
    int minorityCount =
        Math.min(connection.getDirectory().getServers().size() / 2, MAX_CANDIDATE_COUNT);
    if (candidates.size() <= minorityCount) {
      loop.schedule(
          SEARCH_NANOS / minorityCount,
          () -> {
            if (isCurrent(searchNumber)) {
              askCandidate(selectOtherServer(candidates), searchNumber);
              scheduleWidening(searchNumber);
            }
          });
    }
  }

  private void askCandidate(Peer server, int searchNumber) {
    candidates.add(server);
    Futures.onCompletion(
        routes.requestRoutes(server, 0),
        (response, cause) -> {
          if (isCurrent(searchNumber) && cause == null) {
            selectProxy(server);
          } else if (isCurrent(searchNumber)) {
            scheduleRetry(server, RequestException.from(cause), searchNumber);
          }
        },
        loop);
  }

  private void scheduleRetry(Peer server, RequestException cause, int searchNumber) {
    loop.schedule(
        routes.drawRetryDelayNanos(),
        () -> {
          if (isCurrent(searchNumber)) {
            Peer next = isBusy(cause) ? server : selectOtherServer(candidates);
            candidates.remove(server);
            askCandidate(next, searchNumber);
          }
        });
  }

  private void selectProxy(Peer server) {
    proxy = server;
    selectionCount++;
    candidates = Set.of();
    scheduleReturn();
    scheduleClosing();
    selectionListener.run();
  }

  /** The first contact, or a search, has left connections to other servers. */
  private void scheduleClosing() {
    loop.schedule(IDLE_NANOS + IDLE_NANOS / 2, this::closeOtherConnections);
    // By then a route request that was waiting at one of them has ended.
    loop.schedule(RETURN_NANOS / 4, this::closeOtherConnections);
  }

  private void closeOtherConnections() {
    Messenger messenger = connection.getMessenger();
    for (Peer server : connection.getDirectory().getServers()) {
      if (messenger.getLocalPeer().isClient()
          && !server.equals(proxy)
          && !candidates.contains(server)) {
        messenger.closeIdleConnection(server, IDLE_NANOS);
      }
    }
  }

  private void scheduleReturn() {
    if (!isReturnScheduled && isAway()) {
      isReturnScheduled = true;
      loop.schedule(
          RETURN_NANOS / 2 + connection.getRandom().nextLong(RETURN_NANOS), this::tryReturn);
    }
  }

  private void tryReturn() {
    isReturnScheduled = false;
    if (isAway()) {
      scheduleReturn();
      Futures.reportFailure(
          routes.requestRoutes(homeServer, 0).thenRunAsync(() -> selectProxy(homeServer), loop));
    }
  }

  private boolean isAway() {
    return !routes.isStopped()
        && !proxy.equals(homeServer)
        && connection.getDirectory().getServers().contains(homeServer);
  }

  private boolean isCurrent(int searchNumber) {
    return searchNumber == selectionCount && !routes.stopIfUnused();
  }

  /** Returns an excluded server only if there is no other. */
  private Peer selectOtherServer(Set<Peer> excluded) {
    Peer server = routes.selectServer();
    for (int count = 0; count < excluded.size() && excluded.contains(server); count++) {
      server = routes.selectServer();
    }
    return server;
  }

  /** Moving thousands of clients would only delay a server that is starting or overloaded. */
  private static boolean isBusy(RequestException cause) {
    return cause.getCode().equals(RequestException.UNAVAILABLE)
        || cause.getCode().equals(RequestException.TIMEOUT);
  }
}
