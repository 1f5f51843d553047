package dev.gtflow.storage;

import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.NodeState;
import dev.gtflow.protocol.cluster.ServerAddress;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.net.Messenger;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.simulator.SimulatedDisk;
import dev.gtflow.simulator.SimulatedProcess;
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
            process, new Messenger(process), metrics, replica, replica, replica, cluster.settings);
    CompletableFuture<Long> incarnation = storage.startServer(cluster.addresses, 0);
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

  private Run getRun() {
    return Objects.requireNonNull(run);
  }
}
