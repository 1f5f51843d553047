package dev.gtflow.client.route;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.client.cluster.ServerDirectory;
import dev.gtflow.protocol.env.EventLoop;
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
  private static final long PROBE_INTERVAL_NANOS = SECONDS.toNanos(2);
  private static final int PROBES_BEFORE_REPORT = 2;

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
    if (nowNanos - messenger.getLastReceiveNanos(owner) >= PROBE_INTERVAL_NANOS
        && suspects.add(owner)) {
      probeOwner(owner, nowNanos, 0);
    }
  }

  private void probeOwner(Peer owner, long startNanos, int probeCount) {
    if (messenger.getLastReceiveNanos(owner) >= startNanos || !routes.isNeededOwner(owner)) {
      suspects.remove(owner);
      return;
    }
    // An overloaded node takes seconds to serve each of thousands of clients once.
    long intervalNanos = Math.max(PROBE_INTERVAL_NANOS, routes.getRetryNanos());
    // A client that reaches few nodes has a problem of its own.
    boolean isCredible = suspects.size() <= Math.max(1, routes.getNodeCount() / 2);
    Peer localPeer = messenger.getLocalPeer();
    if (!localPeer.isClient()) {
      // The faulty end may be this node, so it reports the link and not the owner.
      messenger.send(localPeer, new UnreachableOwnerReport(owner));
    } else if (isCredible && probeCount >= PROBES_BEFORE_REPORT) {
      Peer server =
          Collections.max(
              directory.getServers(),
              Comparator.comparing((Peer peer) -> !suspects.contains(peer))
                  .thenComparingLong(messenger::getLastReceiveNanos));
      messenger.send(server, new UnreachableOwnerReport(owner));
    }
    routes.requestRoutes(owner, 0);
    loop.schedule(intervalNanos, () -> probeOwner(owner, startNanos, probeCount + 1));
  }
}
