package dev.gtflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import dev.gtflow.protocol.identity.SupersededException;
import dev.gtflow.simulator.SimulatedDisk;
import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.simulator.Simulator;
import dev.gtflow.testsupport.KnownIssue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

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

  /** How a server that never ran on its copy meets the restored servers. */
  private enum Arrival {
    STARTS_LATE,
    STARTS_WITH_ALL_SERVERS,
    STARTS_WITH_ALL_SERVERS_AFTER_REBUILD,
    OUTLIVES_RESTORE
  }

  static Stream<Arguments> listArrivals() {
    return Stream.of(Arrival.values())
        .flatMap(
            arrival ->
                Stream.of(
                    arguments(arrival, 0, true),
                    arguments(arrival, 0, false),
                    arguments(arrival, 1, true),
                    arguments(arrival, 1, false),
                    arguments(arrival, 4, true),
                    arguments(arrival, 4, false)));
  }

  @ParameterizedTest
  @MethodSource("listArrivals")
  void theVolumeOfAServerThatNeverRanOnItsCopyStopsNoServer(
      Arrival arrival, int abandonedRestartCount, boolean hasPositions) {
    job.deployJob(Map.of());
    List<String> expected = new ArrayList<>(sendBlocks("before-copy"));
    SimulatedNode server = job.findOwner();
    List<SimulatedNode> others = job.listOtherServers(server);
    List<SimulatedDisk> copies = others.stream().map(node -> node.getDisk().copy()).toList();
    for (int count = 0; count < abandonedRestartCount; count++) {
      job.restartServers();
    }
    sendBlocks("abandoned");
    SimulatedDisk formerVolume = server.getDisk();
    if (arrival == Arrival.OUTLIVES_RESTORE) {
      simulator.getNetwork().isolate(server.getAddress());
      server.getProcess().pause();
    } else {
      server.getProcess().kill();
    }
    restartWithDisks(others, copies);
    if (arrival == Arrival.STARTS_WITH_ALL_SERVERS_AFTER_REBUILD) {
      mountDisk(server, simulator.createDisk());
    }
    expected.addAll(sendBlocks("after-restore"));

    if (arrival == Arrival.OUTLIVES_RESTORE) {
      SimulatedProcess outdatedProcess = server.getProcess();
      server.expectExits(SupersededException.class::isInstance);
      server.setHeld(true);
      simulator.getNetwork().heal();
      outdatedProcess.resume();
      simulator.runFor(Duration.ofSeconds(10));
      assertThat(outdatedProcess.isAlive()).isFalse();
      server.setHeld(false);
    } else if (arrival != Arrival.STARTS_LATE) {
      servers.forEach(node -> node.getProcess().kill());
    }
    if (!hasPositions) {
      formerVolume.loseFile("journal/positions");
    }
    mountDisk(server, formerVolume);

    expected.addAll(sendBlocks("last"));
    assertThat(readIds()).isEqualTo(expected);
    others.forEach(other -> mountDisk(other, simulator.createDisk()));
    assertThat(readIds()).isEqualTo(expected);
    assertThat(formerVolume.listAllFiles())
        .anyMatch(path -> path.matches("(journal.old-|abandoned/).*"));
  }

  @Test
  void aMajorityOnFormerVolumesWaitsInsteadOfReplacingTheLaterHistory() {
    checkFormerMajorityWaits(Duration.ZERO, Duration.ZERO);
  }

  @Test
  void aMajorityOnFormerVolumesWaitsAlthoughItsClocksWereAhead() {
    checkFormerMajorityWaits(Duration.ofMinutes(30), Duration.ZERO);
  }

  @Test
  @KnownIssue(
      title = "Wrong clocks can let former volumes undo a restore",
      failurePattern = "of a history that a majority has abandoned")
  void aMajorityOnFormerVolumesWaitsAfterTheTimeOfItsFastClocksHasPassed() {
    checkFormerMajorityWaits(Duration.ofMinutes(1), Duration.ofMinutes(1));
  }

  /**
   * The former volumes ran with {@code clockOffset}, and return {@code delay} after the last input.
   */
  private void checkFormerMajorityWaits(Duration clockOffset, Duration delay) {
    job.deployJob(Map.of());
    List<String> expected = new ArrayList<>(sendBlocks("before-copy"));
    List<SimulatedDisk> copies = servers.stream().map(node -> node.getDisk().copy()).toList();
    servers.forEach(server -> server.setClockOffset(clockOffset));
    job.restartServers();
    sendBlocks("abandoned");
    servers.forEach(server -> server.setClockOffset(Duration.ZERO));
    List<SimulatedDisk> formerVolumes = servers.stream().map(SimulatedNode::getDisk).toList();
    restartWithDisks(servers, copies);
    expected.addAll(sendBlocks("after-restore"));
    simulator.runFor(delay);

    restartWithDisks(servers.subList(0, 2), formerVolumes);
    simulator.runFor(Duration.ofSeconds(30));
    assertThat(servers).noneMatch(SimulatedNode::isConnected);

    restartWithDisks(servers.subList(0, 2), copies);
    assertThat(readIds()).isEqualTo(expected);
  }

  @Test
  void restoredServersBesideAFormerVolumeStartWhenTheirSlowClocksAreCorrected() {
    job.deployJob(Map.of());
    List<SimulatedDisk> copies = servers.stream().map(node -> node.getDisk().copy()).toList();
    job.restartServers();
    sendBlocks("abandoned");
    SimulatedDisk formerVolume = servers.get(2).getDisk();
    restartWithDisks(servers, copies);
    List<String> expected = sendBlocks("after-restore");

    servers.forEach(server -> server.setClockOffset(Duration.ofMinutes(-30)));
    restartWithDisks(servers, List.of(copies.get(0), copies.get(1), formerVolume));
    simulator.runFor(Duration.ofSeconds(20));
    assertThat(servers).noneMatch(SimulatedNode::isConnected);
    servers.forEach(server -> server.setClockOffset(Duration.ZERO));

    simulator.runFor(Duration.ofSeconds(20));
    assertThat(servers.subList(0, 2)).allMatch(SimulatedNode::isConnected);
    assertThat(readIds()).isEqualTo(expected);
  }

  @Test
  void aMajorityOnFormerVolumesKeepsWaitingWhileTheTimeOfItsFastClocksPasses() {
    checkFormerMajorityWaits(Duration.ofSeconds(30), Duration.ZERO);
  }

  @Test
  void aVolumeThatIsTooOldToCompareIsRebuilt() {
    job.deployJob(Map.of());
    job.sendLines(List.of("line"));
    SimulatedNode server = servers.get(0);
    List<SimulatedNode> others = job.listOtherServers(server);
    server.getProcess().kill();
    for (int term = 0; term < 130; term++) {
      others.forEach(SimulatedNode::restartProcess);
      simulator.runUntil(
          () -> others.stream().allMatch(SimulatedNode::isConnected), CopyJobDriver.TIMEOUT);
    }

    mountDisk(server, server.getDisk());

    assertThat(server.getDisk().listAllFiles()).anyMatch(path -> path.startsWith("journal.old-"));
    assertThat(readIds()).containsExactly("line");
  }

  private static void restartWithDisks(List<SimulatedNode> nodes, List<SimulatedDisk> disks) {
    for (int index = 0; index < nodes.size(); index++) {
      nodes.get(index).replaceDisk(disks.get(index));
    }
    nodes.forEach(SimulatedNode::ensureRunning);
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
