package dev.gtflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.client.AsyncProducer;
import dev.gtflow.client.Cursor;
import dev.gtflow.client.SinkTrimmer;
import dev.gtflow.client.backup.BackupClient;
import dev.gtflow.client.backup.BackupRepository;
import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.protocol.admin.ChangeJob;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.server.salvage.SinkSalvage;
import dev.gtflow.simulator.Simulator;
import dev.gtflow.testsupport.KnownIssue;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Trims, retention and commit times, while a task cannot write its checkpoints as usual. */
class SinkDeletionTest {
  private enum Obstacle {
    STOPPED_JOB,
    SUSPENDED_TASK,
    LOST_MAJORITY,
    FULL_DISKS
  }

  private static final Duration RETENTION = Duration.ofSeconds(30);
  private static final int BLOCK_BYTES = 300_000;

  private final Simulator simulator = new Simulator(1);
  private final CopyJobDriver job = new CopyJobDriver(simulator, "");

  @ParameterizedTest
  @ValueSource(ints = {1, BLOCK_BYTES})
  void aRecordAgesFromItsCommit(int lineBytes) {
    job.deployJob(Map.of(CopyJobDriver.SINK, RETENTION.toMillis()));
    AsyncProducer producer = job.sendLines(List.of("early"));
    List<SimulatedNode> others = job.listOtherServers(job.findOwner());
    others.forEach(server -> server.getProcess().pause());
    producer.append(List.of(Bytes.encodeUtf8("x".repeat(lineBytes))));
    simulator.runFor(RETENTION.plusSeconds(10));
    long timeMillis = simulator.getWallClockMillis() - 1000;
    others.forEach(SimulatedNode::resumeProcess);
    job.awaitResult(producer.flush());
    simulator.runFor(Duration.ofSeconds(10));

    assertThat(job.readLines()).map(String::length).containsExactly(lineBytes);
    assertThat(job.readLinesAfter(job.findCursor(timeMillis)))
        .map(String::length)
        .containsExactly(lineBytes);

    job.restartServers();
    simulator.runFor(RETENTION.minusSeconds(9));
    assertThat(job.readLines()).isEmpty();
  }

  @Test
  void commitTimesShareTheCheckpointsOfLaterRecordsAndAreStoredWhenIdle() {
    job.deployJob(Map.of(CopyJobDriver.SINK, RETENTION.toMillis()));
    AsyncProducer producer = job.sendLines(List.of("first"));
    simulator.runFor(Duration.ofSeconds(5));
    SimulatedNode owner = job.findOwner();
    long initialCount = countCheckpoints(owner);
    for (int index = 0; index < 20; index++) {
      producer.append(List.of(Bytes.encodeUtf8("line-" + index)));
      simulator.runFor(Duration.ofMillis(500));
    }
    simulator.runFor(Duration.ofSeconds(2));
    assertThat(countCheckpoints(owner) - initialCount).isEqualTo(21);

    job.cluster.getServers().forEach(server -> server.getProcess().kill());
    simulator.runFor(RETENTION.plusSeconds(10));
    job.restartServers();
    simulator.runFor(Duration.ofSeconds(10));
    assertThat(job.readLines()).isEmpty();
  }

  private static long countCheckpoints(SimulatedNode server) {
    return server.getNode().getMetrics().collectSamples().stream()
        .filter(
            sample ->
                sample.name().equals("gtflow_checkpoints_total")
                    && sample.labels().contains(CopyJobDriver.JOB))
        .mapToLong(sample -> (long) sample.value())
        .sum();
  }

