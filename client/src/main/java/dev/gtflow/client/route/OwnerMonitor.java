package dev.gtflow.client.route;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.gtflow.client.cluster.ServerDirectory;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.route.UnreachableOwnerReport;
import dev.gtflow.protocol.rpc.Messenger;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Set;

/**
 * Reports task owners that this client cannot reach. The controller cannot see that by itself if
 * the other nodes reach them. It probes the node, because a silent task may only be restoring.
 */
final class OwnerMonitor {
  private static final int PROBE_INTERVAL_MILLIS = 1000;
  private static final int PROBES_BEFORE_REPORT = 2;

  private static final class Suspicion {
    final Peer owner;
    int probeCount;
    long probeNanos = Long.MAX_VALUE;
    boolean hadInput;
    boolean hasAnswered;

    /**
     * Whether other nodes were unreachable too, so that the wait is no evidence against this one.
     */
    boolean hadCommonOutage;

    Suspicion(Peer owner) {
      this.owner = owner;
    }
  }

  private final RouteWatcher routes;
  private final ServerDirectory directory;
  private final EventLoop loop;
  private final Messenger messenger;
  private final Set<Peer> suspects = new HashSet<>();

  OwnerMonitor(RouteWatcher routes, ClusterConnection connection) {
    this.routes = routes;
    directory = connection.getDirectory();
    loop = connection.getLoop();
    messenger = connection.getMessenger();
  }

  void suspectOwner(Peer owner) {
    long nowNanos = loop.nowNanos();
    if (nowNanos - messenger.getLastReceiveNanos(owner)
            >= MILLISECONDS.toNanos(PROBE_INTERVAL_MILLIS)
        && suspects.add(owner)) {
      probeOwner(new Suspicion(owner));
    }
  }

  /** An overloaded node takes seconds to serve each of thousands of clients once. */
  private long getIntervalNanos() {
    return Math.max(MILLISECONDS.toNanos(PROBE_INTERVAL_MILLIS), routes.getRetryNanos());
  }

  private void probeOwner(Suspicion suspicion) {
    Peer owner = suspicion.owner;
    // Input in one interval proves little: a path that loses large packets still reconnects.
    boolean hasInput = messenger.getLastReceiveNanos(owner) >= suspicion.probeNanos;
    if (suspicion.hasAnswered || (hasInput && suspicion.hadInput) || !routes.isNeededOwner(owner)) {
      suspects.remove(owner);
      return;
    }
    suspicion.hadInput = hasInput;
    suspicion.probeNanos = loop.nowNanos();
    suspicion.probeCount++;
    // A client that reaches few nodes has a problem of its own.
    boolean isCredible = suspects.size() <= Math.max(1, routes.getNodeCount() / 2);
    suspicion.hadCommonOutage |= !isCredible;
    Peer localPeer = messenger.getLocalPeer();
    if (!localPeer.isClient()) {
      // The faulty end may be this node, so it reports the link and not the owner.
      messenger.send(localPeer, new UnreachableOwnerReport(owner));
    } else if (isCredible && suspicion.probeCount > PROBES_BEFORE_REPORT) {
      Peer server =
          Collections.max(
              directory.getServers(),
              Comparator.comparing((Peer peer) -> !suspects.contains(peer))
                  .thenComparingLong(messenger::getLastReceiveNanos));
      int silenceMillis =
          Math.min(suspicion.probeCount, 2 * PROBES_BEFORE_REPORT) * PROBE_INTERVAL_MILLIS;
      // The request tells that server which job's tasks must move.
      Futures.onCompletion(
          routes.requestRoutes(server, 0),
          (response, failure) -> {
            suspicion.hadCommonOutage |= failure != null;
            if (!suspicion.hasAnswered) {
              messenger.send(
                  server,
                  new UnreachableOwnerReport(owner, suspicion.hadCommonOutage ? 0 : silenceMillis));
            }
          });
    }
    routes.requestRoutes(owner, 0).thenRun(() -> suspicion.hasAnswered = true);
    loop.schedule(getIntervalNanos(), () -> probeOwner(suspicion));
  }
}
