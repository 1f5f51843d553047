package dev.gtflow.storage.journal;

import static dev.gtflow.storage.journal.Machine.KEPT;
import static dev.gtflow.storage.journal.Machine.TRIMMED;
import static dev.gtflow.storage.journal.Machine.createShard;
import static dev.gtflow.storage.journal.Machine.listShards;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.SegmentId;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.simulator.SimulatedDisk;
import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.storage.StorageSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class JournalTest {
  @Test
  void treatsATornLastBatchAsNeverWritten() {
    for (int seed = 0; seed < 200; seed++) {
      Machine machine = new Machine(seed);
      int count = seed % 20;
      machine.writeKeptShards(count);
      machine.disk.losePowerAtNextSync();
      assertThat(machine.writeShard(KEPT, count, 0)).isFalse();

      for (int restart = 0; restart < 2; restart++) {
        machine.restartProcess();
        assertThat(machine.journal.findDamage()).isEmpty();
        assertThat(machine.readKeptShards())
            .isIn(List.of(listShards(count), listShards(count + 1)));
        assertThat(machine.journal.listCorruptSegments()).isEmpty();
        assertThat(machine.writeShard(TRIMMED, restart, 0)).isTrue();
      }
    }
  }

  @Test
  void neverLosesOrChangesAShardSilentlyAfterABitFlip() throws IOException {
    int detectedCount = 0;
    for (int seed = 0; seed < 500; seed++) {
      Machine machine = new Machine(seed);
      machine.writeKeptShards(20);
      long position = machine.journal.getPosition();
      Random random = new Random(seed);
      List<String> paths = machine.disk.listAllFiles();
      String path = paths.get(seed % paths.size());
      machine.disk.flipBit(path, random.nextInt((int) machine.disk.open(path).getSize()));
      machine.restartProcess();

      List<Shard> shards = machine.readKeptShards();
      assertThat(shards).isEqualTo(listShards(shards.size()));
      assertThat(machine.journal.findDamage()).isEmpty();
      assertThat(machine.journal.getPosition()).isGreaterThanOrEqualTo(position);
      assertThat(machine.journal.listTailIndexes(KEPT)).containsExactly(19);
      boolean isDetected = !machine.journal.listCorruptSegments().isEmpty();
      assertThat(isDetected).as("seed %d", seed).isEqualTo(shards.size() < 20);
      detectedCount += isDetected ? 1 : 0;
    }
    // Shard data takes 42% of the files; the rest is redundant metadata and padding.
    assertThat(detectedCount).isBetween(170, 250);
  }

  @Test
  void neverMistakesACorruptLastBatchForATornOne() throws IOException {
    for (int offset = 0; offset < 3 * Sectors.BYTES; offset += 3) {
      Machine machine = new Machine(offset);
      int count = 1 + offset % 2;
      machine.writeKeptShards(count);
      machine.disk.flipBit(
          machine.disk.listAllFiles().get(0),
          (int) machine.listBatches().get(count - 1).offset() + offset);
      for (int restart = 0; restart < 2; restart++) {
        machine.restartProcess();
        assertThat(machine.journal.findDamage()).isEmpty();
        assertThat(machine.journal.listTailIndexes(KEPT))
            .as("offset %d", offset)
            .containsExactly(count - 1);
        machine.simulator.runFor(Machine.TIMEOUT);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"3,true", "4,true", "5,true", "3,false", "4,false", "5,false"})
  void reportsDamageOnceIfTheLastFileLosesBothCopiesOfMetadata(int batchIndex, boolean isInHeader)
      throws IOException {
    Machine machine = new Machine(1);
    machine.writeKeptShards(6);
    StoredBatch batch = machine.listBatches().get(batchIndex);
    machine.flipBit(batch, isInHeader ? 0 : BatchHeader.BYTES);
    machine.flipBit(
        batch,
        batch.header().getSecondCopyStart() + (isInHeader ? batch.header().metadataLength() : 0));

    machine.restartProcess();
    assertThat(machine.journal.findDamage().orElseThrow())
        .endsWith("is corrupt at offset " + batch.offset());

    machine.restartProcess();
    assertThat(machine.journal.findDamage()).isEmpty();
    for (int index = 0; index < 6; index++) {
      assertThat(machine.readPage(index).stream().findFirst())
          .isEqualTo(index == batchIndex ? Optional.empty() : Optional.of(createShard(index)));
    }
  }

  @Test
  void startsWithAnUnreadableSectorInEachFile() {
    Machine machine = new Machine(1);
    machine.writeKeptShards(7);
    machine.disk.listAllFiles().forEach(path -> machine.disk.markSectorUnreadable(path, 0));

    machine.restartProcess();

    assertThat(machine.journal.findDamage()).isEmpty();
    assertThat(machine.journal.listTailIndexes(KEPT)).containsExactly(6);
    assertThat(machine.readPage(1)).startsWith(createShard(1));
  }

  @Test
  void keepsAnEntryAbsentAfterAFailedReadOfItsExtent() {
    Machine machine = new Machine(1);
    machine.settings = machine.settings.withIndexedShardCount(0);
    machine.restartProcess();
    machine.writeKeptShards(3);
    machine.disk.failReadsIf(path -> true);

    assertThat(machine.readPage(3)).isEmpty();

    assertThat(machine.journal.listTailIndexes(KEPT)).containsExactly(2);
  }

  @Test
  void resumesOnAFullDiskAfterAMinorityOfItsShardsIsTrimmed() {
    Machine machine = new Machine(1);
    machine.settings = machine.settings.withJournalFileBytes(256 << 10);
    machine.restartProcess();
    machine.disk.setCapacityBytes(2 << 20);
    long count = 0;
    while (machine.journal.findRefusalCause().isEmpty()) {
      for (long end = count + 30; count < end; count++) {
        machine.journal.writeShard(
            count % 3 == 0 ? TRIMMED : KEPT,
            count,
            createShard(count),
            new LogMarks(7, 0, 0, 0),
            isDurable -> {});
      }
      machine.simulator.runFor(Duration.ofMillis(20));
    }

    machine.journal.writeMarks(TRIMMED.log(), new LogMarks(7, count, count, count), () -> {});
    machine.simulator.runFor(Duration.ofSeconds(2));

    assertThat(machine.disk.getFreeBytes()).isGreaterThan(300_000);
    assertThat(machine.writeShard(KEPT, count, 0)).isTrue();
  }

  @Test
  void boundsTheBatchesThatAStartMustScan() throws IOException {
    Machine machine = new Machine(1);
    // A checkpoint journal then indexes up to 1,600 shards, in 200 batches.
    machine.settings = machine.settings.withIndexedShardCount(100).withJournalFileBytes(64 << 10);
    machine.restartProcess();

    machine.writeKeptShards(500);

    machine.restartProcess();
    assertThat(machine.listBatches()).hasSizeLessThan(250);
    assertThat(machine.readKeptShards()).isEqualTo(listShards(500));
  }

  @Test
  void restoresAnUnreadableSlotTableButKeepsItWhileAllReadsFail() {
    Machine machine = new Machine(1);
    assertThat(machine.restoreKeptShards(20)).isTrue();
    String path = machine.disk.listAllFiles().get(0);

    machine.disk.failReadsIf(path::equals);
    assertThat(machine.restoreKeptShards(20)).isFalse();
    machine.disk.failReadsIf(unused -> false);
    assertThat(machine.readKeptShards()).isEqualTo(listShards(20));

    machine.disk.markSectorUnreadable(path, 4096);
    assertThat(machine.listKeptShards()).isEmpty();
    assertThat(machine.restoreKeptShards(20)).isTrue();
    assertThat(machine.readKeptShards()).isEqualTo(listShards(20));
  }

  @Test
  void knowsWhichShardsALostOlderFileHeld() throws IOException {
    Machine machine = new Machine(1);
    machine.writeKeptShards(2);
    LongStream.range(0, 10).forEach(index -> machine.writeShard(TRIMMED, index, 0));
    machine.disk.delete(machine.disk.listAllFiles().get(0));

    for (int restart = 0; restart < 2; restart++) {
      machine.restartProcess();
      assertThat(machine.journal.findDamage()).isEmpty();
      assertThat(machine.journal.getMarks(KEPT.log()).epoch()).isEqualTo(7);
      assertThat(machine.journal.listTailIndexes(KEPT)).containsExactly(1);
      assertThat(machine.journal.listCorruptSegments()).contains(KEPT);
      machine.writeShard(TRIMMED, 10 + restart, 0);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5})
  void replacesAFileWithOneCorruptCopyOfMetadata(int batchIndex) throws IOException {
    Machine machine = new Machine(1);
    machine.writeKeptShards(6);
    StoredBatch batch = machine.listBatches().get(batchIndex);
    machine.flipBit(batch, batch.header().getSecondCopyStart());

    machine.simulator.runFor(Duration.ofHours(25));

    assertThat(machine.journal.findProblem()).isEmpty();
    machine.restartProcess();
    assertThat(machine.listBatches())
        .noneMatch(found -> found.header().fileId() == batch.header().fileId());
    assertThat(machine.readKeptShards()).isEqualTo(listShards(6));
  }

  @Test
  void changesNoFileUntilItStartsWriting() throws IOException {
    Machine machine = new Machine(1);
    LongStream.range(0, 20).forEach(index -> machine.writeShard(TRIMMED, index, index));
    machine.writeKeptShards(4);
    machine.listBatches().forEach(batch -> machine.flipBit(batch, 0));
    machine.process.losePower();
    SimulatedDisk original = machine.disk.copy();

    machine.openJournal();
    machine.simulator.runFor(Duration.ofDays(2));

    assertThat(machine.journal.getClusterId()).isEqualTo(42);
    assertThat(machine.disk.hasSameContent(original)).isTrue();
  }

  @Test
  void movesOldShardsIntoExtentsDespitePowerLosses() {
    Machine machine = new Machine(1);
    machine.settings = machine.settings.withIndexedShardCount(1);
    machine.restartProcess();
    for (int index = 0; index < 600; index++) {
      if (index % 7 == 0) {
        machine.simulator.schedule(index * 10_000L, machine.disk::losePowerAtNextSync);
      }
      while (!machine.writeShard(KEPT, index, 0) || !machine.process.isAlive()) {
        machine.restartProcess();
      }
    }
    machine.restartProcess();

    assertThat(machine.readKeptShards()).isEqualTo(listShards(600));
    assertThat(machine.listKeptShards()).containsExactly(0, 600);
    assertThat(machine.disk.listAllFiles())
        .filteredOn(path -> path.endsWith(".journal"))
        .hasSizeLessThan(12);

    machine.writeShard(KEPT, 600, 512);
    machine.simulator.runFor(Duration.ofSeconds(2));
    assertThat(machine.disk.listAllFiles())
        .filteredOn(path -> path.endsWith(".extent"))
        .singleElement()
        .asString()
        .endsWith("/512.extent");
  }

  @Test
  void compactsLongLivedShardsOutOfMostlyTrimmedFiles() {
    Machine machine = new Machine(1);
    for (long index = 0; index < 1000; index++) {
      machine.writeShard(TRIMMED, index, index);
      if (index % 10 == 0) {
        machine.writeShard(KEPT, index / 10, 0);
      }
    }
    long liveBytes = Bytes.sumLengths(listShards(100).stream().map(Shard::data).toList());

    assertThat(machine.disk.getUsedBytes()).isLessThan(4 * liveBytes);
    machine.restartProcess();
    assertThat(machine.readKeptShards()).isEqualTo(listShards(100));
  }

  @Test
  void keepsReportingACorruptShardAfterCompaction() {
    Machine machine = new Machine(1);
    machine.writeKeptShards(1);
    String path = machine.disk.listAllFiles().get(0);
    machine.disk.flipBit(path, 300);
    machine.writeUntilRecycled(path);
    machine.restartProcess();

    assertThat(machine.disk.exists(path)).isFalse();
    assertThat(machine.listKeptShards()).startsWith(1);
    assertThat(machine.readKeptShards()).isEmpty();
    assertThat(machine.journal.listCorruptSegments()).containsExactly(KEPT);
  }

  @Test
  void keepsAShardThatIsUnreadableDuringCompaction() {
    Machine machine = new Machine(1);
    machine.writeKeptShards(1);
    String firstPath = machine.disk.listAllFiles().get(0);
    machine.disk.failOpenIf(firstPath::equals);
    machine.writeUntilRecycled(firstPath);
    assertThat(machine.journal.listCorruptSegments()).containsExactly(KEPT);

    machine.disk.failOpenIf(path -> false);

    assertThat(machine.readKeptShards()).isEqualTo(listShards(100));
  }

  @Test
  void keepsTheLastBatchWhenAnOpenFailsDuringTheScan() {
    for (int successCount = 0; successCount < 2; successCount++) {
      Machine machine = new Machine(1);
      machine.writeKeptShards(1);
      machine.process.losePower();
      AtomicInteger remainingCount = new AtomicInteger(successCount);
      machine.disk.failOpenIf(path -> remainingCount.getAndDecrement() == 0);
      SimulatedProcess process = machine.simulator.startNode(new Peer("host", 1), machine.disk);
      process.setHaltHandler(cause -> {});
      Journal.open(
          process, LogId.Kind.CHECKPOINT, StorageSettings.DEFAULT, new Metrics(), () -> {});
      machine.simulator.runFor(Duration.ofSeconds(1));
      assertThat(process.isAlive()).isFalse();

      machine.startProcess();

      assertThat(machine.readKeptShards()).isEqualTo(listShards(1));
    }
  }

  @Test
  void keepsASealAfterItsFileIsRecycled() {
    Machine machine = new Machine(1);
    LogMarks seal = new LogMarks(9, 1L << 32, 1L << 31, 0);
    machine.journal.writeMarks(KEPT.log(), seal, () -> {});
    LongStream.range(0, 200).forEach(index -> machine.writeShard(TRIMMED, index, index));
    assertThat(machine.disk.listAllFiles()).hasSizeLessThan(4);
    machine.restartProcess();

    assertThat(machine.journal.getMarks(KEPT.log())).isEqualTo(seal);
  }

  @Test
  void sharesOneSyncAmongShardsThatArriveWithinMilliseconds() {
    Machine machine = new Machine(1);
    machine.disk.setMaxSyncLatency(Duration.ofNanos(10_000));
    List<SegmentId> segments = IntStream.range(0, 10).mapToObj(Machine::createSegmentId).toList();
    segments.forEach(segment -> machine.writeShard(segment, 0, 0));
    long position = machine.journal.getPosition();
    List<Boolean> results = new ArrayList<>();

    for (SegmentId segment : segments.subList(0, 4)) {
      machine.journal.writeShard(
          segment, 1, createShard(1), new LogMarks(7, 1, 0, 0), results::add);
      machine.simulator.runFor(Duration.ofMillis(1));
    }
    machine.simulator.runFor(Duration.ofMillis(3));

    assertThat(results).containsExactly(true, true, true, true);
    assertThat(machine.journal.getPosition()).isEqualTo(position + 1);
  }

  @Test
  void haltsWhenASyncFails() {
    Machine machine = new Machine(1);
    List<Throwable> causes = new ArrayList<>();
    machine.process.setHaltHandler(causes::add);
    machine.disk.failNextSync();

    assertThat(machine.writeShard(KEPT, 0, 0)).isFalse();
    assertThat(machine.process.isAlive()).isFalse();
    assertThat(causes.get(0)).hasMessageStartingWith("cannot sync journal/");
  }
}
