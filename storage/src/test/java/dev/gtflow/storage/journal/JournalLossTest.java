package dev.gtflow.storage.journal;

import static dev.gtflow.protocol.env.DiskFile.PAGE_BYTES;
import static dev.gtflow.storage.journal.Machine.KEPT;
import static dev.gtflow.storage.journal.Machine.createShard;
import static dev.gtflow.storage.journal.Machine.listShards;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.storage.StorageSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Losses of whole pages, files and directories. */
class JournalLossTest {
  private static final Duration DETECTION_TIMEOUT = Duration.ofSeconds(6);

  enum PageFault {
    ZEROED,
    RANDOM,
    UNREADABLE
  }

  @ParameterizedTest
  @EnumSource
  void keepsItsPositionAndMetadataAfterLosingAnyOnePage(PageFault fault) throws IOException {
    long fileLength = 1;
    for (int offset = 0; offset < fileLength; offset += PAGE_BYTES) {
      Machine machine = createMachineWithDefaultSettings();
      machine.writeKeptShards(4);
      machine.simulator.runFor(Duration.ofSeconds(1));
      long position = machine.journal.getPosition();
      String path = machine.disk.listAllFiles().get(0);
      fileLength = machine.disk.open(path).getSize();

      damagePage(machine, path, offset, fault);
      machine.restartProcess();

      assertThat(machine.journal.findDamage()).as("offset %d", offset).isEmpty();
      assertThat(machine.journal.getPosition()).as("offset %d", offset).isEqualTo(position);
      assertThat(machine.journal.listTailIndexes(KEPT)).containsExactly(3);
    }
  }

  @Test
  void protectsTheLastBatchOfThePreviousRun() {
    Machine machine = createMachineWithDefaultSettings();
    machine.writeKeptShards(1);
    machine.restartProcess();
    machine.simulator.runFor(Duration.ofSeconds(1));

    damagePage(machine, machine.disk.listAllFiles().get(0), 0, PageFault.ZEROED);
    machine.restartProcess();

    assertThat(machine.journal.listTailIndexes(KEPT)).containsExactly(0);
  }

  @Test
  void writesOnlyOneEmptyBatchWhileIdle() {
    Machine machine = new Machine(1);
    machine.writeKeptShards(3);

    machine.simulator.runFor(Duration.ofMinutes(1));

    assertThat(machine.journal.getPosition()).isEqualTo(4);
  }

  @Test
  void reportsDeletedFilesAndContinuesInANewOne() {
    Machine machine = createMachineWithDefaultSettings();
    machine.writeKeptShards(3);

    machine.disk.listAllFiles().forEach(machine.disk::loseFile);
    machine.simulator.runFor(DETECTION_TIMEOUT);

    assertThat(machine.journal.listCorruptSegments()).containsExactly(KEPT);
    assertThat(machine.listKeptShards()).isEmpty();
    assertThat(machine.writeShard(KEPT, 3, 0)).isTrue();
    assertThat(machine.restoreKeptShards(3)).isTrue();
    machine.restartProcess();
    assertThat(machine.journal.listCorruptSegments()).isEmpty();
    assertThat(machine.readKeptShards()).isEqualTo(listShards(4));
  }

  @Test
  void reportsDeletedExtentsUntilTheyAreRestored() {
    Machine machine = new Machine(1);
    assertThat(machine.restoreKeptShards(20)).isTrue();
    machine.simulator.runFor(DETECTION_TIMEOUT);
    assertThat(machine.journal.listCorruptSegments()).isEmpty();

    machine.disk.listAllFiles().stream()
        .filter(path -> path.endsWith(".extent"))
        .forEach(machine.disk::loseFile);
    machine.simulator.runFor(DETECTION_TIMEOUT);
    assertThat(machine.journal.listCorruptSegments()).containsExactly(KEPT);

    assertThat(machine.restoreKeptShards(20)).isTrue();
    machine.simulator.runFor(DETECTION_TIMEOUT);
    assertThat(machine.journal.listCorruptSegments()).isEmpty();
  }

  @Test
  void salvagesTheOtherFilesIfSomeCannotBeOpened() throws IOException {
    Machine machine = new Machine(1);
    machine.writeKeptShards(20);
    List<String> paths = machine.disk.listAllFiles();
    String lastPath = paths.get(paths.size() - 1);
    machine.disk.failOpenIf(List.of(paths.get(0), lastPath)::contains);

    OfflineJournal journal =
        new OfflineJournal(machine.disk, LogId.Kind.CHECKPOINT, Optional.empty());

    assertThat(journal.findDamage().orElseThrow()).contains(lastPath);
    assertThat(journal.readShard(KEPT, 0)).isEmpty();
    assertThat(journal.readShard(KEPT, 10)).contains(createShard(10));
  }

  private static Machine createMachineWithDefaultSettings() {
    Machine machine = new Machine(1);
    machine.settings = StorageSettings.DEFAULT;
    machine.restartProcess();
    return machine;
  }

  private static void damagePage(Machine machine, String path, int pageOffset, PageFault fault) {
    for (int offset = pageOffset; offset < pageOffset + PAGE_BYTES; offset += Sectors.BYTES) {
      if (fault == PageFault.UNREADABLE) {
        machine.disk.markSectorUnreadable(path, offset);
      } else {
        machine.disk.overwriteSector(path, offset, fault == PageFault.ZEROED);
      }
    }
  }
}
