package dev.gtflow.simulation;

import dev.gtflow.control.ControlSettings;
import dev.gtflow.protocol.auth.Authenticator;
import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.NodeProfile;
import dev.gtflow.protocol.cluster.NodeRole;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.ServerAddress;
import dev.gtflow.server.Node;
import dev.gtflow.server.NodeSettings;
import dev.gtflow.server.artifact.ArtifactLoader;
import dev.gtflow.server.identity.HostMarker;
import dev.gtflow.simulator.SimulatedDisk;
import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node's address, configuration, disk and clock, and the process that presently uses them. */
final class SimulatedNode {
  private static final Logger LOG = LoggerFactory.getLogger(SimulatedNode.class);

  private static final Duration RESTART_DELAY = Duration.ofSeconds(2);

  private final Simulator simulator;
  private final Peer address;
  private final ArtifactLoader artifactLoader;
  private NodeSettings settings;
  private SimulatedDisk disk;
  private SimulatedProcess process;
  private Node node;
  private Authenticator authenticator;
  private Duration clockOffset = Duration.ZERO;
  private Predicate<Throwable> isExpectedExit = Exits::isRestartRequest;
  private boolean isHeld;
  private OptionalLong memoryLimitBytes = OptionalLong.empty();
  private HostMarker hostMarker = HostMarker.NONE;
  private int startCount;

  SimulatedNode(
      Simulator simulator,
      Peer address,
      NodeSettings settings,
      SimulatedDisk disk,
      ArtifactLoader artifactLoader) {
    this.simulator = simulator;
    this.address = address;
    this.settings = settings;
    this.disk = disk;
    this.artifactLoader = artifactLoader;
    startProcess();
  }

  static Peer createAddress(String host) {
    return new Peer(host, 1);
  }

  /** Takes effect at the next start. By default, a new disk stands for a new machine. */
  void setHostMarker(HostMarker marker) {
    hostMarker = marker;
  }

  String getId() {
    return settings.control().nodeId();
  }

  String getMachine() {
    return settings.control().machine();
  }

  Peer getAddress() {
    return address;
  }

  SimulatedDisk getDisk() {
    return disk;
  }

  SimulatedProcess getProcess() {
    return process;
  }

  Node getNode() {
    return node;
  }

  /** Only the Kafka port uses its configured token, since the network vouches for other clients. */
  Authenticator getAuthenticator() {
    return authenticator;
  }

  ClusterView getView() {
    return node.getControl().getClusterView();
  }

  NodeRole getRole() {
    return settings.control().role();
  }

  boolean isConnected() {
    return process.isAlive() && node.getControl().isConnected();
  }

  /** Kills the process and swaps the disk. */
  void replaceDisk(SimulatedDisk replacement) {
    process.kill();
    disk = replacement;
  }

  /** Changes the configuration of later processes. */
  void changeConfiguration(NodeRole role, List<ServerAddress> servers) {
    ControlSettings old = settings.control();
    ControlSettings control =
        new ControlSettings(
            old.nodeId(), old.machine(), role, servers, old.failureTimeout(), 0, "", "");
    setControlSettings(control);
  }

  /** Sets the machine label and the profile that later processes announce. */
  void setPlacement(String machine, NodeProfile profile) {
    ControlSettings old = settings.control();
    setControlSettings(
        new ControlSettings(
                old.nodeId(), machine, old.role(), old.servers(), old.failureTimeout(), 0, "", "")
            .withProfile(profile));
  }

  private void setControlSettings(ControlSettings control) {
    settings =
        new NodeSettings(
            control,
            settings.storage(),
            settings.tasks(),
            settings.source(),
            settings.sink(),
            settings.topology(),
            settings.scaling());
  }

  /** Sets the memory budget of later processes. */
  void setMemoryLimit(long limitBytes) {
    memoryLimitBytes = OptionalLong.of(limitBytes);
  }

  /** Sets the error of the machine's wall clock, which outlives the process. */
  void setClockOffset(Duration offset) {
    process.stepWallClock(offset.minus(clockOffset));
    clockOffset = offset;
  }

  /** After an exit that {@code condition} accepts, the node restarts. Any other fails the run. */
  void expectExits(Predicate<Throwable> condition) {
    isExpectedExit = isExpectedExit.or(condition);
  }

  /** Starts a second node with this one's configuration. Nothing restarts it after an exit. */
  SimulatedNode startClone(Peer cloneAddress, SimulatedDisk cloneDisk) {
    SimulatedNode clone =
        new SimulatedNode(simulator, cloneAddress, settings, cloneDisk, artifactLoader);
    clone.isHeld = true;
    return clone;
  }

  /**
   * Continues on {@code replacement} in a new process, and returns the old one, which still runs.
   */
  SimulatedProcess startSuccessor(SimulatedDisk replacement) {
    SimulatedProcess predecessor = process;
    disk = replacement;
    startProcess();
    return predecessor;
  }

  /** Kills the process for good. */
  void decommission() {
    isHeld = true;
    process.kill();
  }

  /** While a node is held, its process is neither resumed nor restarted. */
  void setHeld(boolean isHeld) {
    this.isHeld = isHeld;
  }

  void resumeProcess() {
    if (!isHeld) {
      process.resume();
    }
  }

  /** Resumes the process if it is paused, and starts a new one if it has ended. */
  void ensureRunning() {
    resumeProcess();
    if (!process.isAlive() && !isHeld) {
      startProcess();
    }
  }

  void restartProcess() {
    process.kill();
    ensureRunning();
  }

  @Override
  public String toString() {
    return address.host();
  }

  private void startProcess() {
    SimulatedProcess started = simulator.startDuplicateNode(address, disk);
    started.stepWallClock(clockOffset);
    memoryLimitBytes.ifPresent(started::setMemoryLimit);
    // No two processes share the origin of their monotonic clocks.
    started.setMonotonicOffset(
        Duration.ofHours(Math.floorMod(Objects.hash(address.host(), startCount++), 1000)));
    started.setHaltHandler(cause -> handleExit(started, cause));
    process = started;
    authenticator = new Authenticator(Map.of(KafkaLink.TOKEN, Permission.PRODUCE));
    node = new Node(started, settings, artifactLoader, authenticator);
    Futures.onCompletion(
        node.start(hostMarker),
        (unused, failure) -> {
          if (failure != null) {
            started.getMainLoop().execute(() -> started.halt(failure));
          }
        });
  }

  private void handleExit(SimulatedProcess exited, Throwable cause) {
    LOG.info("{} exits: {}", this, cause.toString());
    boolean isExpected =
        Stream.iterate(cause, Objects::nonNull, Throwable::getCause).anyMatch(isExpectedExit);
    // A separate event, because a future would swallow the error.
    simulator.schedule(
        isExpected ? RESTART_DELAY.toNanos() : 0,
        () -> {
          if (!isExpected) {
            throw new AssertionError(this + " halted: " + cause, cause);
          }
          if (exited.equals(process)) {
            ensureRunning();
          }
        });
  }
}
