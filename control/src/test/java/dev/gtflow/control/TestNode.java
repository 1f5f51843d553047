package dev.gtflow.control;

import static java.util.Objects.requireNonNull;

import dev.gtflow.control.metadata.ControlContext;
import dev.gtflow.control.time.ClockService;
import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.JobCatalog;
import dev.gtflow.protocol.cluster.Member;
import dev.gtflow.protocol.cluster.NodeProfile;
import dev.gtflow.protocol.cluster.NodeRole;
import dev.gtflow.protocol.cluster.PrepareMove;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.identity.Incarnations;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.simulator.SimulatedDisk;
import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.simulator.Simulator;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A simulated node that runs only its control plane. */
final class TestNode {
  final String id;
  final Peer address;
  NodeRole role;
  SimulatedDisk disk;
  NodeProfile profile = NodeProfile.DEFAULT;
  int millicores = 1000;
  long incarnation = Member.FIRST_INCARNATION;

  /** The response to every request to prepare a move. */
  CompletableFuture<PrepareMove.Response> preparation =
      CompletableFuture.completedFuture(new PrepareMove.Response());

  private final Simulator simulator;
  private final Function<NodeRole, ControlSettings> settingsByRole;
  private final Map<Member, Long> witnessedPositions;
  private @Nullable SimulatedProcess process;
  private @Nullable ControlPlane control;
  private @Nullable Messenger messenger;
  private Metrics metrics = new Metrics();

  TestNode(
      Simulator simulator,
      NodeRole role,
      Function<NodeRole, ControlSettings> settingsByRole,
      Map<Member, Long> witnessedPositions) {
    this.simulator = simulator;
    this.settingsByRole = settingsByRole;
    this.witnessedPositions = witnessedPositions;
    this.role = role;
    id = settingsByRole.apply(role).nodeId();
    address = new Peer(id, 1);
    disk = simulator.createDisk();
  }

  void startProcess() {
    startControlPlane(simulator.startNode(address, disk));
  }

  /** Continues on a copy of the disk, without ending the present process. */
  void startClone() {
    disk = disk.copy();
    startControlPlane(simulator.startDuplicateNode(address, disk));
  }

  private void startControlPlane(SimulatedProcess started) {
    process = started;
    started.setMillicores(millicores);
    metrics = new Metrics();
    messenger = new Messenger(process);
    messenger.serve(PrepareMove.class, Permission.NODE, (peer, request) -> preparation);
    ControlPlane plane =
        new ControlPlane(
            process, messenger, metrics, settingsByRole.apply(role).withProfile(profile));
    control = plane;
    if (role == NodeRole.WORKER) {
      plane.joinCluster(Incarnations.NONE);
      return;
    }
    EventLoop loop = process.getMainLoop();
    plane
        .openStore()
        .thenAccept(
            store ->
                loop.execute(() -> startServer(plane, store.isDamaged() ? -1 : store.position())));
  }

  /** Stands in for the start-up check, which decides the incarnation in a real node. */
  private void startServer(ControlPlane plane, long position) {
    if (position < witnessedPositions.getOrDefault(new Member(id, incarnation), 0L)) {
      incarnation++;
    }
    plane.startVoter(
        incarnation, (server, startId, seen) -> witnessedPositions.merge(server, seen, Math::max));
    plane.joinCluster(new Incarnations(incarnation, incarnation));
  }

  /** Completes when this node has the cluster time. */
  CompletableFuture<Void> startClock(ClusterView view, JobCatalog catalog) {
    return createClockService(view, catalog).start();
  }

  ClockService createClockService(ClusterView view, JobCatalog catalog) {
    return new ClockService(
        getProcess(), requireNonNull(messenger), view, catalog, getControl()::findLeaderId);
  }

  SimulatedProcess getProcess() {
    return requireNonNull(process);
  }

  ControlPlane getControl() {
    return requireNonNull(control);
  }

  ClusterView getView() {
    return getControl().getClusterView();
  }

  long countStaleEpochs() {
    return metrics.getStaleEpochCounter(ControlContext.COMPONENT).get();
  }

  boolean isActive() {
    return process != null && process.isAlive() && !process.isPaused();
  }

  @Override
  public String toString() {
    return id;
  }
}
