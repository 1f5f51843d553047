package dev.gtflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.client.AsyncProducer;
import dev.gtflow.protocol.env.Disk;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.server.salvage.SinkSalvage;
import dev.gtflow.simulator.SimulatedDisk;
import dev.gtflow.simulator.Simulator;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Salvage reports whatever its disks cannot prove to be committed and complete. */
class SalvageProofTest {
  private final Simulator simulator = new Simulator(1);
  private final CopyJobDriver job = new CopyJobDriver(simulator, "");
  private final List<SimulatedNode> servers = job.cluster.getServers();
  private final List<String> lines = new ArrayList<>();

  @BeforeEach
  void deployJob() {
    job.deployJob(Map.of());
    sendLine("first");
  }

  @Test
  void aMajorityProvesTheResult() throws IOException {
    assertThat(salvageLines(getDisk(0), getDisk(1))).isEmpty();
    assertThat(lines).containsExactly("first");
  }

  @Test
  void aLaggingDiskDoesNotProveCompletenessEvenWithItsCopy() throws IOException {
    SimulatedNode lagging = job.listOtherServers(job.findOwner()).get(0);
    lagging.getProcess().kill();
    sendLine("second");

    assertThat(salvageLines(lagging.getDisk(), lagging.getDisk().copy()))
        .anyMatch(text -> text.contains("may have committed records from offset 1 on"))
        .anyMatch(text -> text.contains("the missing servers are a majority"));
    assertThat(lines).containsExactly("first");
  }

  @Test
  void aDirectoryWithoutJournalsProvesNoEnd() throws IOException {
    SimulatedDisk emptied = getDisk(1).copy();
    emptied.listAllFiles().stream()
        .filter(path -> path.startsWith("journal/"))
        .forEach(emptied::loseFile);

    assertThat(salvageLines(getDisk(0), emptied))
        .anyMatch(text -> text.contains("may have committed records from offset 1 on"));
  }

  @Test
  void aJournalThatLacksWitnessedWritesProvesNoEnd() throws IOException {
    SimulatedNode owner = job.findOwner();
    SimulatedNode lagging = job.listOtherServers(owner).get(0);
    lagging.getProcess().kill();
    sendLine("second");
    SimulatedDisk truncated = owner.getDisk().copy();
    sendLine("third");
    truncated.replaceFile(
        "journal/positions", owner.getDisk().readFile("journal/positions").orElseThrow());

    assertThat(salvageLines(truncated, lagging.getDisk()))
        .anyMatch(text -> text.contains("may have committed records from offset 2 on"));
  }

  @Test
  void aRecordWithoutAQuorumIsReported() throws IOException {
    SimulatedNode owner = job.findOwner();
    AsyncProducer producer = job.sendLines(List.of("second"));
    job.listOtherServers(owner).forEach(server -> server.getProcess().pause());
    producer.append(List.of(Bytes.encodeUtf8("uncommitted")));
    simulator.runFor(Duration.ofSeconds(1));

    assertThat(salvageLines(getDisk(0), getDisk(1), getDisk(2)))
        .singleElement()
        .asString()
        .contains("at offsets 2 to 2, may never have been committed");
    assertThat(lines).containsExactly("first", "second", "uncommitted");
  }

  @Test
  void aReplacedHistoryIsNeverMixedIn() throws IOException {
    List<SimulatedDisk> copies = servers.stream().map(server -> server.getDisk().copy()).toList();
    for (int count = 0; count < 3; count++) {
      job.restartServers();
      sendLine("abandoned");
    }
    servers.forEach(server -> server.getProcess().kill());
    for (int index = 1; index < servers.size(); index++) {
      servers.get(index).replaceDisk(copies.get(index));
      servers.get(index).ensureRunning();
    }
    sendLine("second");

    assertThatThrownBy(() -> salvageLines(getDisk(0), getDisk(1)))
        .hasMessageContaining("different histories");

    servers.get(0).ensureRunning();
    simulator.runFor(Duration.ofSeconds(10));
    assertThat(salvageLines(getDisk(0), getDisk(1), getDisk(2))).isEmpty();
    assertThat(lines).containsExactly("first", "second");
  }

  private void sendLine(String line) {
    job.sendLines(List.of(line));
    simulator.runFor(Duration.ofSeconds(3));
  }

  private SimulatedDisk getDisk(int serverIndex) {
    return servers.get(serverIndex).getDisk();
  }

  /** Adds the records and gaps to {@link #lines}, and returns the uncertainties. */
  private List<String> salvageLines(Disk... disks) throws IOException {
    Map<String, Disk> disksByName = new TreeMap<>();
    for (Disk disk : disks) {
      disksByName.put("disk-" + disksByName.size(), disk);
    }
    return new SinkSalvage(disksByName, CopyJobDriver.JOB)
        .salvageSink(
            CopyJobDriver.SINK, batch -> lines.addAll(batch.decode(Codecs.STRING)), lines::add);
  }
}
