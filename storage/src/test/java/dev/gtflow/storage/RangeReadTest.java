package dev.gtflow.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.simulator.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Five servers, so that an entry has two data shards, on the first two members. */
class RangeReadTest {
  private static final int ENTRY_BYTES = 20_000;
  private static final LogId LOG_ID = new LogId(new TaskId(1, 0, 0), LogId.Kind.STATE, "0");

  private final TestCluster cluster = TestCluster.startCluster(1, 5, TestCluster.SMALL_FILES);
  private final TestServer owner = cluster.servers.get(4);
  private final Bytes entry = Bytes.wrap(new byte[ENTRY_BYTES]);
  private final Log log =
      cluster.awaitResult(
          owner.openLog(
              LOG_ID, cluster.controller.assignTask(LOG_ID.task(), owner.getId()), () -> {}));

  RangeReadTest() {
    cluster.simulator.createRandom().nextBytes(entry.array());
    cluster.awaitResult(log.append(entry));
    cluster.simulator.runFor(Duration.ofSeconds(1));
  }

  @Test
  void readsARangeFromTheOneMemberThatHasIt() {
    assertThat(readRange(owner, 12_000, 100, false)).isEqualTo(entry.slice(12_000, 100));

    assertThat(cluster.servers)
        .filteredOn(server -> countReadBytes(server) > 0)
        .containsExactly(getMember(1));
    assertThat(countReadBytes(getMember(1))).isEqualTo(100);
  }

  @Test
  void readsALocalRangeWithoutTheNetwork() {
    cluster.simulator.getNetwork().isolate(getMember(0).getPeer());

    assertThat(readRange(getMember(0), 3, 100, false)).isEqualTo(entry.slice(3, 100));
  }

  @Test
  void readsOnTheCallersThreadOnlyWhatThisServerHas() {
    readRange(getMember(1), 12_000, 1, false);

    assertThat(readDirectly(getMember(1), 12_000, () -> {})).contains(entry.slice(12_000, 100));
    assertThat(readDirectly(getMember(1), 9_950, () -> {})).isEmpty();
    assertThat(readDirectly(getMember(1), 3, () -> {})).isEmpty();
  }

  @Test
  void reportsADirectReadThatHangsAndRefusesFurtherOnes() {
    TestServer member = getMember(0);
    readRange(member, 3, 1, false);
    member.getDisk().hangFor(Duration.ofSeconds(20));
    List<Long> stallNanos = new ArrayList<>();
    long startNanos = cluster.simulator.nowNanos();

    readDirectly(member, 3, () -> stallNanos.add(cluster.simulator.nowNanos() - startNanos));
    cluster.simulator.runFor(Duration.ofSeconds(10));

    assertThat(stallNanos).singleElement().matches(nanos -> nanos < 4_000_000_000L);
    assertThat(readDirectly(member, 3, () -> {})).isEmpty();
    cluster.simulator.runFor(Duration.ofSeconds(20));
    assertThat(readDirectly(member, 3, () -> {})).contains(entry.slice(3, 100));
  }

  @Test
  void joinsARangeThatSpansShards() {
    assertThat(readRange(owner, 9_001, 10_999, false)).isEqualTo(entry.slice(9_001, 10_999));
  }

  @Test
  void rebuildsOnlyTheRangeWhileItsMemberHangs() {
    getMember(1).getDisk().hangFor(Duration.ofSeconds(20));
    long startNanos = cluster.simulator.nowNanos();
    assertThat(readRange(owner, 19_901, 99, false)).isEqualTo(entry.slice(19_901, 99));
    assertThat(cluster.simulator.nowNanos() - startNanos)
        .isLessThan(TimeUnit.MILLISECONDS.toNanos(200));

    startNanos = cluster.simulator.nowNanos();
    assertThat(readRange(owner, 10_000, 8, false)).isEqualTo(entry.slice(10_000, 8));
    assertThat(cluster.simulator.nowNanos() - startNanos)
        .isLessThan(TimeUnit.MILLISECONDS.toNanos(20));
    assertThat(cluster.servers).allMatch(server -> countReadBytes(server) < 200);
  }

  @Test
  void aVerifiedReadAvoidsAndRepairsACorruptShard() {
    cluster.awaitResult(log.append(entry));
    cluster.simulator.runFor(Duration.ofSeconds(1));
    SimulatedDisk disk = getMember(0).getDisk();
    disk.flipBit(
        disk.listAllFiles().stream()
            .filter(path -> path.endsWith(".extent"))
            .findFirst()
            .orElseThrow(),
        8192 + 50);
    assertThat(readRange(owner, 0, 100, false)).isNotEqualTo(entry.slice(0, 100));

    assertThat(readRange(owner, 0, 100, true)).isEqualTo(entry.slice(0, 100));

    cluster.simulator.runFor(Duration.ofSeconds(5));
    assertThat(readRange(owner, 0, 100, false)).isEqualTo(entry.slice(0, 100));
  }