  @Test
  @KnownIssue(
      title = "A crash just after a commit resets its records' age",
      failurePattern = "expired-line")
  void aRecordKeepsItsAgeAfterACrashJustAfterItsCommit() {
    job.deployJob(Map.of(CopyJobDriver.SINK, RETENTION.toMillis()));
    job.sendLines(List.of("expired-line"));
    assertThat(job.readLines().size()).isEqualTo(1);
    job.cluster.getServers().forEach(server -> server.getProcess().kill());
    simulator.runFor(RETENTION.plusSeconds(10));
    job.restartServers();

    assertThat(job.readLines()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(Obstacle.class)
  void aConfirmedTrimLasts(Obstacle obstacle) {
    job.deployJob(Map.of());
    job.sendLines(List.of("deleted"));
    Cursor cursor = job.findEndCursor();
    AsyncProducer producer = job.sendLines(List.of("kept"));
    SimulatedNode owner = job.findOwner();
    RouteWatcher routes = job.watchRoutes();
    // A watcher without listeners ends.
    routes.addListener(() -> {});
    switch (obstacle) {
      case STOPPED_JOB -> job.changeJob(ChangeJob.Action.STOP);
      case SUSPENDED_TASK -> {
        job.setFailing(true);
        sendUnconfirmedLines(producer, "invalid", 1);
      }
      case LOST_MAJORITY ->
          job.listOtherServers(owner)
              .forEach(
                  server -> {
                    server.getProcess().kill();
                    simulator.schedule(Duration.ofSeconds(5).toNanos(), server::ensureRunning);
                  });
      case FULL_DISKS -> {
        job.cluster.getServers().forEach(this::fillDisk);
        simulator.runFor(Duration.ofSeconds(5));
        sendUnconfirmedLines(producer, "pending", 5);
      }
    }

    job.awaitResult(new SinkTrimmer(routes, CopyJobDriver.SINK, cursor).trimRecords());
    job.cluster.killClients();
    job.restartServers();

    assertThat(job.readLines()).startsWith("kept");
  }

  @Test
  void aReadEndsAfterTheDisksFillInTurn() {
    job.deployJob(Map.of());
    AsyncProducer producer = job.sendLines(List.of("first"));
    List<SimulatedNode> servers = job.cluster.getServers();
    fillDisk(servers.get(2));
    sendUnconfirmedLines(producer, "second", 6);
    servers.subList(0, 2).forEach(this::fillDisk);
    sendUnconfirmedLines(producer, "third", 8);

    assertThat(job.readLines()).startsWith("first", "second");
  }

  @Test
  void aBackupOnFullDisksHasTheAcknowledgedRecords() {
    job.deployJob(Map.of());
    AsyncProducer producer = job.sendLines(List.of("first"));
    job.cluster.getServers().forEach(this::fillDisk);
    sendUnconfirmedLines(producer, "pending", 8);
    BackupRepository repository = new BackupRepository(new MemoryStore());
    job.backUpJob(repository);
    CopyJobDriver restored = new CopyJobDriver(simulator, "target-");
    restored.restoreJob(repository, false);

    assertThat(restored.readLines())
        .startsWith("first")
        .hasSize((int) producer.getAcknowledgedCount());
  }

  @Test
  void aBackupOnUnwritableDisksNamesThem() {
    job.deployJob(Map.of());
    AsyncProducer producer = job.sendLines(List.of("first"));
    job.cluster.getServers().forEach(server -> server.getDisk().setCapacityBytes(0));
    sendUnconfirmedLines(producer, "pending", 8);

    BackupClient client = job.cluster.startBackupClient(new BackupRepository(new MemoryStore()));

    assertThatThrownBy(
            () -> simulator.await(client.backUpJob(CopyJobDriver.JOB), Duration.ofMinutes(4)))
        .hasMessageContaining("needs writable disks")
        .hasMessageContaining("cannot write the Raft store");
  }

  @Test
  void aTrimBehindALargeCheckpointOnFullDisksFails() {
    job.deployJob(Map.of());
    AsyncProducer producer = job.sendLines(List.of("first"));
    Cursor cursor = job.findEndCursor();
    job.cluster.getServers().forEach(this::fillDisk);
    simulator.runFor(Duration.ofSeconds(5));
    sendUnconfirmedLines(producer, "x".repeat(70_000), 5);

    assertThatThrownBy(() -> trimSink(cursor)).hasMessageContaining("is not durable");
  }

  @Test
  void aRestartAfterATrimStillFreesItsBlocks() {
    job.deployJob(Map.of());
    sendBlocks();
    trimSink(job.findEndCursor());
    job.restartServers();
    simulator.runFor(Duration.ofSeconds(10));

    assertThat(job.cluster.getServers())
        .map(server -> server.getNode().getStorage().getDiskUsage().historyBytes())
        .containsOnly(0L);
  }

  @Test
  void salvageOmitsExpiredRecordsAndReportsNoGap() throws IOException {
    job.deployJob(Map.of(CopyJobDriver.SINK, RETENTION.toMillis()));
    sendBlocks();
    simulator.runFor(RETENTION.plusSeconds(15));
    SimulatedNode owner = job.findOwner();
    owner.getProcess().kill();
    List<Object> batchesAndGaps = new ArrayList<>();

    new SinkSalvage(Map.of("disk", owner.getDisk()), CopyJobDriver.JOB)
        .salvageSink(CopyJobDriver.SINK, batchesAndGaps::add, batchesAndGaps::add);

    assertThat(batchesAndGaps).isEmpty();
  }

  private void trimSink(Cursor cursor) {
    job.awaitResult(new SinkTrimmer(job.watchRoutes(), CopyJobDriver.SINK, cursor).trimRecords());
  }

  private void sendBlocks() {
    job.sendLines(List.of("x".repeat(BLOCK_BYTES)));
    job.sendLines(List.of("last"));
  }

  /** Sends {@code line} once a second. */
  private void sendUnconfirmedLines(AsyncProducer producer, String line, int lineCount) {
    for (int index = 0; index < lineCount; index++) {
      producer.append(List.of(Bytes.encodeUtf8(line)));
      simulator.runFor(Duration.ofSeconds(1));
    }
  }

  private void fillDisk(SimulatedNode server) {
    server
        .getDisk()
        .setCapacityBytes(
            server.getDisk().getUsedBytes()
                + job.cluster.getShape().storage().reservedDiskBytes()
                - 1);
  }
}
