package dev.gtflow.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.wire.Bytes;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Many logs of small entries are read at once, from disks that take milliseconds for a read. */
class SlowReadTest {
  private static final int LOG_COUNT = 24;
  private static final int ENTRY_COUNT = 600;
  private static final Duration MAX_READ_DELAY = Duration.ofMillis(4);

  /** The three disks need 10 s together if each entry is read once. */
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration MAX_APPEND_LATENCY = Duration.ofSeconds(1);

  private final TestCluster cluster = TestCluster.startCluster(1, 3, StorageSettings.DEFAULT);

  @Test
  void readsFinishAndAppendsContinue() {
    List<Log> logs = IntStream.range(0, LOG_COUNT).mapToObj(this::openLog).toList();
    for (int index = 0; index < ENTRY_COUNT; index++) {
      cluster.awaitResult(
          CompletableFuture.allOf(
              logs.stream().map(SlowReadTest::appendEntry).toArray(CompletableFuture<?>[]::new)));
    }
    cluster.simulator.setMaxDiskReadDelay(MAX_READ_DELAY);

    long deadlineNanos = cluster.simulator.nowNanos() + READ_TIMEOUT.toNanos();
    List<CompletableFuture<Void>> reads = logs.stream().map(log -> readFrom(log, 0)).toList();
    while (!reads.stream().allMatch(CompletableFuture::isDone)) {
      assertThat(cluster.simulator.nowNanos()).as("the time of reading").isLessThan(deadlineNanos);
      cluster.simulator.await(appendEntry(logs.get(0)), MAX_APPEND_LATENCY);
      cluster.simulator.runFor(Duration.ofMillis(100));
    }

    assertThat(reads).noneMatch(CompletableFuture::isCompletedExceptionally);
  }

  private Log openLog(int partition) {
    LogId id = new LogId(new TaskId(1, 0, partition), LogId.Kind.CHECKPOINT);
    TestServer owner = cluster.servers.get(partition % cluster.servers.size());
    long epoch = cluster.controller.assignTask(id.task(), owner.getId());
    return cluster.awaitResult(owner.openLog(id, epoch, () -> {}));
  }

  private static CompletableFuture<?> appendEntry(Log log) {
    return log.append(Bytes.wrap(new byte[1000]));
  }

  private static CompletableFuture<Void> readFrom(Log log, long index) {
    return index >= ENTRY_COUNT
        ? CompletableFuture.completedFuture(null)
        : log.read(index, 4 << 20).thenCompose(entries -> readFrom(log, index + entries.size()));
  }
}
