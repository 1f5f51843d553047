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
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/** One disk, and the process that has its journal open. */
final class Machine {
  private static final int FILE_BYTES = 4096;
  static final Duration TIMEOUT = Duration.ofSeconds(1);
  static final SegmentId KEPT = createSegmentId(0);
  static final SegmentId TRIMMED = createSegmentId(1);

  final Simulator simulator;
  final SimulatedDisk disk;
  SimulatedProcess process;
  Journal journal;
  OptionalLong memoryLimitBytes = OptionalLong.empty();
  StorageSettings settings = StorageSettings.DEFAULT.withJournalFileBytes(FILE_BYTES);

  Machine(long seed) {
    simulator = new Simulator(seed);
    disk = simulator.createDisk();
    startProcess();
  }

  void openJournal() {
    process = simulator.startNode(new Peer("host", 1), disk);
    memoryLimitBytes.ifPresent(process::setMemoryLimit);
    journal =
        simulator.await(
            Journal.open(process, LogId.Kind.CHECKPOINT, settings, new Metrics(), () -> {}),
            TIMEOUT);
  }

  void startProcess() {
    openJournal();
    simulator.await(journal.startWriting(42, segment -> IndexRange.ALL), TIMEOUT);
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
    List<Shard> shards = new ArrayList<>();
    for (List<Shard> page = readPage(0); !page.isEmpty(); page = readPage(shards.size())) {
      shards.addAll(page);
    }
    return shards;
  }

  boolean restoreKeptShards(int count) {
    NavigableMap<Long, Shard> shards = new TreeMap<>();
    LongStream.range(0, count).forEach(index -> shards.put(index, createShard(index)));
    CompletableFuture<Boolean> isDurable = new CompletableFuture<>();
    journal.restoreShards(KEPT, shards, new LogMarks(7, count, 0, 0), isDurable::complete);
    return simulator.await(isDurable, TIMEOUT);
  }

  List<Shard> readPage(long fromIndex) {
    return simulator.await(journal.readShards(KEPT, fromIndex, Long.MAX_VALUE, 1 << 20), TIMEOUT);
  }

  long[] listKeptShards() {
    CompletableFuture<IndexRanges> indexes = new CompletableFuture<>();
    journal.listShards(KEPT, 0, new IndexRange(0, 10_000), indexes::complete);
    return simulator.await(indexes, TIMEOUT).toBounds();
  }

  List<StoredBatch> listBatches() throws IOException {
    JournalDirectory directory = JournalDirectory.ofKind(disk, LogId.Kind.CHECKPOINT);
    List<StoredBatch> batches = new ArrayList<>();
    for (long fileId : directory.listFileIds()) {
      try (FileScanner file = new FileScanner(directory, fileId, Long.MAX_VALUE, false)) {
        batches.addAll(file.scanBatches());
      }
    }
    return batches;
  }

  void flipBit(StoredBatch batch, int contentOffset) {
    disk.flipBit(
        JournalDirectory.ofKind(disk, LogId.Kind.CHECKPOINT).getFilePath(batch.header().fileId()),
        (int) FileFormat.V2.skipContent(batch.offset(), contentOffset));
  }

  static List<Shard> listShards(int count) {
    return LongStream.range(0, count).mapToObj(Machine::createShard).toList();
  }

  static Shard createShard(long index) {
    byte[] data = new byte[500 + (int) (index * 37 % 300)];
    new Random(index).nextBytes(data);
    return new Shard(0, data.length, Bytes.wrap(data));
  }

  static SegmentId createSegmentId(int partition) {
    return new SegmentId(new LogId(new TaskId(1, 0, partition), LogId.Kind.CHECKPOINT), 7, 1);
  }
}
