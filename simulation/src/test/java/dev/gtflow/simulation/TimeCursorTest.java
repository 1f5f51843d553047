package dev.gtflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.client.Cursor;
import dev.gtflow.client.backup.BackupRepository;
import dev.gtflow.protocol.admin.ChangeJob;
import dev.gtflow.simulator.Simulator;
import dev.gtflow.testsupport.KnownIssue;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Retention and the cursor of a time of day, after the cluster has started with wrong clocks. */
class TimeCursorTest {
  private static final Duration RETENTION = Duration.ofMinutes(10);

  private final Simulator simulator = new Simulator(1);
  private final CopyJobDriver job = new CopyJobDriver(simulator, "");
  private final List<SimulatedNode> servers = job.cluster.getServers();

  @BeforeEach
  void storeOldRecord() {
    job.deployJob(Map.of(CopyJobDriver.SINK, RETENTION.toMillis()));
    job.sendLines(List.of("old"));
    simulator.runFor(Duration.ofSeconds(40));
  }

  @Test
  void includesLaterRecordsAfterFastClocksAreCorrected() {
    long timeMillis = sendNewRecord();
    restartWithFastClocks();

    assertThat(job.readLinesAfter(job.findCursor(timeMillis))).containsExactly("new");
    job.restartServers();
    assertThat(job.readLinesAfter(job.findCursor(timeMillis))).containsExactly("new");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void includesLaterRecordsWhileTheTimeIsThatOfOneSlowClock(int slowIndex) {
    servers.forEach(server -> server.getProcess().kill());
    simulator.runFor(Duration.ofSeconds(20));
    servers.get(slowIndex).setClockOffset(Duration.ofSeconds(-25));
    servers.get(slowIndex).ensureRunning();
    servers.get((slowIndex + 1) % servers.size()).ensureRunning();
    simulator.runFor(Duration.ofSeconds(30));

    long timeMillis = sendNewRecord();

    assertThat(job.readLinesAfter(job.findCursor(timeMillis))).containsExactly("new");
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "0, 3000", "1, 3000", "2, 4900"})
  void includesARecordRightAfterTheTimeDespiteAToleratedClockError(int slowIndex, int lagMillis) {
    servers.forEach(server -> server.getProcess().kill());
    simulator.runFor(Duration.ofSeconds(20));
    servers.get(slowIndex).setClockOffset(Duration.ofMillis(-lagMillis));
    servers.get(slowIndex).ensureRunning();
    servers.get((slowIndex + 1) % servers.size()).ensureRunning();
    simulator.runFor(Duration.ofSeconds(30));

    long timeMillis = simulator.getWallClockMillis();
    job.sendLines(List.of("new"));

    assertThat(job.readLinesAfter(job.findCursor(timeMillis))).containsExactly("new");
  }

  @Test
  void correctedRestartsDoNotAddUpToAnEarlyExpiry() {
    restartWithFastClocks();
    restartWithFastClocks();
    assertThat(job.readLines()).containsExactly("old");

    simulator.runFor(RETENTION);
    assertThat(job.readLines()).isEmpty();
  }

  @Test
  void forwardStepDoesNotUndoACorrection() {
    restartWithFastClocks();
    stepClocks(Duration.ofMinutes(30));

    simulator.runFor(RETENTION.minusMinutes(2));
    assertThat(job.readLines()).containsExactly("old");
  }

  @Test
  void forwardStepThatWasUndoneAddsNoRecords() {
    for (Duration offset : List.of(Duration.ofDays(365), Duration.ZERO)) {
      stepClocks(offset);
    }

    assertThat(job.readLinesAfter(job.findCursor(sendNewRecord()))).containsExactly("new");
  }

  @Test
  void includesLaterRecordsDuringAndAfterASecondClockError() {
    long timeMillis = sendNewRecord();
    restartWithFastClocks();

    for (Duration offset : List.of(Duration.ofDays(-1), Duration.ZERO)) {
      stepClocks(offset);
      assertThat(job.readLinesAfter(job.findCursor(timeMillis))).containsExactly("new");
    }
  }

  @Test
  void includesLaterRecordsAfterRestoresIntoOtherClusters() {
    long timeMillis = sendNewRecord();
    restartWithFastClocks();
    job.sendLines(List.of("later"));
    simulator.runFor(Duration.ofSeconds(3));

    CopyJobDriver current = job;
    for (String hostPrefix : List.of("second-", "third-")) {
      BackupRepository repository = new BackupRepository(new MemoryStore());
      current.backUpJob(repository);
      current = new CopyJobDriver(simulator, hostPrefix);
      current.restoreJob(repository, /* isStopped= */ false);
      assertThat(current.readLinesAfter(current.findCursor(timeMillis)))
          .containsExactly("new", "later");
    }
  }

