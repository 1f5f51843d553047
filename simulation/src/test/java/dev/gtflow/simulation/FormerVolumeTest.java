package dev.gtflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.simulator.SimulatedDisk;
import dev.gtflow.simulator.Simulator;
import dev.gtflow.testsupport.KnownIssue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** All servers are restored from older copies, and later one gets the volume that it had before. */
class FormerVolumeTest {
  private enum Variant {
    OTHERS_KEEP_RUNNING,
    ALL_SERVERS_RESTART,
    COPIED_WHILE_RUNNING,
    VOLUME_LACKS_POSITIONS,
    VOLUME_WAS_ADDED_AFTER_COPY
  }

  private final Simulator simulator = new Simulator(1);
  private final CopyJobDriver job = new CopyJobDriver(simulator, "");
  private final List<SimulatedNode> servers = job.cluster.getServers();

  @ParameterizedTest
  @EnumSource(Variant.class)
  void theVolumeStopsNoServerAndReplacesNoRecord(Variant variant) {
    job.deployJob(Map.of());
    List<String> expected = new ArrayList<>(sendBlocks("before-copy"));
    SimulatedNode server = job.findOwner();
    List<SimulatedDisk> copies = servers.stream().map(node -> node.getDisk().copy()).toList();
    if (variant != Variant.COPIED_WHILE_RUNNING) {
      job.restartServers();
    }
    sendBlocks("abandoned");
    if (variant == Variant.VOLUME_WAS_ADDED_AFTER_COPY) {
      mountDisk(server, simulator.createDisk());
    }
    SimulatedDisk formerVolume = server.getDisk();
    for (int index = 0; index < servers.size(); index++) {
      servers.get(index).replaceDisk(copies.get(index));
    }
    job.restartServers();
    expected.addAll(sendBlocks("after-restore"));

    if (variant == Variant.VOLUME_LACKS_POSITIONS) {
      formerVolume.loseFile("journal/positions");
    } else if (variant == Variant.ALL_SERVERS_RESTART) {
      servers.forEach(node -> node.getProcess().kill());
    }
    mountDisk(server, formerVolume);
    expected.addAll(sendBlocks("last"));
    assertThat(readIds()).isEqualTo(expected);

    job.listOtherServers(server).forEach(other -> mountDisk(other, simulator.createDisk()));
    assertThat(readIds()).isEqualTo(expected);
    assertThat(formerVolume.listAllFiles()).anyMatch(path -> path.startsWith("journal.old-"));
  }

  @Test
  @KnownIssue(
      title = "A former volume can end the other servers",
      failurePattern = "halted: .*refuses this process")
  void theVolumeOfAServerThatNeverRanOnItsCopyStopsNoServer() {
    job.deployJob(Map.of());
    List<String> expected = new ArrayList<>(sendBlocks("before-copy"));
    List<SimulatedDisk> copies = servers.stream().map(node -> node.getDisk().copy()).toList();
    job.restartServers();
    sendBlocks("abandoned");
    servers.forEach(node -> node.getProcess().kill());
    for (int index = 1; index < servers.size(); index++) {
      servers.get(index).replaceDisk(copies.get(index));
      servers.get(index).ensureRunning();
    }
    expected.addAll(sendBlocks("after-restore"));

    mountDisk(servers.get(0), servers.get(0).getDisk());

    expected.addAll(sendBlocks("last"));
    assertThat(readIds()).isEqualTo(expected);
  }

  /** Returns the ids of the lines. */
  private List<String> sendBlocks(String prefix) {
    List<String> ids = CopyJobDriver.createLines(prefix, 3);
    ids.forEach(id -> job.sendLines(List.of(id + " ".repeat(300_000))));
    simulator.runFor(Duration.ofSeconds(3));
    return ids;
  }

  private List<String> readIds() {
    return job.readLines().stream().map(String::strip).toList();
  }

  private void mountDisk(SimulatedNode server, SimulatedDisk disk) {
    server.replaceDisk(disk);
    servers.forEach(SimulatedNode::ensureRunning);
    simulator.runFor(Duration.ofSeconds(10));
    assertThat(simulator.runUntil(job.cluster::isRepaired, CopyJobDriver.TIMEOUT))
        .as(job.cluster::describeNodes)
        .isTrue();
  }
}
