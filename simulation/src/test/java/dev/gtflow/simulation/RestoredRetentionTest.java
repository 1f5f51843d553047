package dev.gtflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.client.backup.BackupClient;
import dev.gtflow.client.backup.BackupManifest;
import dev.gtflow.client.backup.BackupRepository;
import dev.gtflow.protocol.admin.ChangeJob;
import dev.gtflow.protocol.backup.JobCut;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.JobState;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.FormatLevel;
import dev.gtflow.runtime.spec.JobDefinitions;
import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.simulator.Simulator;
import dev.gtflow.testsupport.KnownIssue;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The age of sink records in a job that is restored from a backup. */
class RestoredRetentionTest {
  private static final Duration RETENTION = Duration.ofMinutes(2);

  private final Simulator simulator = new Simulator(1);
  private final CopyJobDriver original = new CopyJobDriver(simulator, "");
  private final MemoryStore store = new MemoryStore();
  private final BackupRepository repository = new BackupRepository(store);

  @ParameterizedTest
  @CsvSource({"3,4", "-3,4", "3,3", "-3,3", "3,2", "-3,2"})
  void recordsKeepTheirAgeInAClusterWithAnotherSteadyTime(int stepDays, int formatLevel) {
    original.deployJob(Map.of(CopyJobDriver.SINK, RETENTION.toMillis()));
    Duration step = Duration.ofDays(stepDays);
    original.cluster.getServers().forEach(server -> server.setClockOffset(step));
    simulator.runFor(Duration.ofSeconds(15));
    original.sendLines(List.of("older"));
    simulator.runFor(Duration.ofSeconds(20));
    long timeMillis = simulator.getWallClockMillis() + step.toMillis();
    simulator.runFor(Duration.ofSeconds(20));
    original.sendLines(List.of("newer"));
    simulator.runFor(Duration.ofSeconds(1));
    rewriteManifest(original.backUpJob(repository), formatLevel);

    CopyJobDriver restored =
        new CopyJobDriver(simulator, "target-", server -> server.setClockOffset(step));
    restored.restoreJob(repository, false);

    assertThat(restored.readLines()).containsExactly("older", "newer");
    assertThat(restored.readLinesAfter(restored.findCursor(timeMillis))).containsExactly("newer");
    simulator.runFor(RETENTION.minusSeconds(30));
    assertThat(restored.readLines()).containsExactly("newer");

    long sendMillis = simulator.getWallClockMillis() + step.toMillis();
    restored.sendLines(List.of("added"));
    simulator.runFor(RETENTION.minusSeconds(20));
    assertThat(restored.readLines()).containsExactly("added");
    assertThat(restored.readLinesAfter(restored.findCursor(sendMillis))).containsExactly("added");
    simulator.runFor(Duration.ofSeconds(40));
    assertThat(restored.readLines()).isEmpty();
  }

  @Test
  @KnownIssue(
      title = "A backup of revision 72fef351 makes an idle job's records younger",
      failurePattern = "older")
  void recordsOfAnIdleJobKeepTheirAgeInABackupOfLevel2() {
    original.deployJob(Map.of());
    original.sendLines(List.of("older"));
    simulator.runFor(Duration.ofSeconds(20));
    long timeMillis = simulator.getWallClockMillis();
    simulator.runFor(Duration.ofSeconds(20));
    original.sendLines(List.of("newer"));
    simulator.runFor(Duration.ofSeconds(60));
    rewriteManifest(original.backUpJob(repository), FormatLevel.V2);

    CopyJobDriver restored = new CopyJobDriver(simulator, "target-");
    restored.restoreJob(repository, false);

    assertThat(restored.readLinesAfter(restored.findCursor(timeMillis))).containsExactly("newer");
  }

  @Test
  void aRepeatContinuesARestoreThatWasInterruptedWhileEstimatingTheAges() {
    original.deployJob(Map.of());
    original.sendLines(List.of("line"));
    rewriteManifest(original.backUpJob(repository), FormatLevel.V2);
    CopyJobDriver restored = new CopyJobDriver(simulator, "target-");
    SimulatedProcess client = restored.cluster.startClient(Permission.ADMIN);
    new BackupClient(
            client,
            new Messenger(client),
            restored.cluster.getServers().stream().map(SimulatedNode::getAddress).toList(),
            repository,
            client.getMainLoop()::execute)
        .restoreJob(Optional.empty(), CopyJobDriver.JOB, false);
    BooleanSupplier isStopped =
        () ->
            restored.cluster.getServers().stream()
                .flatMap(server -> server.getView().findJob(CopyJobDriver.JOB).stream())
                .anyMatch(job -> job.state() == JobState.STOPPED);
    assertThat(simulator.runUntil(isStopped, Duration.ofMinutes(1))).isTrue();
    client.kill();
    restored.restartServers();
    assertThat(isStopped.getAsBoolean()).isTrue();

    restored.restoreJob(repository, false);

    restored.sendLines(List.of("added"));
    assertThat(restored.readLines()).containsExactly("line", "added");
  }

  @Test
  void aStoppedRestoreKeepsExpiredRecordsUntilItResumes() {
    original.deployJob(Map.of(CopyJobDriver.SINK, RETENTION.toMillis()));
    original.sendLines(List.of("expired"));
    simulator.runFor(Duration.ofSeconds(1));
    original.backUpJob(repository);
    original.changeJob(ChangeJob.Action.DELETE);
    simulator.runFor(RETENTION);
    original.restoreJob(repository, true);
    simulator.runFor(Duration.ofSeconds(20));

    assertThat(original.readLines()).containsExactly("expired");
    original.changeJob(ChangeJob.Action.RESUME);
    assertThat(original.readLines()).isEmpty();
  }

  /** Stores the manifest as a cluster at {@code formatLevel} writes it. */
  private void rewriteManifest(BackupManifest manifest, int formatLevel) {
    JobCut cut = manifest.cut();
    JobInfo job = cut.job();
    Bytes definition =
        JobDefinitions.encodeDefinition(JobDefinitions.decodeDefinition(job), formatLevel);
    JobCut rewritten =
        new JobCut(
            cut.clusterId(),
            cut.lineageId(),
            job.withContent(job.state(), job.groups(), definition),
            cut.timeMillis(),
            cut.maxEpoch(),
            cut.logs());
    store.putObject(
        "backups",
        manifest.id(),
        new BackupManifest(manifest.id(), rewritten, manifest.chunksByLog()).encode());
  }
}
