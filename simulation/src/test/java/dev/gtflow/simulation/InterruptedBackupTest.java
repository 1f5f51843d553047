package dev.gtflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.client.backup.BackupClient;
import dev.gtflow.client.backup.BackupManifest;
import dev.gtflow.client.backup.BackupRepository;
import dev.gtflow.protocol.admin.ChangeJob;
import dev.gtflow.protocol.admin.ChangeNode;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.simulator.Simulator;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Backups and restores that are paused or killed while other commands run. */
class InterruptedBackupTest {
  private final Simulator simulator = new Simulator(1);
  private final CopyJobDriver job = new CopyJobDriver(simulator, "");
  private final MemoryStore store = new MemoryStore();
  private final BackupRepository repository = new BackupRepository(store);
  private final Deque<Runnable> waitingCalls = new ArrayDeque<>();

  @BeforeEach
  void deployJob() {
    job.deployJob(Map.of());
    job.sendLines(List.of("first"));
  }

  @Test
  void theLaterCutIsTheLatestBackup() throws IOException {
    CompletableFuture<BackupClient.Result> earlier = startBackupWithoutManifest();
    job.sendLines(List.of("second"));
    String laterId = job.backUpJob(repository).id();
    runCallsUntil(earlier::isDone);

    assertThat(repository.listBackupIds()).containsExactly(earlier.join().manifest().id(), laterId);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aSilentServerCostsARestoreOneTimeoutForAllOfItsTasks(int serverIndex) {
    int taskCount = 90;
    job.changeJob(ChangeJob.Action.DELETE);
    job.awaitResult(
        job.admin.deployJob(
            CopyJobDriver.JOB,
            Bytes.encodeUtf8("jar"),
            new DeployOptions(Map.of(), Optional.of(taskCount), Map.of(), true, Map.of())));
    // Enough for each task to write a block, and so to have a second log.
    job.sendLines(CopyJobDriver.createLines("x".repeat(20_000), 2000));
    assertThat(job.backUpJob(repository).cut().logs()).hasSizeGreaterThan(3 * taskCount / 2);
    job.changeJob(ChangeJob.Action.DELETE);
    CompletableFuture<BackupManifest> restore =
        createPausedClient().restoreJob(Optional.empty(), CopyJobDriver.JOB, false);
    // The backup begins with the checkpoint logs of one server's tasks, whose owners get cached.
    for (int callIndex = 0; callIndex < taskCount / 3; callIndex++) {
      runCallsUntil(() -> !waitingCalls.isEmpty());
      waitingCalls.remove().run();
    }
    job.cluster.getServers().get(serverIndex).getProcess().pause();
    long pauseNanos = simulator.nowNanos();

    runCallsUntil(restore::isDone);

    assertThat(Duration.ofNanos(simulator.nowNanos() - pauseNanos))
        .isLessThan(Duration.ofSeconds(15));
    assertThat(job.readLines()).hasSize(2000);
  }

  /** One side runs to its end before each request of the other side in turn. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aDeletionBesideABackupLeavesThatBackupComplete(boolean isDeletionPaused) throws IOException {
    for (int requestIndex = 0; requestIndex < 24; requestIndex++) {
      job.backUpJob(repository);
      job.sendLines(List.of("line-" + requestIndex));
      CompletableFuture<BackupClient.Result> backup = startBackupWithoutManifest();
      Runnable finishBackup = () -> runCallsUntil(backup::isDone);
      Runnable deleteBackups =
          () -> assertThatCode(() -> repository.deleteOldBackups(1)).doesNotThrowAnyException();
      store.scheduleInterruption(requestIndex, isDeletionPaused ? finishBackup : deleteBackups);
      if (isDeletionPaused) {
        deleteBackups.run();
        store.scheduleInterruption(0, () -> {});
      }
      finishBackup.run();
      store.scheduleInterruption(0, () -> {});

      assertThat(repository.openBackup(Optional.empty()).id())
          .isEqualTo(backup.join().manifest().id());
    }
  }

  /** The other job's backup and deletion run before each request of this one in turn. */
  @Test
  void onlyOneOfTwoJobsGetsAnEmptyLocation() throws IOException {
    job.backUpJob(repository);
    job.awaitResult(
        job.cluster.startBackupClient(repository).restoreJob(Optional.empty(), "other", false));
    for (int requestIndex = 0; requestIndex < 24; requestIndex++) {
      for (String directory : List.of("backups", "chunks", "pending")) {
        store.listObjects(directory).keySet().forEach(name -> store.deleteObject(directory, name));
      }
      List<CompletableFuture<BackupClient.Result>> backups =
          new ArrayList<>(List.of(startBackupWithoutManifest()));
      store.scheduleInterruption(
          requestIndex,
          () -> {
            backups.add(job.cluster.startBackupClient(repository).backUpJob("other"));
            assertThat(simulator.runUntil(backups.get(1)::isDone, CopyJobDriver.TIMEOUT)).isTrue();
            assertThatCode(() -> repository.deleteOldBackups(1)).doesNotThrowAnyException();
          });
      runCallsUntil(backups.get(0)::isDone);
      store.scheduleInterruption(0, () -> {});

      backups.removeIf(CompletableFuture::isCompletedExceptionally);
      assertThat(backups).hasSize(1);
      assertThat(repository.listBackupIds()).containsExactly(backups.get(0).join().manifest().id());
      assertThat(repository.openBackup(Optional.empty()).id())
          .isEqualTo(backups.get(0).join().manifest().id());
    }
  }

  @Test
  void aDeletionKeepsTheBackupOfAnotherJobWithTheSameSequenceNumber() throws IOException {
    String id = job.backUpJob(repository).id();
    job.changeJob(ChangeJob.Action.DELETE);
    job.deployJob(Map.of());
    BackupManifest other = job.backUpJob(new BackupRepository(new MemoryStore()));
    store.putObject("backups", other.id(), other.encode());

    repository.deleteOldBackups(1);

    assertThat(repository.openBackup(Optional.of(id)).id()).isEqualTo(id);
  }

  @Test
  void theManifestOfACancelledAndKilledBackupDoesNotTakeTheLocation() throws IOException {
    String id = job.backUpJob(repository).id();
    job.awaitResult(
        job.cluster.startBackupClient(repository).restoreJob(Optional.empty(), "other", false));
    BackupClient otherClient =
        job.cluster.startBackupClient(new BackupRepository(new MemoryStore()));
    BackupManifest cancelled = job.awaitResult(otherClient.backUpJob("other")).manifest();
    store.putObject("backups", cancelled.id(), cancelled.encode());

    assertThat(repository.listBackupIds()).containsExactly(id);
    assertThatThrownBy(
            () -> job.awaitResult(job.cluster.startBackupClient(repository).backUpJob("other")))
        .hasMessageContaining("give each job its own location");

    String nextId = job.backUpJob(repository).id();
    repository.deleteOldBackups(1);
    assertThat(store.listObjects("backups")).containsOnlyKeys(nextId);
    assertThat(store.listObjects("confirmed")).containsOnlyKeys(nextId);
  }

  @Test
  void aDamagedConfirmedManifestStillHidesACancelledOne() throws IOException {
    BackupManifest cancelled = createOtherJobManifest();
    String id = job.backUpJob(repository).id();
    store.putObject("backups", cancelled.id(), cancelled.encode());
    store.putObject("backups", id, Bytes.encodeUtf8("damaged"));

    assertThat(repository.listBackupIds()).containsExactly(id);
  }

  /**
   * Before each request of this backup in turn, the other job's cancelled command writes its
   * manifest and is killed, and that job's next backup runs.
   */
  @Test
  void aCancelledManifestAndItsSuccessorDoNotShareALocationWithAPausedBackup() throws IOException {
    createOtherJobManifest();
    for (int requestIndex = 0; requestIndex < 24; requestIndex++) {
      for (String directory : List.of("backups", "chunks", "pending", "confirmed")) {
        store.listObjects(directory).keySet().forEach(name -> store.deleteObject(directory, name));
      }
      List<CompletableFuture<BackupClient.Result>> backups =
          new ArrayList<>(List.of(startBackupWithoutManifest()));
      store.scheduleInterruption(
          requestIndex,
          () -> {
            BackupManifest cancelled = backUpOtherJobElsewhere();
            store.putObject("backups", cancelled.id(), cancelled.encode());
            backups.add(job.cluster.startBackupClient(repository).backUpJob("other"));
            assertThat(simulator.runUntil(backups.get(1)::isDone, CopyJobDriver.TIMEOUT)).isTrue();
          });
      runCallsUntil(backups.get(0)::isDone);
      store.scheduleInterruption(0, () -> {});
      repository.deleteOldBackups(1);

      backups.removeIf(CompletableFuture::isCompletedExceptionally);
      assertThat(backups).as("request %d", requestIndex).hasSize(1);
      assertThat(repository.openBackup(Optional.empty()).id())
          .isEqualTo(backups.get(0).join().manifest().id());
    }
  }

  @Test
  void aBackupIsRefusedIfItsPredecessorProvesCancelledMeanwhile() throws IOException {
    BackupManifest confirmed = createOtherJobManifest();
    store.deleteObject("confirmed", job.backUpJob(repository).id());
    job.sendLines(List.of("second"));
    CompletableFuture<BackupClient.Result> backup = startBackupWithoutManifest();
    store.putObject("backups", confirmed.id(), confirmed.encode());
    store.putObject("confirmed", confirmed.id(), Bytes.EMPTY);

    runCallsUntil(backup::isDone);

    assertThatThrownBy(backup::join).hasMessageContaining("give each job its own location");
    assertThat(repository.listBackupIds()).containsExactly(confirmed.id());
  }

  @Test
  void aBackupAvoidsTheChunksThatAKilledDeletionHasAnnounced() throws IOException {
    BackupManifest first = job.backUpJob(repository);
    Set<String> names = store.listObjects("chunks").keySet();
    store.putObject(
        "deletions",
        first.cut().timeMillis() + "_" + "0".repeat(36),
        Bytes.encodeUtf8(String.join("\n", names)));
    job.backUpJob(repository);
    names.forEach(name -> store.deleteObject("chunks", name));
    repository.deleteOldBackups(1);

    job.changeJob(ChangeJob.Action.DELETE);
    job.restoreJob(repository, false);
    assertThat(job.readLines()).containsExactly("first");
  }

  @Test
  void aBackupFailsIfItsLocationHangs() {
    CompletableFuture<BackupClient.Result> backup = startBackupWithoutManifest();

    assertThatThrownBy(() -> simulator.await(backup, Duration.ofMinutes(11)))
        .hasMessageContaining("has not completed a request");
  }

  @Test
  void anUnfinishedRestoreBlocksNoDrainAndContinuesAfterTheNextBackup() {
    String firstId = job.backUpJob(repository).id();
    createPausedClient().restoreJob(Optional.empty(), "restored", false);
    runCallsUntil(() -> job.cluster.getServers().get(0).getView().findJob("restored").isPresent());
    job.backUpJob(repository);

    for (SimulatedNode server : job.cluster.getServers()) {
      job.awaitResult(
          job.admin.changeNode(server.getId(), ChangeNode.Action.DRAIN, CopyJobDriver.TIMEOUT));
      server.restartProcess();
      job.awaitResult(job.cluster.waitUntilServersConnected());
    }

    assertThat(
            job.awaitResult(
                    job.cluster
                        .startBackupClient(repository)
                        .restoreJob(Optional.empty(), "restored", false))
                .id())
        .isEqualTo(firstId);
  }

  /** Clones the job as "other", and returns the clone's first manifest. */
  private BackupManifest createOtherJobManifest() {
    BackupRepository source = new BackupRepository(new MemoryStore());
    job.backUpJob(source);
    job.awaitResult(
        job.cluster.startBackupClient(source).restoreJob(Optional.empty(), "other", false));
    return backUpOtherJobElsewhere();
  }

  private BackupManifest backUpOtherJobElsewhere() {
    BackupClient client = job.cluster.startBackupClient(new BackupRepository(new MemoryStore()));
    return job.awaitResult(client.backUpJob("other")).manifest();
  }

  /** Returns when the backup has written a new chunk. */
  private CompletableFuture<BackupClient.Result> startBackupWithoutManifest() {
    int chunkCount = store.listObjects("chunks").size();
    CompletableFuture<BackupClient.Result> backup =
        createPausedClient().backUpJob(CopyJobDriver.JOB);
    runCallsUntil(() -> store.listObjects("chunks").size() > chunkCount);
    return backup;
  }

  /** Only {@link #runCallsUntil} runs this client's calls to the repository. */
  private BackupClient createPausedClient() {
    SimulatedProcess client = job.cluster.startClient(Permission.ADMIN);
    return new BackupClient(
        client,
        new Messenger(client),
        job.cluster.getServers().stream().map(SimulatedNode::getAddress).toList(),
        new BackupRepository(store),
        waitingCalls::add);
  }

  private void runCallsUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      Optional.ofNullable(waitingCalls.poll()).ifPresent(Runnable::run);
      assertThat(
              simulator.runUntil(
                  () -> condition.getAsBoolean() || !waitingCalls.isEmpty(), CopyJobDriver.TIMEOUT))
          .isTrue();
    }
  }
}
