package dev.gtflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.identity.SupersededException;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.server.identity.HostMarkerFile;
import dev.gtflow.simulator.SimulatedDisk;
import dev.gtflow.simulator.Simulator;
import dev.gtflow.testsupport.KnownIssue;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Reverted, damaged and exchanged volumes that the servers do not detect or cannot recover from.
 */
class VolumeLimitTest {
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(30);
  private static final int LARGE_RECORD_BYTES = 100_000;

  private final Simulator simulator = new Simulator(1);
  private final CopyJobDriver job = new CopyJobDriver(simulator, "");
  private final List<SimulatedNode> servers = job.cluster.getServers();

  @BeforeEach
  void deployJob() {
    job.deployJob(Map.of());
    job.sendLines(List.of("first"));
    simulator.runFor(Duration.ofSeconds(3));
  }

  @Test
  @KnownIssue(
      title = "A reverted disk is trusted while its witnesses are down",
      failurePattern = "(?s)could not find.*\"second\"")
  void acknowledgedRecordSurvivesARevertedDiskWhileItsWitnessIsDown() {
    SimulatedNode witness = job.findOwner();
    SimulatedNode reverted = job.listOtherServers(witness).get(0);
    SimulatedNode lagging = job.listOtherServers(witness).get(1);
    lagging.getProcess().kill();
    SimulatedDisk snapshot = reverted.getDisk().copy();
    job.sendLines(List.of("second"));
    simulator.runFor(Duration.ofSeconds(3));

    witness.getProcess().kill();
    reverted.replaceDisk(snapshot);
    reverted.ensureRunning();
    lagging.ensureRunning();
    simulator.runFor(Duration.ofSeconds(20));
    reverted.expectExits(SupersededException.class::isInstance);
    witness.ensureRunning();
    simulator.runFor(PROGRESS_TIMEOUT);

    assertThat(job.readLines()).containsExactly("first", "second");
  }

  @Test
  @KnownIssue(
      title = "status counts unread bad sectors as intact",
      failurePattern = "read after the tolerated failure.*did not complete")
  void acknowledgedRecordSurvivesTheReportedToleranceBeforeTheNextScrub() {
    checkToleranceAfterSectorsFail(Duration.ZERO);
  }

  @Test
  void acknowledgedRecordSurvivesTheReportedToleranceAfterSectorsFail() {
    checkToleranceAfterSectorsFail(PROGRESS_TIMEOUT);
  }

  private void checkToleranceAfterSectorsFail(Duration statusDelay) {
    SimulatedNode owner = job.findOwner();
    job.sendLines(List.of("second" + " ".repeat(LARGE_RECORD_BYTES)));
    simulator.runFor(Duration.ofSeconds(3));
    for (SimulatedNode server : job.listOtherServers(owner)) {
      SimulatedDisk disk = server.getDisk();
      disk.listWrites().stream()
          .filter(write -> write.length() >= LARGE_RECORD_BYTES)
          .forEach(
              write ->
                  disk.markSectorUnreadable(write.path(), write.position() + write.length() / 2));
    }
    simulator.runFor(statusDelay);

    if (job.awaitResult(job.admin.getStatus()).tolerance().present() > 0) {
      job.cluster.destroyMachines(List.of(owner));
      owner.ensureRunning();
    }

    List<String> lines =
        assertDoesNotThrow(() -> job.readLines(), "read after the tolerated failure");
    assertThat(lines).map(String::strip).containsExactly("first", "second");
  }

  @Test
  @KnownIssue(
      title = "A majority on empty volumes founds a second cluster",
      failurePattern = "(?s)could not find.*\"second\"")
  void acknowledgedRecordSurvivesADeployToAMajorityOnNewMachines() {
    checkDeployToAMajorityOnEmptyVolumes();
  }

  @Test
  void acknowledgedRecordSurvivesADeployToAMajorityOnEmptyVolumes(@TempDir Path directory) {
    restartWithHostMarkers(directory, "token");

    checkDeployToAMajorityOnEmptyVolumes();
  }

  @Test
  void serversFoundANewClusterIfAllAreEmptyOrTheCredentialsAreNew(@TempDir Path directory) {
    restartWithHostMarkers(directory, "token");
    mountDisks(List.of(simulator.createDisk(), simulator.createDisk(), simulator.createDisk()));
    simulator.runFor(Duration.ofSeconds(5));
    assertThat(servers).allMatch(SimulatedNode::isConnected);

    restartWithHostMarkers(directory, "new-token");
    servers.get(2).getProcess().kill();
    mountDisks(List.of(simulator.createDisk(), simulator.createDisk()));
    simulator.runFor(Duration.ofSeconds(5));
    assertThat(servers.subList(0, 2)).allMatch(SimulatedNode::isConnected);
  }

