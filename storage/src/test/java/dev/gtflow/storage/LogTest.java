package dev.gtflow.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.Member;
import dev.gtflow.protocol.cluster.NodeState;
import dev.gtflow.protocol.cluster.SegmentList;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.MemoryBudget;
import dev.gtflow.protocol.env.Network;
import dev.gtflow.protocol.metrics.Counter;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.simulator.SimulatedDisk;
import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.storage.node.Storage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LogTest {
  private LogId logId = new LogId(new TaskId(1, 0, 0), LogId.Kind.CHECKPOINT);

  private final List<Bytes> appendedEntries = new ArrayList<>();
  private final List<Long> fencedEpochs = new ArrayList<>();
  private TestCluster cluster = TestCluster.startCluster(1, 3, TestCluster.SMALL_FILES);

  @Test
  void takeoverAfterAMassFailureSealsAndRewritesInOneRoundEachAndAuditsLater() {
    cluster = TestCluster.startCluster(1, 90, TestCluster.SMALL_FILES);
    appendEntries(openLog(0), 10);
    for (TestServer server : cluster.servers.subList(0, 20)) {
      server.powerOff();
      cluster.controller.setState(server.getId(), NodeState.DOWN);
    }
    cluster.simulator.runFor(Duration.ofSeconds(1));
    SimulatedProcess owner = getServer(20).getProcess();
    long initialFrameCount = owner.getFrameCount();

    Log log = openLog(20);
    cluster.simulator.runFor(Duration.ofSeconds(2));

    // A request and a reply for each other member: 43 of the old segment, 63 of the new one, and 19
    // for the prefetch.
    assertThat(owner.getFrameCount() - initialFrameCount).isEqualTo(2 * (43 + 63 + 19));
    cluster.simulator.runFor(Duration.ofSeconds(6));
    assertThat(owner.getFrameCount() - initialFrameCount).isGreaterThanOrEqualTo(4 * (43 + 63));
    assertThat(readEntries(log)).isEqualTo(appendedEntries);
  }

  @ParameterizedTest
  @CsvSource({"1,0", "3,1", "5,2", "9,4", "25,12", "130,44"})
  void survivesTwoSuccessiveLossesOfTheToleratedMachineCount(int serverCount, int lostCount) {
    cluster = TestCluster.startCluster(1, serverCount, TestCluster.SMALL_FILES);
    appendEntries(openLog(0), 10);
    cluster.simulator.runFor(Duration.ofSeconds(10));

    cluster.servers.subList(0, lostCount).forEach(TestServer::wipeDisk);
    appendEntries(openLog(lostCount), 10);
    Storage observer = getServer(lostCount).getStorage();
    assertThat(observer.getTolerance().configured()).isEqualTo(lostCount);
    assertThat(observer.getTolerance().present()).isZero();
    cluster.startServers(cluster.servers);
    cluster.awaitRepair(getServer(lostCount));
    cluster.servers.subList(lostCount, 2 * lostCount).forEach(TestServer::wipeDisk);

    assertThat(readEntries(openLog(0))).isEqualTo(appendedEntries);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void membersFenceASupersededOwnerBeforeTheSeal(boolean isAppend) {
    Log log = openLog(0);
    getServer(0).getReplica().withholdMetadata(Duration.ofMinutes(1).toNanos());
    cluster.controller.assignTask(logId.task(), getServer(1).getId());
    cluster.simulator.runFor(Duration.ofSeconds(1));
    assertThat(fencedEpochs).isEmpty();

    CompletableFuture<Void> confirmation =
        isAppend ? log.append(Bytes.encodeUtf8("late")) : log.confirmOwnership();
    cluster.simulator.runFor(Duration.ofSeconds(1));

    assertThat(confirmation).isNotDone();
    assertThat(fencedEpochs).containsExactly(1L);
  }

  @Test
  void repeatsAShardThatAnOverloadedJournalHasDroppedDuringCongestion() {
    Log log = openLog(0);
    appendEntries(log, 1);
    cluster.simulator.runFor(Duration.ofSeconds(1));
    cluster.simulator.getNetwork().setCongested(true);
    for (TestServer server : cluster.servers) {
      MemoryBudget budget = server.getProcess().getMemoryBudget();
      budget.acquireBytes(budget.getLimitBytes());
      server.getProcess().getDisk().hangFor(Duration.ofMillis(500));
    }

    // One batch is being written, the second fills the queue, and the third entry is dropped.
    for (int index = 0; index < 3; index++) {
      log.append(Bytes.wrap(new byte[2 << 20]));
      cluster.simulator.runFor(Duration.ofMillis(100));
    }
    cluster.simulator.runFor(Duration.ofSeconds(3));

    assertThat(log.getDurableIndex()).isEqualTo(4);
  }

  @Test
  void takeoverOfAWideStripeAwaitsNoStragglerAndReadsWhileItPublishes() {
    cluster = TestCluster.startCluster(1, 90, TestCluster.SMALL_FILES);
    appendEntries(openLog(0), 5);
    cluster.controller.setDelay(() -> Duration.ofMillis(20).toNanos());
    cluster.servers.subList(2, 6).forEach(server -> server.getProcess().pause());

    long startNanos = cluster.simulator.nowNanos();
    Log log = openLog(1);
    assertThat(Duration.ofNanos(cluster.simulator.nowNanos() - startNanos))
        .isLessThan(Duration.ofMillis(200));

    cluster.simulator.getNetwork().isolate(getServer(1).getPeer());
    assertThat(readEntries(log)).isEqualTo(appendedEntries);
  }

  @Test
  void waitsForTheControllerBeforeReplacingDozensOfSilentMembers() {
    cluster = TestCluster.startCluster(1, 200, TestCluster.SMALL_FILES);
    Log log = openLog(0);
    appendEntries(log, 20);
    Counter segmentCounter =
        getServer(0).getMetrics().counter("gtflow_log_segments_started_total", "");

    cluster.servers.subList(1, 41).forEach(server -> server.getProcess().pause());
    CompletableFuture<Void> durable = log.append(Bytes.encodeUtf8("entry"));
    cluster.simulator.runFor(Duration.ofSeconds(3));
    assertThat(segmentCounter.get()).isEqualTo(1);

    // The members may be unreachable from this owner only.
    cluster.simulator.runFor(Duration.ofSeconds(2));
    assertThat(durable).isDone();
  }

  @Test
  void takesOverWithinTwentyMilliseconds() {
    appendEntries(openLog(0), 10);
    getServer(0).powerOff();

    assertThat(measureDuration(() -> openLog(1))).isLessThan(Duration.ofMillis(20));
  }

  @ParameterizedTest
  @CsvSource({"3,1,10", "9,1,10", "5,2,200", "9,4,200"})
  void continuesWithoutPausedMembers(int serverCount, int pausedCount, int maxStallMillis) {
    logId = new LogId(logId.task(), LogId.Kind.OUTPUT);
    cluster = TestCluster.startCluster(1, serverCount, TestCluster.SMALL_FILES);
    Log log = openLog(0);
    appendEntries(log, 50);
    cluster.servers.subList(1, 1 + pausedCount).forEach(server -> server.getProcess().pause());

    assertThat(measureDuration(() -> appendEntries(log, 1)))
        .isLessThan(Duration.ofMillis(maxStallMillis));
    cluster.servers.forEach(server -> server.getProcess().resume());
    cluster.waitUntil(
        "all members are used again",
        () ->
            getSegmentList().segments().stream()
                .allMatch(segment -> segment.members().size() == serverCount));
    assertThat(readEntries(log)).isEqualTo(appendedEntries);
  }

  @Test
  void keepsMembersWhoseConnectionsAreOpening() {
    cluster = TestCluster.startCluster(1, 300, TestCluster.SMALL_FILES);
    cluster.simulator.getNetwork().setConnectCost(Duration.ZERO, Duration.ofSeconds(3));
    Log log = openLog(0);
    appendEntries(log, 50);
    cluster.servers.subList(1, 21).forEach(TestServer::powerOff);
    cluster.simulator.runFor(Duration.ofMillis(100));
    long version = getSegmentList().version();

    assertThat(measureDuration(() -> appendEntries(log, 1)))
        .isBetween(Duration.ofSeconds(1), Duration.ofSeconds(3));
    assertThat(getSegmentList().version()).isEqualTo(version);
  }

  @Test
  void probesUnconnectedMembersBeforeTheFirstAppend() {
    cluster = TestCluster.startCluster(1, 130, TestCluster.SMALL_FILES);
    Network network = getServer(0).getProcess().getNetwork();
    List<String> unconnectedIds =
        cluster.servers.stream()
            .filter(server -> network.getLastReceiveNanos(server.getPeer()) == Network.NEVER)
            .map(TestServer::getId)
            .toList();

    openLog(0);

    assertThat(getServer(0).getReplica().probedNodeIds)
        .isNotEmpty()
        .isEqualTo(
            getSegmentList().segments().get(0).members().stream()
                .skip(1)
                .map(Member::nodeId)
                .filter(unconnectedIds::contains)
                .toList());
  }

  @Test
  void publishesNothingAfterABriefStallUntilTheNextAppend() {
    cluster = TestCluster.startCluster(1, 9, TestCluster.SMALL_FILES);
    LogId idleId = new LogId(new TaskId(1, 0, 1), LogId.Kind.OUTPUT);
    long epoch = cluster.controller.assignTask(idleId.task(), getServer(0).getId());
    cluster.awaitResult(getServer(0).openLog(idleId, epoch, () -> {}));
    Log log = openLog(0);
    appendEntries(log, 50);

    cluster.servers.subList(1, 5).forEach(server -> server.getProcess().pause());
    assertThat(measureDuration(() -> appendEntries(log, 1))).isLessThan(Duration.ofMillis(200));
    cluster.servers.forEach(server -> server.getProcess().resume());
    cluster.simulator.runFor(Duration.ofMinutes(1));

    assertThat(cluster.controller.getSegmentList(idleId).version()).isEqualTo(1);
    assertThat(getSegmentList().version()).isEqualTo(2);

    appendEntries(log, 1);
    cluster.simulator.runFor(Duration.ofMinutes(1));

    assertThat(getSegmentList().segments())
        .extracting(segment -> segment.members().size())
        .containsExactly(9, 5, 9);
    assertThat(readEntries(log)).isEqualTo(appendedEntries);
  }

  @Test
  void rejectsAndCountsAppendsOfASupersededOwner() {
    Log superseded = openLog(0);
    appendEntries(superseded, 3);
    cluster.controller.removeReplica(getServer(0).getId());
    openLog(1);

    CompletableFuture<Void> append = superseded.append(Bytes.EMPTY);
    cluster.simulator.runFor(Duration.ofSeconds(5));

    assertThat(append).isNotDone();
    assertThat(fencedEpochs).containsExactly(1L);
    assertThat(getServer(2).getMetrics().getStaleEpochCounter("log").get()).isEqualTo(1);
    assertThat(readEntries(openLog(2))).isEqualTo(appendedEntries);
  }

  @Test
  void keepsASupersededOwnerFromCommittingOnAMemberThatLostItsSeal() {
    Log superseded = openLog(0);
    appendEntries(superseded, 3);
    cluster.controller.removeReplica(getServer(0).getId());
    cluster.simulator.getNetwork().isolate(getServer(0).getPeer());
    openLog(2);
    cluster.simulator.getNetwork().heal();
    cluster.simulator.getNetwork().isolate(getServer(2).getPeer());
    getServer(1).wipeDisk();
    cluster.startServers(List.of(getServer(1)));

    CompletableFuture<Void> append = superseded.append(Bytes.EMPTY);
    cluster.simulator.runFor(Duration.ofSeconds(5));

    assertThat(append).isNotDone();
  }

  /** The member's metadata may lag, so it cannot rule out that it has lost a seal. */
  @Test
  void newIncarnationRefusesAppendsToOldSegmentsOfTheLatestEpochThatItKnows() {
    Log log = openLog(0);
    appendEntries(log, 3);
    cluster.controller.removeReplica(getServer(0).getId());
    cluster.simulator.getNetwork().isolate(getServer(2).getPeer());
    getServer(1).wipeDisk();
    cluster.startServers(List.of(getServer(1)));

    CompletableFuture<Void> append = log.append(Bytes.EMPTY);
    cluster.simulator.runFor(Duration.ofSeconds(5));

    assertThat(append).isNotDone();
    assertThat(fencedEpochs).isEmpty();
  }

  @Test
  void nextEntryConfirmsTheOwnershipOfABusyLogInALargeCluster() {
    cluster = TestCluster.startCluster(1, 64, TestCluster.SMALL_FILES);
    Log log = openLog(0);
    appendEntries(log, 3);
    CompletableFuture<Void> earlierAppend = log.append(Bytes.EMPTY);

    CompletableFuture<Void> confirmation = log.confirmOwnership();
    cluster.simulator.runFor(Duration.ofMillis(200));
    assertThat(earlierAppend).isDone();
    assertThat(confirmation).isNotDone();
    long frameCount = getServer(0).getProcess().getFrameCount();
    log.append(Bytes.EMPTY);
    cluster.simulator.runFor(Duration.ofMillis(100));
    assertThat(confirmation).isDone();
    assertThat(getServer(0).getProcess().getFrameCount() - frameCount).isEqualTo(2 * 62);

    confirmation = log.confirmOwnership();
    cluster.simulator.runFor(Duration.ofMillis(850));
    assertThat(confirmation).as("without a next entry").isDone();
  }

  @Test
  void trimsWithoutMetadataWrites() {
    Log log = openLog(0);
    for (int round = 0; round < 50; round++) {
      appendEntries(log, 10);
      log.trim(log.getEndIndex() - 5);
    }

    assertThat(getSegmentList().version()).isEqualTo(1);
    assertThat(getServer(1).listJournalFiles()).hasSizeLessThanOrEqualTo(5);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void freesTheSpaceOfATrimmedOrDeletedIdleLog(boolean isDeleted) {
    Log log = openLog(0);
    appendEntries(log, 300);
    assertThat(getServer(1).listJournalFiles()).hasSizeGreaterThan(15);

    if (isDeleted) {
      cluster.controller.deleteTask(logId.task());
    } else {
      log.trim(300);
    }
    cluster.simulator.runFor(Duration.ofSeconds(10));
    long frameCount = cluster.simulator.getNetwork().getFrameCount();
    cluster.simulator.runFor(Duration.ofHours(1));

    assertThat(getServer(1).listJournalFiles()).hasSizeLessThanOrEqualTo(4);
    assertThat(cluster.simulator.getNetwork().getFrameCount()).isEqualTo(frameCount);
  }

  @Test
  void namesFullDisksAndResumesWhenTheyAreFreed() {
    Log log = openLog(0);
    appendEntries(log, 3);
    List<TestServer> fullServers = cluster.servers.subList(1, 3);
    fullServers.forEach(server -> server.getDisk().setCapacityBytes(0));

    CompletableFuture<Void> append = log.append(Bytes.EMPTY);
    cluster.simulator.runFor(Duration.ofSeconds(10));

    assertThat(append).isNotDone();
    assertThat(log.findStallCause().orElseThrow()).contains("disk is full on s00");
    assertThat(getServer(1).getStorage().findProblem().orElseThrow()).contains("disk is full");
    assertThat(getServer(0).getDisk().getSyncCount()).isLessThan(50);
    getServer(2).getDisk().setCapacityBytes(1 << 30);
    assertThat(measureDuration(() -> cluster.awaitResult(append)))
        .isLessThan(Duration.ofSeconds(3));
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 9})
  void confirmsOwnershipForQueriesWhileEveryWriteFails(int serverCount) {
    Log log = openLogAndFailWrites(serverCount);
    CompletableFuture<Void> marksUpdate = log.confirmOwnership();

    for (int index = 0; index < 20; index++) {
      CompletableFuture<Void> query = log.confirmOwnershipForQuery();
      cluster.simulator.runFor(Duration.ofSeconds(2));
      assertThat(query).isDone();
    }

    assertThat(marksUpdate).isNotDone();
    cluster.servers.forEach(server -> server.getDisk().failWritesIf(path -> false));
    cluster.awaitResult(marksUpdate);
  }

  @Test
  void fencesTheQueryOfASupersededOwnerWhileEveryWriteFails() {
    Log log = openLogAndFailWrites(3);
    cluster.awaitResult(log.confirmOwnershipForQuery());
    getServer(0).getReplica().withholdMetadata(Duration.ofMinutes(1).toNanos());
    cluster.controller.assignTask(logId.task(), getServer(1).getId());
    cluster.simulator.runFor(Duration.ofMillis(200));

    CompletableFuture<Void> query = log.confirmOwnershipForQuery();
    cluster.simulator.runFor(Duration.ofSeconds(2));

    assertThat(query).isNotDone();
    assertThat(fencedEpochs).containsExactly(1L);
  }

  private Log openLogAndFailWrites(int serverCount) {
    cluster = TestCluster.startCluster(1, serverCount, TestCluster.SMALL_FILES);
    Log log = openLog(0);
    appendEntries(log, 3);
    cluster.servers.forEach(server -> server.getDisk().failWritesIf(path -> true));
    log.append(Bytes.EMPTY);
    return log;
  }

  @Test
  void namesASlowDiskWithoutWaitingForIt() {
    Log log = openLog(0);
    getServer(1).getDisk().setMaxSyncLatency(Duration.ofSeconds(10));

    assertThat(measureDuration(() -> appendEntries(log, 10))).isLessThan(Duration.ofMillis(50));
    cluster.simulator.runFor(Duration.ofSeconds(1));
    assertThat(getServer(1).getStorage().findProblem().orElseThrow()).startsWith("disk is slow");
  }

  @Test
  void changesTheIncarnationOnlyWhenDataWasLost() {
    TestServer server = getServer(1);
    Log log = openLog(0);
    SimulatedDisk backup = server.getDisk().copy();
    server.powerOff();
    cluster.startServers(cluster.servers);
    assertThat(server.getIncarnation()).isEqualTo(Member.FIRST_INCARNATION);
    cluster.awaitPositionReports();
    appendEntries(log, 5);

    server.replaceDisk(backup);
    cluster.startServers(cluster.servers);
    cluster.simulator.runFor(Duration.ofMillis(10));

    assertThat(server.getIncarnation()).isGreaterThan(Member.FIRST_INCARNATION);
    assertThat(server.getStorage().isAwaitingRepair()).isTrue();
    cluster.awaitRepair(server);
    assertThat(server.getStorage().isAwaitingRepair()).isFalse();
  }

  @Test
  void neverMistakesAnotherServersShardsForItsOwn() {
    cluster = TestCluster.startCluster(1, 5, TestCluster.SMALL_FILES);
    appendEntries(openLog(0), 5);
    TestServer server = getServer(1);
    server.wipeDisk();
    server.replaceDisk(getServer(0).getDisk().copy());

    cluster.startServers(cluster.servers);
    assertThat(readEntries(openLog(1))).isEqualTo(appendedEntries);
  }

  @Test
  void findsAndRepairsACorruptShardThatNobodyReads() {
    appendEntries(openLog(0), 30);
    TestServer server = getServer(1);
    server.getDisk().flipBit(server.listJournalFiles().get(0), 700);
    cluster.simulator.runFor(Duration.ofHours(25));
    getServer(0).wipeDisk();
    Log log = openLog(1);
    getServer(2).powerOff();

    assertThat(readEntries(log)).isEqualTo(appendedEntries);
  }

  @Test
  void repairsALossOfWritesThatNoPeerHadSeen() {
    TestServer server = getServer(0);
    getServer(2).powerOff();
    Log log = openLog(0);
    SimulatedDisk backup = server.getDisk().copy();
    appendEntries(log, 5);
    server.replaceDisk(backup);
    cluster.startServers(cluster.servers);
    assertThat(server.getIncarnation()).isEqualTo(Member.FIRST_INCARNATION);
    openLog(2);
    cluster.simulator.runFor(Duration.ofSeconds(2));

    getServer(1).wipeDisk();

    assertThat(readEntries(openLog(0))).isEqualTo(appendedEntries);
  }

  @Test
  void detectsALossInOneJournalDespiteUnseenWritesToTheOther() {
    TestServer server = getServer(1);
    LogId outputId = new LogId(new TaskId(1, 0, 1), LogId.Kind.OUTPUT);
    long epoch = cluster.controller.assignTask(outputId.task(), getServer(0).getId());
    appendEntries(cluster.awaitResult(getServer(0).openLog(outputId, epoch, () -> {})), 1);
    cluster.awaitPositionReports();
    List<String> outputFiles = server.listJournalFiles();
    appendEntries(openLog(1), 5);

    server.powerOff();
    outputFiles.forEach(server.getDisk()::loseFile);
    cluster.startServers(cluster.servers);

    assertThat(server.getIncarnation()).isGreaterThan(Member.FIRST_INCARNATION);
  }

  @Test
  void adoptsTheTrimOfAMemberThatAnswersWhileTheTailIsBeingRead() {
    for (int seed = 0; seed < 100; seed++) {
      cluster = TestCluster.startCluster(seed, 3, TestCluster.SMALL_FILES);
      Log log = openLog(0);
      appendEntries(log, 3);
      cluster.simulator.getNetwork().isolate(getServer(2).getPeer());
      log.trim(2);
      cluster.simulator.runFor(Duration.ofSeconds(3));
      cluster.controller.setState(getServer(1).getId(), NodeState.DOWN);
      getServer(0).powerOff();
      cluster.simulator.getNetwork().heal();
      cluster.simulator.schedule(
          20_000_000, () -> cluster.controller.setState(getServer(1).getId(), NodeState.UP));

      assertThat(openLog(2).getFirstIndex()).as("seed %d", seed).isEqualTo(2);
    }
  }

  @Test
  void retransmitsAllLostEntriesWithinOneTimeoutAfterAPartition() {
    cluster = TestCluster.startCluster(1, 3, StorageSettings.DEFAULT);
    Log log = openLog(0);
    cluster.simulator.getNetwork().isolate(getServer(0).getPeer());
    for (int index = 0; index < 16; index++) {
      log.append(Bytes.wrap(new byte[256 << 10]));
    }
    cluster.simulator.runFor(Duration.ofSeconds(10));
    cluster.simulator.getNetwork().heal();

    cluster.simulator.runFor(Duration.ofSeconds(3));

    assertThat(log.getDurableIndex()).isEqualTo(16);
  }

  @Test
  void mergesSegmentsAfterManyTakeovers() {
    for (int round = 0; round < 60; round++) {
      appendEntries(openLog(round % 3), 2);
    }
    cluster.simulator.runFor(Duration.ofSeconds(10));

    assertThat(getSegmentList().segments()).hasSizeLessThanOrEqualTo(32);
    assertThat(readEntries(openLog(0))).isEqualTo(appendedEntries);
  }

  private TestServer getServer(int index) {
    return cluster.servers.get(index);
  }

  private SegmentList getSegmentList() {
    return cluster.controller.getSegmentList(logId);
  }

  private Log openLog(int serverIndex) {
    long epoch = cluster.controller.assignTask(logId.task(), getServer(serverIndex).getId());
    return cluster.awaitResult(
        getServer(serverIndex).openLog(logId, epoch, () -> fencedEpochs.add(epoch)));
  }

  private void appendEntries(Log log, int count) {
    for (int index = 0; index < count; index++) {
      byte[] entry = new byte[1000];
      new Random(appendedEntries.size()).nextBytes(entry);
      appendedEntries.add(Bytes.wrap(entry));
      cluster.awaitResult(log.append(Bytes.wrap(entry)));
    }
  }

  private List<Bytes> readEntries(Log log) {
    List<Bytes> entries = new ArrayList<>();
    while (entries.size() < log.getEndIndex()) {
      entries.addAll(cluster.awaitResult(log.read(entries.size(), 8000)));
    }
    return entries;
  }

  private Duration measureDuration(Runnable action) {
    long startNanos = cluster.simulator.nowNanos();
    action.run();
    return Duration.ofNanos(cluster.simulator.nowNanos() - startNanos);
  }
}
