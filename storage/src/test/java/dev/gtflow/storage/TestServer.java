package dev.gtflow.storage;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.Member;
import dev.gtflow.protocol.cluster.NodeState;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.ServerAddress;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.simulator.SimulatedDisk;
import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.storage.node.Storage;
import dev.gtflow.storage.witness.JournalPositions;
import dev.gtflow.storage.witness.ServerPosition;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A simulated machine that runs the production storage classes, across restarts. */
final class TestServer {
  private record Run(
      SimulatedProcess process,
      FakeReplica replica,
      Storage storage,
      CompletableFuture<Long> incarnation) {}

  private final TestCluster cluster;
  private final ServerAddress address;
  private final Metrics metrics = new Metrics();
  private SimulatedDisk disk;
  private @Nullable Run run;
  private long latestIncarnation = Member.FIRST_INCARNATION;
  private JournalPositions witnessedPositions = new JournalPositions(0, 0);

  TestServer(TestCluster cluster, ServerAddress address) {
    this.cluster = cluster;
    this.address = address;
    disk = cluster.simulator.createDisk();
  }

  String getId() {
    return address.nodeId();
  }

  Peer getPeer() {
    return address.address();
  }

  Metrics getMetrics() {
    return metrics;
  }

  SimulatedDisk getDisk() {
    return disk;
  }

  SimulatedProcess getProcess() {
    return getRun().process();
  }

  FakeReplica getReplica() {
    return getRun().replica();
  }

  Storage getStorage() {
    return getRun().storage();
  }

  long getIncarnation() {
    return getRun().incarnation().getNow(0L);
  }

  boolean isAlive() {
    return run != null && getProcess().isAlive();
  }

  boolean isServing() {
    return isAlive() && getIncarnation() > 0;
  }

  List<String> listJournalFiles() {
    return disk.listAllFiles().stream().filter(path -> path.endsWith(".journal")).toList();
  }

  /** Starts the process, unless it is running. */
  void startProcess() {
    if (isAlive()) {
      return;
    }
    SimulatedProcess process = cluster.simulator.startNode(getPeer(), disk);
    process.setHaltHandler(
        cause -> {
          if (!(cause instanceof UncheckedIOException)) {
            throw new AssertionError(getId() + " halted", cause);
          }
        });
    FakeReplica replica =
        new FakeReplica(cluster.simulator, cluster.controller, process.getMainLoop(), getId());
    Storage storage =
        new Storage(
            process,
            new Messenger(process),
            metrics,
            replica,
            replica,
            replica,
            this::observePosition,
            cluster.settings);
    CompletableFuture<Long> incarnation =
        storage
            .openJournals()
            .thenApply(this::decideIncarnation)
            .thenCompose(
                member ->
                    storage
                        .startServing(member, replica.getClusterId())
                        .thenApply(unused -> member.incarnation()));
    incarnation.thenAccept(
        value -> {
          cluster.controller.addReplica(replica);
          cluster.controller.putServer(address, value, NodeState.UP);
        });
    run = new Run(process, replica, storage, incarnation);
  }

  /** Cuts the power, and lets the controller know. */
  void powerOff() {
    getProcess().losePower();
    cluster.controller.setState(getId(), NodeState.DOWN);
  }

  void replaceDisk(SimulatedDisk replacement) {
    powerOff();
    disk = replacement;
  }

  void wipeDisk() {
    replaceDisk(cluster.simulator.createDisk());
    startIncarnation();
  }

  /** Opens the log once this node has seen the present metadata. */
  CompletableFuture<Log> openLog(LogId log, long epoch, Runnable onFenced) {
    CompletableFuture<Log> result = new CompletableFuture<>();
    LogService service = getStorage().getLogService();
    getRun()
        .replica()
        .deliverSnapshot(() -> service.open(log, epoch, onFenced).thenAccept(result::complete));
    return result;
  }

  /** Stands in for the witnesses, which hear of a server's own writes up to a second later. */
  private void observePosition(ServerPosition position) {
    if (position.server().nodeId().equals(getId())) {
      getProcess().getMainLoop().schedule(SECONDS.toNanos(1), () -> recordPosition(position));
    } else {
      cluster.servers.forEach(server -> server.recordPosition(position));
    }
  }

  private void recordPosition(ServerPosition position) {
    if (position.server().equals(new Member(getId(), latestIncarnation))) {
      witnessedPositions = mergeWithWitnessed(position.journals());
    }
  }

  private JournalPositions mergeWithWitnessed(JournalPositions positions) {
    return new JournalPositions(
        Math.max(positions.checkpoint(), witnessedPositions.checkpoint()),
        Math.max(positions.output(), witnessedPositions.output()));
  }

  private Member decideIncarnation(JournalState state) {
    if (state.damage().isPresent()
        || !mergeWithWitnessed(state.positions()).equals(state.positions())) {
      startIncarnation();
    }
    return new Member(getId(), latestIncarnation);
  }

  private void startIncarnation() {
    latestIncarnation++;
    witnessedPositions = new JournalPositions(0, 0);
  }

  private Run getRun() {
    return Objects.requireNonNull(run);
  }
}
