package dev.gtflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.client.backup.BackupClient;
import dev.gtflow.client.backup.BackupRepository;
import dev.gtflow.protocol.admin.ChangeJob;
import dev.gtflow.protocol.admin.UpgradeOptions;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which job may continue a location's backups, and how a restored job continues its original. */
class BackupSuccessionTest {
  private final Simulator simulator = new Simulator(1);
  private final CopyJobDriver job = new CopyJobDriver(simulator, "");
  private final MemoryStore store = new MemoryStore();
  private final BackupRepository repository = new BackupRepository(store);

  @BeforeEach
  void deployJob() {
    job.deployJob(Map.of());
  }

  @Test
  void onlyARestoreOfTheLatestBackupUnderItsNameTakesOverALocation() {
    String olderId = job.backUpJob(repository).id();
    String latestId = job.backUpJob(repository).id();
    restoreJob(latestId, "clone");
    assertBackupIsRefused("clone");
    job.changeJob(ChangeJob.Action.DELETE);
    job.deployJob(Map.of());
    assertBackupIsRefused(CopyJobDriver.JOB);
    job.changeJob(ChangeJob.Action.DELETE);
    restoreJob(olderId, CopyJobDriver.JOB);
    assertBackupIsRefused(CopyJobDriver.JOB);
    job.changeJob(ChangeJob.Action.DELETE);
    restoreJob(latestId, CopyJobDriver.JOB);

    assertThat(job.backUpJob(repository).id()).isGreaterThan(latestId);
  }

  @Test
  void aRestoredJobAcceptsNewJars() {
    upgradeJob("second");
    job.backUpJob(repository);
    job.changeJob(ChangeJob.Action.DELETE);
    job.restoreJob(repository, false);
    CopyJobDriver.createLines("jar-", 3).forEach(this::upgradeJob);
    job.sendLines(List.of("line"));

    assertThat(job.readLines()).containsExactly("line");
  }

  @Test
  void aDelayedRestoreDoesNotDeleteTheJobThatARepeatHasStarted() {
    job.backUpJob(repository);
    job.changeJob(ChangeJob.Action.DELETE);
    SimulatedProcess client = job.cluster.startClient(Permission.ADMIN);
    BooleanSupplier hasJob =
        () -> job.cluster.getServers().get(0).getView().findJob(CopyJobDriver.JOB).isPresent();
    assertThat(simulator.runUntil(() -> !hasJob.getAsBoolean(), Duration.ofMinutes(1))).isTrue();
    CompletableFuture<?> delayed =
        new BackupClient(
                client,
                new Messenger(client),
                job.cluster.getServers().stream().map(SimulatedNode::getAddress).toList(),
                repository,
                call -> client.getMainLoop().schedule(Duration.ofMinutes(1).toNanos(), call))
            .restoreJob(Optional.empty(), CopyJobDriver.JOB, false);
    assertThat(simulator.runUntil(hasJob, Duration.ofMinutes(2))).isTrue();
    job.restoreJob(repository, false);
    job.sendLines(List.of("line"));
    store.listObjects("chunks").keySet().forEach(name -> store.deleteObject("chunks", name));

    assertThatThrownBy(() -> simulator.await(delayed, Duration.ofMinutes(10)))
        .hasMessageContaining("is missing");

    assertThat(job.readLines()).containsExactly("line");
  }

  private void upgradeJob(String jarContent) {
    job.awaitResult(
        job.admin.upgradeJob(
            CopyJobDriver.JOB, Bytes.encodeUtf8(jarContent), UpgradeOptions.DEFAULT));
  }

  private void restoreJob(String backupId, String jobName) {
    job.awaitResult(
        job.cluster
            .startBackupClient(repository)
            .restoreJob(Optional.of(backupId), jobName, false));
  }

  private void assertBackupIsRefused(String jobName) {
    assertThatThrownBy(
            () -> job.awaitResult(job.cluster.startBackupClient(repository).backUpJob(jobName)))
        .hasMessageContaining("give each job its own location");
  }
}