  @Test
  void writesAShardOnceAndFreesItAfterATrim() {
    SimulatedDisk disk = getMember(0).getDisk();
    long writtenBytes = disk.getWrittenByteCount();
    for (int index = 0; index < 600; index++) {
      log.append(entry);
    }
    cluster.simulator.runFor(Duration.ofSeconds(5));
    assertThat(disk.getWrittenByteCount() - writtenBytes)
        .isBetween(300L * ENTRY_BYTES, 330L * ENTRY_BYTES);

    log.trim(log.getEndIndex());
    cluster.simulator.runFor(Duration.ofSeconds(10));

    assertThat(getMember(0).getStorage().getDiskUsage().historyBytes()).isLessThan(1 << 20);
  }

  @Test
  void aShardThatIsWrittenDuringASealIsNotAcknowledged() {
    for (TestServer server : cluster.servers) {
      server
          .getDisk()
          .setWriteListener(
              path ->
                  cluster.simulator.chargeTime(
                      path.endsWith(".extent") ? TimeUnit.MILLISECONDS.toNanos(50) : 0));
    }
    owner.getReplica().withholdMetadata(TimeUnit.SECONDS.toNanos(5));
    CompletableFuture<Void> appended = log.append(entry);
    cluster.simulator.runFor(Duration.ofMillis(10));
    TestServer successor = cluster.servers.get(0);

    Log recovered =
        cluster.awaitResult(
            successor.openLog(
                LOG_ID, cluster.controller.assignTask(LOG_ID.task(), successor.getId()), () -> {}));
    cluster.simulator.runFor(Duration.ofSeconds(1));

    assertThat(recovered.getEndIndex()).isOne();
    assertThat(appended).isNotDone();
  }

  @Test
  void leavesAReserveOfSpaceForMerges() {
    for (int index = 0; index < 200; index++) {
      log.append(entry);
    }
    cluster.simulator.runFor(Duration.ofSeconds(5));
    cluster.servers.forEach(
        server -> server.getDisk().setCapacityBytes(server.getDisk().getUsedBytes() + 180_000));
    CompletableFuture<Void> appended = log.append(Bytes.wrap(new byte[70_000]));
    cluster.simulator.runFor(Duration.ofSeconds(3));
    assertThat(appended).isNotDone();

    log.useDiskReserve();

    cluster.awaitResult(appended);
  }

  @Test
  void overlapsTheReadsOfASlowDisk() {
    getMember(0)
        .getDisk()
        .failReadsIf(
            path -> {
              cluster.simulator.chargeTime(TimeUnit.MILLISECONDS.toNanos(1));
              return false;
            });
    CompletableFuture<List<Bytes>> result = new CompletableFuture<>();
    long startNanos = cluster.simulator.nowNanos();

    getMember(0)
        .getStorage()
        .getLogService()
        .getRangeReader()
        .readRanges(
            Collections.nCopies(64, new EntryRange(LOG_ID, 0, ENTRY_BYTES, 0, 8)),
            false,
            () -> false,
            result::complete);

    assertThat(cluster.awaitResult(result)).hasSize(64).containsOnly(entry.slice(0, 8));
    assertThat(countReadBytes(getMember(0))).isEqualTo(64 * 8);
    assertThat(cluster.simulator.nowNanos() - startNanos)
        .isBetween(TimeUnit.MILLISECONDS.toNanos(2), TimeUnit.MILLISECONDS.toNanos(10));
  }

  private TestServer getMember(int index) {
    String nodeId =
        cluster.controller.getSegmentList(LOG_ID).segments().get(0).members().get(index).nodeId();
    return cluster.servers.stream()
        .filter(server -> server.getId().equals(nodeId))
        .findFirst()
        .orElseThrow();
  }

  private Bytes readRange(TestServer reader, int offset, int length, boolean isVerified) {
    CompletableFuture<List<Bytes>> result = new CompletableFuture<>();
    reader
        .getStorage()
        .getLogService()
        .getRangeReader()
        .readRanges(
            List.of(new EntryRange(LOG_ID, 0, ENTRY_BYTES, offset, length)),
            isVerified,
            () -> false,
            result::complete);
    return cluster.awaitResult(result).get(0);
  }

  private Optional<Bytes> readDirectly(TestServer reader, int offset, Runnable onStall) {
    EntryRange range = new EntryRange(LOG_ID, 0, ENTRY_BYTES, offset, 100);
    RangeReader ranges = reader.getStorage().getLogService().getRangeReader();
    return cluster.awaitResult(
        CompletableFuture.supplyAsync(
            () -> Optional.ofNullable(ranges.tryReadLocalRange(range, 1, onStall)),
            reader.getProcess().createLoop("task")));
  }

  private static long countReadBytes(TestServer server) {
    return server.getMetrics().counter("gtflow_range_read_bytes_total", "").get();
  }
}