  @Test
  void emptyFoundersWaitForTheServersThatWereAdded(@TempDir Path directory) {
    restartWithHostMarkers(directory, "token");
    SimulatedNode added = job.cluster.addServer();
    simulator.runFor(Duration.ofSeconds(5));

    added.getProcess().kill();
    mountDisks(List.of(simulator.createDisk(), simulator.createDisk(), simulator.createDisk()));
    simulator.runFor(Duration.ofSeconds(5));

    assertThat(servers).noneMatch(SimulatedNode::isConnected);
  }

  @Test
  void segmentCopiesDoNotMakeADiskWithoutObservationsLookAbandoned() {
    SimulatedNode absent = servers.get(0);
    job.sendLines(List.of("second" + " ".repeat(3 * LARGE_RECORD_BYTES)));
    job.restartServers();
    job.sendLines(List.of("third"));
    absent.getProcess().kill();
    absent.getDisk().loseFile("journal/positions");
    job.listOtherServers(absent).forEach(SimulatedNode::restartProcess);
    for (int count = 0; count < 4; count++) {
      job.cluster.addServer();
    }
    simulator.runFor(PROGRESS_TIMEOUT.multipliedBy(2));

    absent.ensureRunning();
    simulator.runFor(Duration.ofSeconds(10));

    assertThat(absent.isConnected()).isTrue();
    assertThat(absent.getDisk().listAllFiles()).noneMatch(path -> path.contains("abandoned"));
  }

  private void restartWithHostMarkers(Path directory, String nodeToken) {
    servers.forEach(
        server ->
            server.setHostMarker(new HostMarkerFile(directory, server.getAddress(), nodeToken)));
    job.restartServers();
    simulator.runFor(Duration.ofSeconds(3));
  }

  private void checkDeployToAMajorityOnEmptyVolumes() {
    List<SimulatedDisk> originalVolumes = servers.stream().map(SimulatedNode::getDisk).toList();
    servers.get(2).getProcess().kill();
    mountDisks(List.of(simulator.createDisk(), simulator.createDisk()));
    simulator.runFor(Duration.ofSeconds(5));
    var deployment =
        job.cluster
            .startAdminClient()
            .deployJob(
                CopyJobDriver.JOB,
                Bytes.encodeUtf8("jar"),
                new DeployOptions(Map.of(), Optional.of(1), Map.of(), true, Map.of()));
    simulator.runFor(PROGRESS_TIMEOUT);
    List<String> acknowledged = new ArrayList<>(List.of("first"));
    if (deployment.isDone() && !deployment.isCompletedExceptionally()) {
      job.sendLines(List.of("second"));
      acknowledged.add("second");
    }

    mountDisks(originalVolumes);
    simulator.runFor(PROGRESS_TIMEOUT);

    assertThat(job.readLines()).containsExactlyElementsOf(acknowledged);
  }

  @Test
  @KnownIssue(
      title = "Remounting replaced volumes on a majority stops the cluster",
      failurePattern = "servers connected after the remount")
  void progressResumesAfterAMajorityRemountsItsOriginalVolumes() {
    List<SimulatedNode> majority = servers.subList(0, 2);
    List<SimulatedDisk> originalVolumes = majority.stream().map(SimulatedNode::getDisk).toList();
    for (SimulatedNode server : majority) {
      server.replaceDisk(simulator.createDisk());
      server.ensureRunning();
      simulator.runFor(Duration.ofSeconds(10));
      assertThat(simulator.runUntil(job.cluster::isRepaired, CopyJobDriver.TIMEOUT)).isTrue();
    }
    job.sendLines(List.of("second"));

    mountDisks(originalVolumes);
    simulator.runFor(PROGRESS_TIMEOUT);

    assertThat(servers)
        .as("servers connected after the remount")
        .allMatch(SimulatedNode::isConnected);
    assertThat(job.readLines()).containsExactly("first", "second");
  }

  /** Restarts the first {@code disks.size()} servers at once. */
  private void mountDisks(List<SimulatedDisk> disks) {
    for (int index = 0; index < disks.size(); index++) {
      servers.get(index).replaceDisk(disks.get(index));
      servers.get(index).ensureRunning();
    }
  }
}
