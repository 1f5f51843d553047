package dev.gtflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.client.AsyncProducer;
import dev.gtflow.client.Cursor;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.client.ReaderOptions;
import dev.gtflow.client.ResumeToken;
import dev.gtflow.client.backup.BackupClient;
import dev.gtflow.client.backup.BackupManifest;
import dev.gtflow.client.backup.BackupRepository;
import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.client.route.TaskCall;
import dev.gtflow.protocol.admin.ChangeJob;
import dev.gtflow.protocol.admin.JobSummary;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.read.TrimRequest;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.simulator.Simulator;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BackupTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Duration LOAD_DURATION = Duration.ofSeconds(5);

  private final Simulator simulator = new Simulator(1);
  private final Workload workload = new Workload(simulator, ClusterShape.createSmallest(3));
  private final SimulatedCluster cluster = workload.getCluster();
  private final ClusterRestore ledger = new ClusterRestore(simulator, workload);
  private final MemoryStore store = new MemoryStore();
  private final BackupRepository repository = new BackupRepository(store);

  @BeforeEach
  void runLoad() {
    workload.awaitCommand();
    workload.runFor(LOAD_DURATION);
  }

  @Test
  void positionsContinueOnlyIfTheyPrecedeTheCut() {
    ClusterRestore.Read before = ledger.readLedger(ReaderOptions.TO_END);
    ResumeToken tokenBefore = workload.getProducers().get(0).findSavedToken().orElseThrow();
    String backupId = backUpJob().manifest().id();
    workload.runFor(LOAD_DURATION);
    ClusterRestore.Read after = ledger.readLedger(ReaderOptions.TO_END);
    ResumeToken tokenAfter = workload.getProducers().get(0).findSavedToken().orElseThrow();

    deleteJob();
    restoreJob();
    // The new history becomes longer than the lost one.
    ledger.sendRecords(4 * after.events().size());

    List<StampedEvent> continued = new ArrayList<>(before.events());
    continued.addAll(ledger.readLedger(ReaderOptions.TO_END.withCursor(before.cursor())).events());
    assertThat(before.events()).isNotEmpty();
    assertThat(continued).containsExactlyInAnyOrderElementsOf(readEvents());
    assertThatThrownBy(() -> ledger.readLedger(ReaderOptions.TO_END.withCursor(after.cursor())))
        .hasMessageContaining("written after backup " + backupId);
    assertThat(openProducer(tokenBefore).getAcknowledgedCount())
        .isPositive()
        .isEqualTo(tokenBefore.recordCount());
    assertThatThrownBy(() -> openProducer(tokenAfter))
        .hasMessageContaining("restored from backup " + backupId);
  }

  @Test
  void restoresATrimmedAndRepartitionedSink() {
    Cursor cursor = ledger.readLedger(ReaderOptions.TO_END).cursor();
    workload.runFor(LOAD_DURATION);
    workload.awaitOperation(
        "repartition",
        workload.getAdmin().repartitionJob(ChannelTypesJob.NAME, Optional.of(4), Map.of()));
    workload.finishInput(TIMEOUT);
    RouteWatcher routes =
        cluster.connect(cluster.startClient(Permission.ADMIN)).watchRoutes(ChannelTypesJob.NAME);
    simulator.await(
        TaskCall.startAll(
            routes,
            List.copyOf(cursor.offsets().keySet()),
            task ->
                new TrimRequest(
                    task, cursor.sinkName(), cursor.offsets().get(task), Optional.empty()),
            TrimRequest.Response.class),
        TIMEOUT);
    List<StampedEvent> retained = readEvents();

    assertThat(backUpJob().manifest().cut().logs())
        .anyMatch(range -> range.log().name().equals(cursor.sinkName()) && range.firstIndex() > 0);
    deleteJob();
    restoreJob();

    assertThat(readEvents()).isNotEmpty().containsExactlyInAnyOrderElementsOf(retained);
  }

  @Test
  void aRepeatCopiesOnlyWhatIsNewOrMissing() throws IOException {
    backUpJob();
    workload.finishInput(TIMEOUT);
    simulator.runFor(LOAD_DURATION);
    BackupClient.Result second = backUpJob();
    assertThat(second.copiedBytes()).isPositive().isLessThan(second.manifest().computeSizeBytes());
    assertThat(backUpJob().copiedBytes()).isZero();

    BackupManifest.Chunk lost = second.manifest().listChunks().get(0);
    store.deleteObject("chunks", lost.objectName());
    BackupClient.Result last = backUpJob();
    assertThat(last.copiedBytes()).isEqualTo(lost.sizeBytes());

    repository.deleteOldBackups(1);
    assertThat(repository.listBackupIds()).containsExactly(last.manifest().id());
    assertThat(store.listObjects("chunks").keySet())
        .hasSameElementsAs(
            last.manifest().listChunks().stream().map(BackupManifest.Chunk::objectName).toList());
  }

  @Test
  void refusesADamagedBackupAndLeavesNoJob() throws IOException {
    BackupManifest manifest = backUpJob().manifest();
    deleteJob();
    String chunkName = manifest.listChunks().get(manifest.listChunks().size() / 2).objectName();

    flipBit("chunks", chunkName);
    assertThatThrownBy(this::restoreJob).hasMessageContainingAll(chunkName, "checksum");
    assertThat(simulator.await(cluster.startAdminClient().getStatus(), TIMEOUT).jobs()).isEmpty();
    store.deleteObject("chunks", chunkName);
    assertThatThrownBy(this::restoreJob).hasMessageContainingAll(chunkName, "incomplete");
    flipBit("backups", manifest.id());
    assertThatThrownBy(this::restoreJob).hasMessageContainingAll(manifest.id(), "checksum");
    store.deleteObject("backups", manifest.id());
    assertThatThrownBy(this::restoreJob).hasMessageContaining("has no complete backup");
  }

  @Test
  void aRepeatContinuesAnInterruptedRestore() {
    workload.finishInput(TIMEOUT);
    List<StampedEvent> expected = readEvents();
    int logCount = backUpJob().manifest().cut().logs().size();
    deleteJob();
    assertThat(simulator.runUntil(() -> countLogs() == 0, TIMEOUT)).isTrue();

    cluster.startBackupClient(repository).restoreJob(Optional.empty(), ChannelTypesJob.NAME, false);
    assertThat(simulator.runUntil(() -> countLogs() >= logCount / 2, TIMEOUT)).isTrue();
    // Reads of the repository take up to 300 ms, so only some logs have their entries by then.
    simulator.runFor(Duration.ofMillis(100));
    cluster.killClients();
    assertThat(simulator.await(cluster.startAdminClient().getStatus(), TIMEOUT).jobs())
        .extracting(JobSummary::state)
        .containsExactly("deploying");
    cluster.getServers().get(0).restartProcess();
    restoreJob();

    assertThat(readEvents()).containsExactlyInAnyOrderElementsOf(expected);
    assertThatThrownBy(this::restoreJob).hasMessageContaining("already exists");
  }

  private int countLogs() {
    return cluster
        .getServers()
        .get(0)
        .getNode()
        .getControl()
        .getLogCatalog()
        .getSegmentLists()
        .size();
  }

  private BackupClient.Result backUpJob() {
    return simulator.await(
        cluster.startBackupClient(repository).backUpJob(ChannelTypesJob.NAME), TIMEOUT);
  }

  private void restoreJob() {
    simulator.await(
        cluster
            .startBackupClient(repository)
            .restoreJob(Optional.empty(), ChannelTypesJob.NAME, false),
        TIMEOUT);
  }

  private void deleteJob() {
    workload.stopClients();
    simulator.await(
        cluster.startAdminClient().changeJob(ChannelTypesJob.NAME, ChangeJob.Action.DELETE),
        TIMEOUT);
  }

  private List<StampedEvent> readEvents() {
    return ledger.readLedger(ReaderOptions.TO_END).events();
  }

  private AsyncProducer openProducer(ResumeToken token) {
    AsyncProducer producer =
        new AsyncProducer(
            cluster.connect(cluster.startClient(Permission.PRODUCE)),
            ChannelTypesJob.NAME,
            ChannelTypesJob.SOURCE,
            ProducerOptions.DEFAULT.withResumeToken(token));
    simulator.await(producer.whenOpen(), TIMEOUT);
    return producer;
  }

  private void flipBit(String directory, String name) throws IOException {
    byte[] content = store.getObject(directory, name).toArray();
    content[content.length / 2] ^= 1;
    store.putObject(directory, name, Bytes.wrap(content));
  }
}
