package dev.gtflow.server.identity;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.gtflow.control.ControlPlane;
import dev.gtflow.control.metadata.Timeouts;
import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.env.Environment;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.env.Network;
import dev.gtflow.protocol.identity.Membership;
import dev.gtflow.protocol.identity.ProcessIdentity;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.rpc.Messenger;
import java.util.List;
import java.util.stream.Stream;

/**
 * Calls a process with an empty disk that has taken the address of a silent server. If its
 * configuration lists only itself, it would otherwise bootstrap a new cluster before the
 * connections to its predecessor time out. Main loop only.
 */
final class SuccessorSearch {
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(500);

  private final EventLoop loop;
  private final Network network;
  private final Messenger messenger;
  private final ControlPlane control;
  private String leaderId = "";
  private int probeCount;
  private long calledStartId;

  SuccessorSearch(Environment environment, Messenger messenger, ControlPlane control) {
    this.messenger = messenger;
    this.control = control;
    loop = environment.getMainLoop();
    network = environment.getNetwork();
  }

  /** Probes one silent server in each interval, from now on. */
  void probeAtIntervals() {
    loop.schedule(loop.getAlignedDelayNanos(INTERVAL_NANOS), this::probeAtIntervals);
    leaderId = control.findLeaderId().orElse(leaderId);
    List<NodeInfo> silentServers = streamWatchedServers().filter(this::isSilent).toList();
    if (!silentServers.isEmpty()) {
      Peer address = silentServers.get(Math.floorMod(probeCount++, silentServers.size())).address();
      Futures.onCompletion(
          network.probeAddress(address),
          (result, failure) -> {
            if (result != null) {
              callIfEmpty(address, result.process());
            }
          });
    }
  }

  /** The controller watches all servers, and the first two others watch the controller. */
  private Stream<NodeInfo> streamWatchedServers() {
    ClusterView view = control.getClusterView();
    if (control.isLeader()) {
      return view.getServers().stream();
    }
    boolean isWatcher =
        view.getServers().stream()
            .filter(server -> server.isRunning() && !server.id().equals(leaderId))
            .limit(2)
            .anyMatch(server -> server.id().equals(view.getLocalNodeId()));
    return isWatcher ? view.findNode(leaderId).stream() : Stream.empty();
  }

  /** In a large cluster, heartbeats go through relays. */
  private boolean isSilent(NodeInfo server) {
    return !server.isRunning()
        || (control.getClusterView().getServers().size() < Timeouts.MIN_SPARSE_SERVER_COUNT
            && messenger.getLastReceiveNanos(server.address())
                < loop.nowNanos() - INTERVAL_NANOS * 5 / 4);
  }

  private void callIfEmpty(Peer address, ProcessIdentity process) {
    if (!process.isEstablished() && control.hasEverHadJob() && process.startId() != calledStartId) {
      calledStartId = process.startId();
      network.closeConnection(address, "a process with an empty disk answers at its address");
      messenger.send(address, new Membership.Query(/* knownIndex= */ Long.MAX_VALUE));
    }
  }
}
