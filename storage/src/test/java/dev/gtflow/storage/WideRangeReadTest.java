package dev.gtflow.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.wire.Bytes;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** 25 servers, so that a rebuild of a range reads 12 times its bytes. */
class WideRangeReadTest {
  private static final int SHARD_BYTES = 96 << 10;
  private static final int ENTRY_BYTES = 12 * SHARD_BYTES;
  private static final LogId LOG_ID = new LogId(new TaskId(1, 0, 0), LogId.Kind.STATE, "0");

  private final TestCluster cluster = TestCluster.startCluster(1, 25, StorageSettings.DEFAULT);
  private final Bytes entry = Bytes.wrap(new byte[ENTRY_BYTES]);
  private final TestServer reader;
  private final TestServer firstMember;

  WideRangeReadTest() {
    TestServer owner = cluster.servers.get(24);
    Log log =
        cluster.awaitResult(
            owner.openLog(
                LOG_ID, cluster.controller.assignTask(LOG_ID.task(), owner.getId()), () -> {}));
    cluster.simulator.createRandom().nextBytes(entry.array());
    cluster.awaitResult(log.append(entry));
    cluster.simulator.runFor(Duration.ofSeconds(1));
    firstMember = getMember(0);
    reader = getMember(24);
  }

  @Test
  void readAheadOutwaitsAShortPauseOfItsMember() {
    firstMember.getProcess().pause();
    CompletableFuture<List<Bytes>> result = startReads(1, SHARD_BYTES);
    cluster.simulator.runFor(Duration.ofMillis(500));
    firstMember.getProcess().resume();

    assertThat(cluster.awaitResult(result)).containsOnly(entry.slice(0, SHARD_BYTES));
    assertThat(sumReadBytes()).isEqualTo(SHARD_BYTES);
  }

  @Test
  void hedgesAddFewBytesButCompleteAllReadsOfADiskThatHangs() {
    firstMember.getDisk().hangFor(Duration.ofSeconds(60));
    CompletableFuture<List<Bytes>> result = startReads(256, 4096);

    cluster.simulator.runFor(Duration.ofMillis(500));
    assertThat(sumReadBytes()).isBetween(1L << 20, 4L << 20);

    cluster.simulator.runFor(Duration.ofSeconds(10));
    assertThat(result).isCompletedWithValue(Collections.nCopies(256, entry.slice(0, 4096)));
  }

  @Test
  void rebuildsOfReadAheadHoldABoundedNumberOfBytes() {
    firstMember.getProcess().kill();
    CompletableFuture<List<Bytes>> result = startReads(60, SHARD_BYTES);
    cluster.simulator.runUntil(() -> sumReadBytes() > 0, Duration.ofSeconds(10));

    reader.getProcess().pause();
    cluster.simulator.runFor(Duration.ofMillis(500));
    assertThat(sumReadBytes()).isBetween(1L, 12L << 20);

    reader.getProcess().resume();
    assertThat(cluster.awaitResult(result)).hasSize(60).containsOnly(entry.slice(0, SHARD_BYTES));
  }

  private TestServer getMember(int index) {
    String nodeId =
        cluster.controller.getSegmentList(LOG_ID).segments().get(0).members().get(index).nodeId();
    return cluster.servers.stream()
        .filter(server -> server.getId().equals(nodeId))
        .findFirst()
        .orElseThrow();
  }

  private CompletableFuture<List<Bytes>> startReads(int rangeCount, int rangeBytes) {
    CompletableFuture<List<Bytes>> result = new CompletableFuture<>();
    reader
        .getStorage()
        .getLogService()
        .getRangeReader()
        .readRanges(
            Collections.nCopies(rangeCount, new EntryRange(LOG_ID, 0, ENTRY_BYTES, 0, rangeBytes)),
            /* isVerified= */ false,
            () -> false,
            result::complete);
    return result;
  }

  private long sumReadBytes() {
    return cluster.servers.stream()
        .mapToLong(server -> server.getMetrics().counter("gtflow_range_read_bytes_total", "").get())
        .sum();
  }
}
