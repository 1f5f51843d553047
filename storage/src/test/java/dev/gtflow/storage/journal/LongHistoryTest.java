package dev.gtflow.storage.journal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.SegmentId;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.Disk;
import dev.gtflow.protocol.env.Environment;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.system.FileDisk;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.simulator.Simulator;
import dev.gtflow.storage.StorageSettings;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Fills a journal on real files. A year of the fleet job is {@code -Dgtflow.entryCount=60000000}.
 */
class LongHistoryTest {
  private static final long ENTRY_COUNT = Long.getLong("gtflow.entryCount", 60_000);
  private static final int BATCH_ENTRY_COUNT = (int) Math.min(2000, ENTRY_COUNT / 300);
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final SegmentId SEGMENT =
      new SegmentId(new LogId(new TaskId(1, 0, 0), LogId.Kind.OUTPUT, "sink"), 1, 1);
  private static final StorageSettings SETTINGS =
      StorageSettings.DEFAULT
          .withJournalFileBytes(20 * BATCH_ENTRY_COUNT)
          .withIndexedShardCount(
              Math.min(ENTRY_COUNT / 200, StorageSettings.DEFAULT.indexedShardCount()));

  private final Simulator simulator = new Simulator(1);
  private SimulatedProcess process;
  private Metrics metrics;
  private Journal journal;

  @Test
  void loadsAndIndexesTheSameNumberOfShardsAtAHundredTimesTheHistory(@TempDir Path root)
      throws IOException {
    long entryCount = 0;
    for (long endIndex = ENTRY_COUNT / 100; endIndex <= ENTRY_COUNT; endIndex *= 10) {
      try (FileDisk disk = new FileDisk(root)) {
        startProcess(disk);
        for (; entryCount < endIndex; entryCount += BATCH_ENTRY_COUNT) {
          writeBatch(entryCount);
        }
        process.kill();
      }
      long startNanos = System.nanoTime();
      try (FileDisk disk = new FileDisk(root)) {
        startProcess(disk);
        long startMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
        System.gc();
        System.out.printf(
            "%d entries: start in %d ms, %d MiB of heap, %.0f indexed shards%n",
            entryCount,
            startMillis,
            (Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory()) >> 20,
            getIndexedShardCount());

        assertThat(getIndexedShardCount())
            .isLessThanOrEqualTo(SETTINGS.indexedShardCount() + 2.0 * BATCH_ENTRY_COUNT);
        new Random(1)
            .longs(500, 0, entryCount)
            .forEach(
                index ->
                    assertThat(
                            simulator.await(
                                journal.readShards(SEGMENT, index, index + 1, 1), TIMEOUT))
                        .containsExactly(createShard(index)));
        process.kill();
      }
    }
  }

  private void startProcess(Disk disk) {
    process = simulator.startNode(new Peer("host", 1), simulator.createDisk());
    metrics = new Metrics();
    Environment environment =
        (Environment)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Environment.class},
                (proxy, method, arguments) ->
                    method.getName().equals("getDisk") ? disk : method.invoke(process, arguments));
    journal =
        simulator.await(
            Journal.open(environment, LogId.Kind.OUTPUT, SETTINGS, metrics, () -> {}), TIMEOUT);
    simulator.await(journal.startWriting(1, segment -> IndexRange.ALL), TIMEOUT);
  }

  private void writeBatch(long firstIndex) {
    CompletableFuture<Boolean> isDurable = new CompletableFuture<>();
    LogMarks marks = new LogMarks(1, firstIndex, 0, 0);
    for (long index = firstIndex; index < firstIndex + BATCH_ENTRY_COUNT; index++) {
      journal.writeShard(SEGMENT, index, createShard(index), marks, isDurable::complete);
    }
    assertThat(simulator.await(isDurable, TIMEOUT)).isTrue();
    simulator.runFor(Duration.ofMillis(10));
  }

  private double getIndexedShardCount() {
    return metrics.collectSamples().stream()
        .filter(sample -> sample.name().equals("gtflow_journal_indexed_shards"))
        .findFirst()
        .orElseThrow()
        .value();
  }

  private static Shard createShard(long index) {
    Bytes data = Bytes.encodeUtf8(Long.toString(index));
    return new Shard(0, data.length(), data);
  }
}
