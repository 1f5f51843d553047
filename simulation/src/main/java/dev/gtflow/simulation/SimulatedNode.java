package dev.gtflow.simulation;

import dev.gtflow.protocol.net.Peer;
import dev.gtflow.server.Node;
import dev.gtflow.server.NodeSettings;
import dev.gtflow.server.artifact.ArtifactLoader;
import dev.gtflow.simulator.SimulatedDisk;
import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.simulator.Simulator;

/** One node's address and disk, and the process that presently runs on them. */
final class SimulatedNode {
  private final Simulator simulator;
  private final NodeSettings settings;
  private final ArtifactLoader artifactLoader;
  private SimulatedDisk disk;
  private SimulatedProcess process;
  private Node node;
  private boolean isDecommissioned;

  SimulatedNode(Simulator simulator, NodeSettings settings, ArtifactLoader artifactLoader) {
    this.simulator = simulator;
    this.settings = settings;
    this.artifactLoader = artifactLoader;
    disk = simulator.createDisk();
    startProcess();
  }

  static Peer createAddress(String nodeId) {
    return new Peer(nodeId, 1);
  }

  String getId() {
    return settings.control().nodeId();
  }

  String getMachine() {
    return settings.control().machine();
  }

  Peer getAddress() {
    return createAddress(getId());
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

  boolean isConnected() {
    return process.isAlive() && node.getControl().isConnected();
  }

  /** Kills the process and swaps the disk. */
  void replaceDisk(SimulatedDisk replacement) {
    process.kill();
    disk = replacement;
  }

  /** Kills the process for good. */
  void decommission() {
    isDecommissioned = true;
    process.kill();
  }

  /** Resumes the process if it is paused, and starts a new one if it has ended. */
  void ensureRunning() {
    process.resume();
    if (!process.isAlive() && !isDecommissioned) {
      startProcess();
    }
  }

  @Override
  public String toString() {
    return getId();
  }

  private void startProcess() {
    SimulatedProcess started = simulator.startNode(getAddress(), disk);
    process = started;
    node = new Node(started, settings, artifactLoader);
    node.start()
        .whenComplete(
            (unused, failure) -> {
              if (failure != null) {
                started.getMainLoop().execute(() -> started.halt(failure));
              }
            });
  }
}
