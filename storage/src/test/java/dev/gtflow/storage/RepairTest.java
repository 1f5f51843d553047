package dev.gtflow.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.StripeGroups;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.simulator.SimulatedDisk;
import dev.gtflow.storage.node.Storage;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RepairTest {
  private static final int ENTRY_BYTES = 10_000;
  private static final LogId LOG = new LogId(new TaskId(1, 0, 0), LogId.Kind.OUTPUT, "sink");

  private final List<Bytes> entries = new ArrayList<>();
  private TestCluster cluster;
  private Log log;

  @ParameterizedTest
  @CsvSource({"3,1", "5,2", "9,4"})
  void rebuildsOnlyTheShardsThatARebootMissed(int serverCount, int dataShardCount) {
    startCluster(serverCount);
    appendEntries(100);
    openLog(0);
    appendEntries(100);

    getServer(1).powerOff();
    cluster.simulator.runFor(Duration.ofSeconds(10));
    appendEntries(10);
    cluster.simulator.runFor(Duration.ofSeconds(10));
    assertThat(getRepairedBytes()).isZero();
    cluster.startServers(cluster.servers);
    cluster.simulator.runFor(Duration.ofMinutes(1));

    assertThat(getRepairedBytes() * dataShardCount).isBetween(10L * ENTRY_BYTES, 11L * ENTRY_BYTES);
    assertReadableWithout(cluster.servers.subList(serverCount / 2 + 1, serverCount));
  }

  @Test
  void writesOnlyToAReplacedDisk() {
    startCluster(5);
    appendEntries(300);
    long usedBytes = getServer(2).getDisk().getUsedBytes();

    getServer(1).wipeDisk();
    cluster.startServers(cluster.servers);
    // The other four members restore the tolerance before the new disk is filled.
    cluster.simulator.runFor(Duration.ofSeconds(3));

    assertThat(getRepairedBytes()).isEqualTo(300L * ENTRY_BYTES / 2);
    assertThat(getServer(2).getDisk().getUsedBytes()).isLessThan(usedBytes + ENTRY_BYTES);
    assertReadableWithout(cluster.servers.subList(2, 5));
  }

  @ParameterizedTest
  @CsvSource({"2, 3", "2, 4", "3, 4"})
  void toleratesTwoFailuresAsSoonAsItReportsTheRepair(int firstIndex, int secondIndex) {
    startCluster(5);
    appendEntries(300);

    getServer(1).wipeDisk();
    cluster.startServers(cluster.servers);
    cluster.awaitRepair(getServer(0));

    assertReadableWithout(List.of(getServer(firstIndex), getServer(secondIndex)));
  }

  @Test
  void leavesSpaceOnASmallDiskAndResumesWhenItGrows() {
    startCluster(3);
    appendEntries(600);
    long usedBytes = getServer(2).getDisk().getUsedBytes();
    getServer(1).wipeDisk();
    getServer(1).getDisk().setCapacityBytes(4_800_000);
    cluster.startServers(cluster.servers);

    cluster.simulator.runFor(Duration.ofMinutes(5));
    assertThat(getServer(1).getDisk().getFreeBytes()).isGreaterThan(200_000);
    assertThat(getServer(1).getStorage().findProblem().orElseThrow())
        .startsWith("cannot store repaired");
    assertThat(getServer(2).getDisk().getUsedBytes()).isLessThan(usedBytes + ENTRY_BYTES);

    getServer(1).getDisk().setCapacityBytes(1 << 30);
    cluster.simulator.runFor(Duration.ofSeconds(20));
    assertThat(getRepairedBytes()).isEqualTo(600L * ENTRY_BYTES);
    assertThat(getServer(1).getStorage().findProblem()).isEmpty();
  }

  @Test
  void copiesNothingForAnUnreadableEntryAndRepairsItWhenAServerReturns() {
    startCluster(3);
    appendEntries(50);
    getServer(2).powerOff();
    appendEntries(1);
    List<String> files = getServer(0).listJournalFiles();
    getServer(0).getDisk().flipBit(files.get(files.size() - 1), ENTRY_BYTES / 2);
    appendEntries(4);
    getServer(1).powerOff();
    cluster.startServers(List.of(getServer(2)));
    long usedBytes = getServer(0).getDisk().getUsedBytes();

    cluster.simulator.runFor(Duration.ofMinutes(10));
    assertThat(getRepairedBytes()).isEqualTo(4L * ENTRY_BYTES);
    assertThat(getServer(0).getDisk().getUsedBytes()).isLessThan(usedBytes + 2 * ENTRY_BYTES);
    assertThat(getServer(0).getStorage().findProblem().orElseThrow()).startsWith("disk is corrupt");

    cluster.startServers(cluster.servers);
    cluster.simulator.runFor(Duration.ofSeconds(3));
    assertThat(getRepairedBytes()).isEqualTo(6L * ENTRY_BYTES);
    assertThat(getServer(0).getStorage().findProblem()).isEmpty();
    assertReadableWithout(cluster.servers.subList(1, 3));
  }

  @Test
  void rewritesOneShardAfterATransientReadError() {
    startCluster(3);
    appendEntries(50);
    getServer(0).getDisk().failOpenIf(path -> true);
    assertThat(cluster.awaitResult(log.read(7, 1))).containsExactly(entries.get(7));
    getServer(0).getDisk().failOpenIf(path -> false);

    cluster.simulator.runFor(Duration.ofMinutes(1));

    assertThat(getRepairedBytes()).isEqualTo(ENTRY_BYTES);
    assertThat(getServer(0).getStorage().findProblem()).isEmpty();
  }

  @Test
  void boundsTheHealthyDiskWhileTheOthersAreFull() {
    startCluster(3);
    // With a segment of two members, the owner then tries each full server in turn.
    getServer(2).powerOff();
    openLog(0);
    appendEntries(5);
    cluster.simulator.runFor(Duration.ofSeconds(1));
    cluster.startServers(cluster.servers);
    cluster.simulator.runFor(Duration.ofSeconds(1));
    long usedBytes = getServer(0).getDisk().getUsedBytes();
    cluster.servers.subList(1, 3).forEach(this::fillDisk);
    IntStream.range(0, 20).forEach(unused -> log.append(createEntry()));

    cluster.simulator.runFor(Duration.ofMinutes(1));
    assertThat(getServer(0).getDisk().getUsedBytes()).isLessThan(usedBytes + 50 * ENTRY_BYTES);
    assertThat(getServer(0).getDisk().getWrittenByteCount()).isLessThan(150L * ENTRY_BYTES);

    getServer(1).getDisk().setCapacityBytes(1 << 30);
    cluster.waitUntil("appends resume", () -> log.getDurableIndex() == 25);
    assertReadableWithout(List.of());
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 40, 20_000})
  void repairsADeletedOrCorruptExtentThatNobodyReads(int flippedOffset) throws IOException {
    cluster = TestCluster.startCluster(1, 3, TestCluster.SMALL_FILES.withIndexedShardCount(2));
    openLog(0);
    appendEntries(20);
    cluster.simulator.runFor(Duration.ofSeconds(5));
    SimulatedDisk disk = getServer(0).getDisk();
    String path =
        disk.listAllFiles().stream()
            .filter(name -> name.endsWith(".extent"))
            .findFirst()
            .orElseThrow();
    if (flippedOffset < 0) {
      disk.delete(path);
    } else {
      disk.flipBit(path, flippedOffset);
    }

    cluster.simulator.runFor(Duration.ofHours(25));

    assertThat(getRepairedBytes()).isEqualTo((flippedOffset < 0 ? 18L : 1L) * ENTRY_BYTES);
    assertReadableWithout(cluster.servers.subList(1, 3));
  }

  @Test
  void reportsTheHistorySizeAndWarnsAtThreeQuartersOfTheSpace() {
    startCluster(3);
    appendEntries(100);
    Storage storage = getServer(1).getStorage();
    SimulatedDisk disk = getServer(1).getDisk();
    // An idle journal writes one more batch.
    cluster.simulator.runFor(Duration.ofSeconds(1));

    disk.setCapacityBytes(disk.getUsedBytes() + 40 * ENTRY_BYTES);
    cluster.simulator.runFor(Duration.ofSeconds(3));
    assertThat(storage.getDiskUsage().historyBytes())
        .isBetween(100L * ENTRY_BYTES, 102L * ENTRY_BYTES);
    assertThat(storage.getDiskUsage().freeBytes()).isEqualTo(40L * ENTRY_BYTES);
    assertThat(storage.findProblem()).isEmpty();

    appendEntries(10);
    cluster.simulator.runFor(Duration.ofSeconds(3));
    assertThat(storage.findProblem().orElseThrow()).startsWith("disk is filling up");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void takesOverAndTrimsOnFullDisks(boolean isServerDown) {
    cluster =
        TestCluster.startCluster(1, 3, TestCluster.SMALL_FILES.withJournalFileBytes(64 << 10));
    openLog(0);
    appendEntries(50);
    fillDisk(getServer(2));
    appendEntries(1);
    fillDisk(getServer(1));
    IntStream.range(0, 20).forEach(unused -> log.append(createEntry()));
    cluster.simulator.runFor(Duration.ofSeconds(3));
    if (isServerDown) {
      getServer(0).powerOff();
    }

    openLog(1);

    assertThat(log.getEndIndex()).isEqualTo(51);
    log.trim(50);
    appendEntries(5);
    assertThat(cluster.awaitResult(log.read(50, 1))).containsExactly(entries.get(50));
  }

  @Test
  void resumesAfterATrimWhileAllDisksAreFull() {
    startCluster(3);
    appendEntries(50);
    cluster.servers.forEach(this::fillDisk);
    CompletableFuture<Void> append = log.append(createEntry());
    cluster.simulator.runFor(Duration.ofSeconds(10));
    assertThat(append).isNotDone();

    log.trim(40);

    cluster.awaitResult(append);
  }

  @Test
  void movesOneShardOfEachEntryWhenAGroupGetsAnotherServer() {
    startNarrowCluster();
    appendEntries(100);

    cluster.controller.setStripeGroups(
        new StripeGroups(1, List.of(List.of("s000", "s001", "s003"))));
    cluster.simulator.runFor(Duration.ofSeconds(20));

    assertThat(getRepairedBytes()).isEqualTo(100L * ENTRY_BYTES);
    assertThat(getServer(2).getStorage().getDiskUsage().historyBytes()).isZero();
    getServer(0).getDisk().failReadsIf(path -> true);
    assertReadableWithout(cluster.servers.subList(1, 3));
  }

  @Test
  void servesRepairedShardsAfterARestartOfAServerThatRejoinedWithAnotherShardIndex() {
    startNarrowCluster();
    // One entry stays in the last journal file, which is loaded again at a restart.
    appendEntries(1);
    for (String memberId : List.of("s001", "s002")) {
      cluster.controller.setStripeGroups(
          new StripeGroups(1, List.of(List.of("s000", memberId, "s003"))));
      cluster.simulator.runFor(Duration.ofSeconds(20));
    }
    assertThat(cluster.controller.getSegmentList(LOG).segments().get(0).members().get(1).nodeId())
        .isEqualTo("s002");

    getServer(0).getDisk().failReadsIf(path -> true);
    cluster.servers.subList(2, 4).forEach(TestServer::powerOff);
    cluster.startServers(List.of(getServer(2)));

    assertReadableWithout(List.of(getServer(3)));
  }

  @Test
  void copiesNothingForADeadServerAndOneShardOfEachEntryAfterItsRemoval() {
    startNarrowCluster();
    appendEntries(100);

    getServer(2).powerOff();
    cluster.simulator.runFor(Duration.ofSeconds(20));
    assertThat(getRepairedBytes()).isZero();

    cluster.controller.removeServer("s002");
    cluster.simulator.runFor(Duration.ofSeconds(20));
    assertThat(getRepairedBytes()).isEqualTo(100L * ENTRY_BYTES);
    assertThat(getServer(0).getStorage().getTolerance()).isEqualTo(new Tolerance(1, 1, 0));
  }

  @Test
  void stopsACopyWhenTheServersReturn() {
    startNarrowCluster();
    appendEntries(1000);
    cluster.servers.forEach(server -> server.getDisk().setMaxSyncLatency(Duration.ofMillis(400)));
    cluster.servers.subList(1, 3).forEach(TestServer::powerOff);
    cluster.waitUntil("the copy starts", () -> getRepairedBytes() > 0);

    cluster.startServers(cluster.servers);
    cluster.simulator.runFor(Duration.ofMinutes(1));

    assertThat(getRepairedBytes()).isLessThan(3 * 300L * ENTRY_BYTES);
    assertThat(getServer(3).getStorage().getDiskUsage().historyBytes()).isZero();
    assertReadableWithout(cluster.servers.subList(3, 7));
  }

  /** Starts seven servers, of which the first three form the log's stripe group. */
  private void startNarrowCluster() {
    cluster = TestCluster.startCluster(1, 7, TestCluster.SMALL_FILES);
    cluster.controller.setStripeGroups(
        new StripeGroups(1, List.of(List.of("s000", "s001", "s002"))));
    openLog(0);
  }

  private void startCluster(int serverCount) {
    cluster = TestCluster.startCluster(1, serverCount, TestCluster.SMALL_FILES);
    openLog(0);
  }

  private TestServer getServer(int index) {
    return cluster.servers.get(index);
  }

  private void openLog(int serverIndex) {
    long epoch = cluster.controller.assignTask(LOG.task(), getServer(serverIndex).getId());
    log = cluster.awaitResult(getServer(serverIndex).openLog(LOG, epoch, () -> {}));
  }

  /** Leaves only the reserve free. */
  private void fillDisk(TestServer server) {
    server
        .getDisk()
        .setCapacityBytes(server.getDisk().getUsedBytes() + cluster.settings.reservedDiskBytes());
  }

  private Bytes createEntry() {
    Bytes entry = Bytes.wrap(new byte[ENTRY_BYTES]);
    new Random(entries.size()).nextBytes(entry.array());
    entries.add(entry);
    return entry;
  }

  private void appendEntries(int count) {
    for (int index = 0; index < count; index++) {
      cluster.awaitResult(log.append(createEntry()));
      // Lets the slowest member sync too.
      cluster.simulator.runFor(Duration.ofMillis(10));
    }
  }

  private long getRepairedBytes() {
    return getServer(0).getMetrics().counter("gtflow_log_repaired_bytes_total", "").get();
  }

  private void assertReadableWithout(List<TestServer> lostServers) {
    lostServers.forEach(TestServer::wipeDisk);
    List<Bytes> actual = new ArrayList<>();
    while (actual.size() < entries.size()) {
      actual.addAll(cluster.awaitResult(log.read(actual.size(), 1 << 20)));
    }
    assertThat(actual).isEqualTo(entries);
  }
}
