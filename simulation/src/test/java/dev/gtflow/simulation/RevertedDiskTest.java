package dev.gtflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.protocol.identity.SupersededException;
import dev.gtflow.server.salvage.SinkSalvage;
import dev.gtflow.simulator.SimulatedDisk;
import dev.gtflow.simulator.Simulator;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The cluster continues with a reverted disk, and the only witness of its writes returns later. */
class RevertedDiskTest {
  private final Simulator simulator = new Simulator(1);
  private final CopyJobDriver job = new CopyJobDriver(simulator, "");

  @ParameterizedTest
  @CsvSource({
    "false, false, false, true",
    "true, false, false, true",
    "false, true, false, true",
    "false, false, true, true",
    "false, false, false, false",
    "false, true, false, false"
  })
  void theWitnessReportsTheLossAndKeepsTheRecordsForSalvage(
      boolean isWitnessRunning,
      boolean isRevertedServerUnreachable,
      boolean isArchivingInterrupted,
      boolean hasPositions)
      throws IOException {
    job.deployJob(Map.of());
    job.sendLines(List.of("first"));
    simulator.runFor(Duration.ofSeconds(3));
    SimulatedNode witness = job.findOwner();
    SimulatedNode reverted = job.listOtherServers(witness).get(0);
    SimulatedNode lagging = job.listOtherServers(witness).get(1);
    lagging.getProcess().kill();
    SimulatedDisk snapshot = reverted.getDisk().copy();
    CopyJobDriver.createLines("lost", 3).forEach(line -> job.sendLines(List.of(line)));
    simulator.runFor(Duration.ofSeconds(3));
    simulator.getNetwork().isolate(witness.getAddress());
    if (!isWitnessRunning) {
      witness.getProcess().kill();
    }
    if (!hasPositions) {
      witness.getDisk().loseFile("journal/positions");
    }
    reverted.replaceDisk(snapshot);
    reverted.ensureRunning();
    lagging.ensureRunning();
    job.sendLines(List.of("second"));

    witness.expectExits(
        cause ->
            cause instanceof SupersededException
                || (isArchivingInterrupted && cause instanceof IOException));
    AtomicBoolean isFaultPending = new AtomicBoolean(isArchivingInterrupted);
    witness
        .getDisk()
        .failWritesIf(
            path -> path.matches("abandoned/\\d+/journal") && isFaultPending.getAndSet(false));
    simulator.getNetwork().heal();
    if (isRevertedServerUnreachable) {
      simulator
          .getNetwork()
          .partition(List.of(witness.getAddress()), List.of(reverted.getAddress()));
    }
    simulator.runFor(Duration.ofSeconds(10));
    witness.ensureRunning();
    simulator.runFor(Duration.ofSeconds(5));
    simulator.getNetwork().heal();
    simulator.runFor(Duration.ofSeconds(15));

    assertThat(isFaultPending).isFalse();
    assertThat(job.awaitResult(job.admin.getStatus()).warnings())
        .anyMatch(warning -> warning.contains("acknowledged records may be missing"));
    SimulatedDisk archive = removeArchive(witness.getDisk());
    assertThat(salvageLines(archive)).containsExactly("first", "lost0", "lost1", "lost2");
    simulator.runFor(Duration.ofSeconds(10));
    assertThat(witness.getNode().findProblem()).isEmpty();
    assertThat(job.cluster.isRepaired()).isTrue();
    lagging.getProcess().kill();
    job.sendLines(List.of("third"));
    assertThat(job.readLines()).containsExactly("first", "second", "third");
  }

  /** Moves the files of the only directory in {@code abandoned} to a new disk. */
  private SimulatedDisk removeArchive(SimulatedDisk disk) throws IOException {
    assertThat(disk.listDirectories("abandoned")).hasSize(1);
    SimulatedDisk archive = simulator.createDisk();
    for (String path : List.copyOf(disk.listAllFiles())) {
      if (path.startsWith("abandoned/")) {
        archive.replaceFile(
            path.replaceFirst("abandoned/\\d+/", ""), disk.readFile(path).orElseThrow());
        disk.loseFile(path);
      }
    }
    return archive;
  }

  private static List<String> salvageLines(SimulatedDisk disk) throws IOException {
    List<String> lines = new ArrayList<>();
    new SinkSalvage(Map.of("archive", disk), CopyJobDriver.JOB)
        .salvageSink(
            CopyJobDriver.SINK, batch -> lines.addAll(batch.decode(Codecs.STRING)), lines::add);
    return lines;
  }
}
