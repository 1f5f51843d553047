package dev.gtflow.storage.journal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.SegmentId;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.simulator.SimulatedDisk;
import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.simulator.Simulator;
import dev.gtflow.storage.StorageSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class JournalTest {
  private static final int FILE_BYTES = 4096;
  private static final SegmentId KEPT = createSegmentId(0);
  private static final SegmentId TRIMMED = createSegmentId(1);

  /** One disk, and the process that has its journal open. */
  private static final class Machine {
    final Simulator simulator;
    final SimulatedDisk disk;
    SimulatedProcess process;
    Journal journal;

    Machine(long seed) {
      simulator = new Simulator(seed);
      disk = simulator.createDisk();
      startProcess();
    }

    private void startProcess() {
      process = simulator.startNode(new Peer("host", 1), disk);
      StorageSettings settings = StorageSettings.DEFAULT.withJournalFileBytes(FILE_BYTES);
      journal =
          simulator.await(
              Journal.open(process, "journal", settings, new Metrics(), () -> {}),
              Duration.ofSeconds(1));
    }

    void restartProcess() {
      process.losePower();
      startProcess();
    }

    boolean writeShard(SegmentId segment, long index, long deleteIndex) {
      CompletableFuture<Boolean> isDurable = new CompletableFuture<>();
      journal.writeShard(
          segment,
          index,
          createShard(index),
          new LogMarks(7, index, deleteIndex, deleteIndex),
          isDurable::complete);
      simulator.runFor(Duration.ofMillis(20));
      return isDurable.getNow(false);
    }

    void writeKeptShards(int count) {
      LongStream.range(0, count).forEach(index -> assertThat(writeShard(KEPT, index, 0)).isTrue());
    }

    void writeUntilRecycled(String path) {
      for (long index = 1; index < 1000 && disk.exists(path); index++) {
        writeShard(TRIMMED, index, index);
        if (index % 10 == 0) {
          writeShard(KEPT, index / 10, 0);
        }
      }
    }

    List<Shard> readKeptShards() {
      return simulator.await(
          journal.readShards(KEPT, 0, Long.MAX_VALUE, 1 << 20), Duration.ofSeconds(1));
    }
  }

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
      boolean isDetected =
          machine.journal.findDamage().isPresent()
              || machine.journal.getPosition() < position
              || !machine.journal.listCorruptSegments().isEmpty();
      assertThat(isDetected).as("seed %d", seed).isEqualTo(shards.size() < 20);
      detectedCount += isDetected ? 1 : 0;
    }
    assertThat(detectedCount).isGreaterThan(400);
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
    assertThat(machine.journal.listIndexes(KEPT, 0)).startsWith(0, 1);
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
    for (int successCount = 0; successCount < 3; successCount++) {
      Machine machine = new Machine(1);
      machine.writeKeptShards(1);
      machine.process.losePower();
      AtomicInteger remainingCount = new AtomicInteger(successCount);
      machine.disk.failOpenIf(path -> remainingCount.getAndDecrement() == 0);
      SimulatedProcess process = machine.simulator.startNode(new Peer("host", 1), machine.disk);
      process.setHaltHandler(cause -> {});
      Journal.open(process, "journal", StorageSettings.DEFAULT, new Metrics(), () -> {});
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
    List<SegmentId> segments =
        IntStream.range(0, 10).mapToObj(JournalTest::createSegmentId).toList();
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

  private static List<Shard> listShards(int count) {
    return LongStream.range(0, count).mapToObj(JournalTest::createShard).toList();
  }

  private static Shard createShard(long index) {
    byte[] data = new byte[500 + (int) (index * 37 % 300)];
    new Random(index).nextBytes(data);
    return new Shard(0, data.length, Bytes.wrap(data));
  }

  private static SegmentId createSegmentId(int partition) {
    return new SegmentId(new LogId(new TaskId(1, 0, partition), LogId.Kind.CHECKPOINT), 7, 1);
  }
}