  @Test
  void recordsAfterACorrectedRestartExpireOnTime() {
    restartWithFastClocks(Duration.ofMinutes(30));
    job.sendLines(List.of("new"));

    simulator.runFor(RETENTION.minusSeconds(10));
    assertThat(job.readLines()).containsExactly("new");
    simulator.runFor(Duration.ofSeconds(20));
    assertThat(job.readLines()).isEmpty();
  }

  @Test
  void backwardStepWithoutARestartDelaysNoExpiry() {
    stepClocks(Duration.ofSeconds(-35));

    simulator.runFor(RETENTION.minusSeconds(70));
    assertThat(job.readLines()).containsExactly("old");
    simulator.runFor(Duration.ofSeconds(20));
    assertThat(job.readLines()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void restartThatUndoesABackwardStepExpiresNoRecordEarly(int slowRestartCount) {
    stepClocks(Duration.ofMinutes(-30));
    job.sendLines(List.of("new"));
    simulator.runFor(Duration.ofSeconds(3));
    for (int count = 0; count < slowRestartCount; count++) {
      job.restartServers();
    }

    servers.forEach(server -> server.setClockOffset(Duration.ZERO));
    job.restartServers();

    simulator.runFor(RETENTION.minusMinutes(2));
    assertThat(job.readLines()).containsExactly("old", "new");
    simulator.runFor(Duration.ofMinutes(3));
    assertThat(job.readLines()).isEmpty();
  }

  @Test
  void includesAllRecordsSinceATimeBeforeTheFirstReadingWhileClocksAreBehind() {
    long timeMillis = simulator.getWallClockMillis() - Duration.ofMinutes(1).toMillis();
    stepClocks(Duration.ofMinutes(-30));

    assertThat(job.readLinesAfter(job.findCursor(timeMillis))).containsExactly("old");
  }

  @Test
  void includesRecordsSinceATimeWithinALongOutageWhileClocksAreBehind() {
    servers.forEach(server -> server.getProcess().kill());
    // The clocks show an outage of 3 hours.
    servers.forEach(server -> server.setClockOffset(Duration.ofHours(3)));
    job.restartServers();
    long timeMillis = sendNewRecord() + Duration.ofHours(2).toMillis();
    stepClocks(Duration.ofDays(-1));

    assertThat(job.readLinesAfter(job.findCursor(timeMillis))).containsExactly("new");
  }

  @Test
  void backupOfAClusterWithFastClocksAddsNoRecordsToALaterTime() {
    CopyJobDriver original =
        new CopyJobDriver(
            simulator, "fast-", server -> server.setClockOffset(Duration.ofDays(365)));
    original.deployJob(Map.of());
    original.sendLines(List.of("old"));
    simulator.runFor(Duration.ofSeconds(40));
    BackupRepository repository = new BackupRepository(new MemoryStore());
    original.backUpJob(repository);
    job.changeJob(ChangeJob.Action.DELETE);
    job.restoreJob(repository, /* isStopped= */ false);

    assertThat(job.readLinesAfter(job.findCursor(sendNewRecord()))).containsExactly("new");
  }

  /** The outage is shorter than the retention, longer, or longer than can count as age. */
  @ParameterizedTest
  @ValueSource(ints = {0, 20, 180})
  void recordsAfterARestartExpireOnTime(int outageMinutes) {
    simulator.runFor(RETENTION.plusMinutes(1));
    assertThat(job.readLines()).isEmpty();
    Cursor cursor = job.findEndCursor();
    servers.forEach(server -> server.setClockOffset(Duration.ofMinutes(outageMinutes)));
    job.restartServers();
    job.sendLines(List.of("new"));

    simulator.runFor(RETENTION.minusMillis(500));
    assertThat(job.readLines()).containsExactly("new");
    assertThat(job.readLinesAfter(cursor)).containsExactly("new");
    simulator.runFor(Duration.ofSeconds(10));
    assertThat(job.readLines()).isEmpty();
  }

  @Test
  void recordsFromBeforeARestartExpireOnTime() {
    job.sendLines(List.of("new"));
    long expiryNanos = simulator.nowNanos() + RETENTION.toNanos();
    simulator.runFor(Duration.ofSeconds(3));
    servers.forEach(server -> server.getProcess().kill());
    simulator.runFor(Duration.ofMinutes(1));
    job.restartServers();

    simulator.runFor(Duration.ofNanos(expiryNanos - simulator.nowNanos()).minusMillis(500));
    assertThat(job.readLines()).containsExactly("new");
    simulator.runFor(Duration.ofSeconds(10));
    assertThat(job.readLines()).isEmpty();
  }

  @Test
  void includesLaterRecordsAfterARestartUndoesABackwardStep() {
    stepClocks(Duration.ofMinutes(-5));
    long timeMillis = sendNewRecord();
    simulator.runFor(Duration.ofSeconds(3));
    servers.forEach(server -> server.setClockOffset(Duration.ZERO));
    job.restartServers();
    assertThat(job.readLines()).contains("new");

    assertThat(job.readLinesAfter(job.findCursor(timeMillis)))
        .as("records since the time")
        .contains("new");
  }

  @Test
  void includesLaterRecordsAfterARestartWithSlowClocks() {
    long timeMillis = sendNewRecord();
    simulator.runFor(Duration.ofSeconds(3));
    servers.forEach(server -> server.setClockOffset(Duration.ofDays(-1)));
    job.restartServers();
    assertThat(job.readLines()).contains("new");

    assertThat(job.readLinesAfter(job.findCursor(timeMillis)))
        .as("records since the time")
        .contains("new");
  }

  @ParameterizedTest
  @CsvSource({"5, false", "5, true", "1440, false", "1440, true"})
  void includesRecordsOfSlowClocksAfterACorrectingRestartAndARestore(
      int lagMinutes, boolean isSlowRestart) {
    job.changeJob(ChangeJob.Action.DELETE);
    job.deployJob(Map.of());
    if (isSlowRestart) {
      restartWithClockOffset(Duration.ofMinutes(-lagMinutes));
    } else {
      stepClocks(Duration.ofMinutes(-lagMinutes));
    }
    long timeMillis = sendNewRecord();
    restartWithClockOffset(Duration.ZERO);
    assertThat(job.readLinesAfter(job.findCursor(timeMillis))).containsExactly("new");

    simulator.runFor(Duration.ofSeconds(20));
    CopyJobDriver restored = restoreIntoOtherCluster();
    assertThat(restored.readLinesAfter(restored.findCursor(timeMillis))).containsExactly("new");
  }

  @Test
  @KnownIssue(
      title = "read --since can omit records committed while all clocks were slow",
      failurePattern = "records since the time")
  void includesRecordsWhileAllClocksAreSlow() {
    stepClocks(Duration.ofMinutes(-5));
    long timeMillis = sendNewRecord();

    assertThat(job.readLinesAfter(job.findCursor(timeMillis)))
        .as("records since the time")
        .contains("new");
  }

  @Test
  void restartsWithCorrectClocksAddNoRecords() {
    long timeMillis = sendNewRecord();
    restartWithClockOffset(Duration.ZERO);
    restartWithClockOffset(Duration.ZERO);

    assertThat(job.readLinesAfter(job.findCursor(timeMillis))).containsExactly("new");
  }

  private CopyJobDriver restoreIntoOtherCluster() {
    BackupRepository repository = new BackupRepository(new MemoryStore());
    job.backUpJob(repository);
    CopyJobDriver restored = new CopyJobDriver(simulator, "second-");
    restored.restoreJob(repository, /* isStopped= */ false);
    return restored;
  }

  private void restartWithClockOffset(Duration offset) {
    // A commit whose time is not stored yet would get that of the restart.
    simulator.runFor(Duration.ofSeconds(3));
    servers.forEach(server -> server.setClockOffset(offset));
    job.restartServers();
  }

  private void restartWithFastClocks() {
    restartWithFastClocks(RETENTION.dividedBy(2));
  }

  /** The clocks are corrected afterwards. */
  private void restartWithFastClocks(Duration offset) {
    restartWithClockOffset(offset);
    simulator.runFor(Duration.ofSeconds(5));
    stepClocks(Duration.ZERO);
  }

  private void stepClocks(Duration offset) {
    servers.forEach(server -> server.setClockOffset(offset));
    simulator.runFor(Duration.ofSeconds(20));
  }

  /** Returns a correct time of day, 3 s before the record's commit. */
  private long sendNewRecord() {
    long timeMillis = simulator.getWallClockMillis();
    simulator.runFor(Duration.ofSeconds(3));
    job.sendLines(List.of("new"));
    return timeMillis;
  }
}
