package dev.gtflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.Guarantee;
import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Key;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.operator.Output;
import dev.gtflow.client.AsyncProducer;
import dev.gtflow.client.backup.BackupClient;
import dev.gtflow.client.backup.BackupRepository;
import dev.gtflow.control.ControlSettings;
import dev.gtflow.protocol.admin.ChangeJob;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.env.DiskFile;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.checkpoint.CheckpointLimits;
import dev.gtflow.runtime.run.compaction.RunSettings;
import dev.gtflow.runtime.sink.SinkSettings;
import dev.gtflow.runtime.source.SourceSettings;
import dev.gtflow.runtime.spec.TaskSettings;
import dev.gtflow.simulator.SimulatedDisk;
import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.simulator.Simulator;
import dev.gtflow.storage.StorageSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Backups and disk use of a job whose state is ten times the memory limit. */
class LargeStateTest {
  private static final int KEY_COUNT = 3000;
  private static final int VALUE_BYTES = 10_000;
  private static final long LIVE_BYTES = (long) KEY_COUNT * VALUE_BYTES;
  private static final Key<String> KEY = Key.ofString("key");
  private static final Output<String> OUTPUT = new Output<>("out", Codecs.STRING);

  private final Simulator simulator = new Simulator(1);
  private final MemoryStore store = new MemoryStore();
  private final BackupRepository repository = new BackupRepository(store);
  private final DeployedJob job =
      new DeployedJob(
          simulator,
          createShape(),
          this::defineJob,
          new DeployOptions(Map.of(), Optional.of(1), Map.of(), true, Map.of()));
  private final AsyncProducer producer = job.openProducer("in");
  private boolean isDeleting;

  @Test
  void aRepeatedBackupCopiesOnlyNewRuns() {
    updateKeys(KEY_COUNT);
    // The merges that are due would write new runs.
    simulator.runFor(Duration.ofMinutes(5));
    long firstBytes = backUpJob().copiedBytes();
    updateKeys(KEY_COUNT / 50);

    assertThat(firstBytes).isGreaterThan(LIVE_BYTES);
    assertThat(backUpJob().copiedBytes()).isLessThan(firstBytes / 10);
  }

  @Test
  void copiedRunsAreFreedWhileTheRestOfTheirLogIsPinned() {
    updateKeys(KEY_COUNT);
    List<String> extents = listBaseExtents();
    Deque<Runnable> calls = new ArrayDeque<>();
    SimulatedProcess client = job.getCluster().startClient(Permission.ADMIN);
    CompletableFuture<BackupClient.Result> backup =
        new BackupClient(
                client,
                new Messenger(client),
                job.getCluster().getServers().stream().map(SimulatedNode::getAddress).toList(),
                repository,
                calls::add)
            .backUpJob("job");
    // The base is the longest log, so its first chunk waits while the other logs end.
    for (int i = 0; i < 1000 && countFullChunks() == 0; i++) {
      Optional.ofNullable(calls.poll()).ifPresent(Runnable::run);
      simulator.runFor(Duration.ofMillis(100));
    }

    updateKeys(KEY_COUNT);

    assertThat(backup).isNotDone();
    assertThat(extents)
        .filteredOn(listBaseExtents()::contains)
        .hasSizeBetween(1, extents.size() * 3 / 4);
    while (!backup.isDone()) {
      Optional.ofNullable(calls.poll()).ifPresent(Runnable::run);
      simulator.runFor(Duration.ofMillis(100));
    }
    simulator.await(job.startChange(ChangeJob.Action.DELETE), DeployedJob.TIMEOUT);
    simulator.await(
        job.getCluster().startBackupClient(repository).restoreJob(Optional.empty(), "job", false),
        DeployedJob.TIMEOUT);
    sendKeys(job.openProducer("in"), 2 * KEY_COUNT);
    assertEachKeyWasUpdatedTwice();
  }

  @Test
  void fullDisksPauseInputWithACauseAndLoseNothing() {
    job.getCluster().getServers().forEach(server -> server.getDisk().setCapacityBytes(LIVE_BYTES));
    appendKeys(producer, 2 * KEY_COUNT);
    simulator.runFor(Duration.ofSeconds(60));

    assertThat(job.getSummary().stallCause()).contains("disk is full");
    assertThat(job.readSink("out", Codecs.STRING)).hasSizeLessThan(KEY_COUNT);

    job.getCluster()
        .getServers()
        .forEach(server -> server.getDisk().setCapacityBytes(10 * LIVE_BYTES));
    updateKeys(0);
    assertEachKeyWasUpdatedTwice();
  }

  @Test
  void sinksAreReadableAfterAFailoverOnFullDisks() {
    simulator.await(job.startRepartition(Optional.of(3), Map.of()), DeployedJob.TIMEOUT);
    job.getCluster().getServers().forEach(server -> server.getDisk().setCapacityBytes(LIVE_BYTES));
    appendKeys(producer, 2 * KEY_COUNT);
    simulator.runFor(Duration.ofSeconds(60));
    List<String> records = job.readSink("out", Codecs.STRING);

    job.getCluster().getServers().get(0).getProcess().losePower();
    simulator.runFor(Duration.ofSeconds(30));

    assertThat(job.readSink("out", Codecs.STRING)).hasSizeGreaterThanOrEqualTo(records.size());
    job.getCluster()
        .getServers()
        .forEach(server -> server.getDisk().setCapacityBytes(10 * LIVE_BYTES));
    updateKeys(0);
    assertEachKeyWasUpdatedTwice();
  }

  @Test
  void deletedStateFreesTheDisksWithinTwoMinutes() {
    updateKeys(KEY_COUNT);
    isDeleting = true;
    updateKeys(KEY_COUNT);
    simulator.runFor(Duration.ofSeconds(90));

    assertThat(measureRunBytes()).isLessThan(LIVE_BYTES / 10);
  }

  @Test
  void aSplitFreesTheParentsRunsWithinAMinute() {
    updateKeys(KEY_COUNT);
    updateKeys(KEY_COUNT);
    simulator.await(job.startRepartition(Optional.of(2), Map.of()), DeployedJob.TIMEOUT);
    simulator.runFor(Duration.ofSeconds(60));

    assertThat(measureRunBytes()).isBetween(LIVE_BYTES, LIVE_BYTES * 6 / 5);
  }

  private void assertEachKeyWasUpdatedTwice() {
    assertThat(
            job.readSink("out", Codecs.STRING).stream()
                .collect(Collectors.groupingBy(version -> version, Collectors.counting())))
        .isEqualTo(Map.of("0", (long) KEY_COUNT, "1", (long) KEY_COUNT));
  }

  private long measureRunBytes() {
    SimulatedDisk disk = job.getCluster().getServers().get(0).getDisk();
    long byteCount = 0;
    for (String path : disk.listAllFiles()) {
      if (path.contains("_STATE_")) {
        try (DiskFile file = disk.openExisting(path)) {
          byteCount += file.getSize();
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
    }
    return byteCount;
  }

  private BackupClient.Result backUpJob() {
    return simulator.await(
        job.getCluster().startBackupClient(repository).backUpJob("job"), DeployedJob.TIMEOUT);
  }

  private long countFullChunks() {
    return store.listObjects("chunks").values().stream().filter(size -> size >= 8 << 20).count();
  }

  private List<String> listBaseExtents() {
    return job.getCluster().getServers().get(0).getDisk().listAllFiles().stream()
        .filter(path -> path.contains("_STATE_0_") && path.endsWith(".extent"))
        .toList();
  }

  private void updateKeys(int keyCount) {
    sendKeys(producer, keyCount);
    simulator.runFor(Duration.ofSeconds(5));
  }

  private void sendKeys(AsyncProducer sender, int recordCount) {
    appendKeys(sender, recordCount);
    simulator.await(sender.flush(), DeployedJob.TIMEOUT);
    job.flushChannels();
  }

  private static void appendKeys(AsyncProducer sender, int recordCount) {
    sender.append(
        IntStream.range(0, recordCount)
            .mapToObj(index -> Bytes.encodeUtf8("key-" + index % KEY_COUNT))
            .toList());
  }

  private static ClusterShape createShape() {
    TaskSettings tasks = TaskSettings.DEFAULT;
    CheckpointLimits limits = tasks.checkpointLimits();
    return new ClusterShape(
        3,
        0,
        1,
        true,
        ControlSettings.DEFAULT_FAILURE_TIMEOUT,
        StorageSettings.DEFAULT.withJournalFileBytes(4 << 20),
        new TaskSettings(
            tasks.sourceCheckpointInterval(),
            tasks.downstreamCheckpointInterval(),
            tasks.retainedOutputBytes(),
            tasks.creditBudgetBytes(),
            tasks.reservedCreditBytes(),
            tasks.wakeUpBytes(),
            new CheckpointLimits(
                limits.maxEntryBytes(),
                limits.minDeltaBytes(),
                new RunSettings(4 << 10, 8 << 10, 64 << 10, 2 << 20, 4, 1 << 20)),
            LIVE_BYTES / 10),
        SourceSettings.DEFAULT,
        SinkSettings.DEFAULT);
  }

  /** Emits how often each line has occurred before. */
  private void defineJob(Pipeline pipeline, JobParameters unused) {
    var type = Guarantee.unordered().exactlyOnce();
    pipeline
        .readLines("in")
        .keyBy(KEY, Object::toString)
        .process(
            "store",
            type,
            context -> {
              var state = context.getValueState("value", Codecs.BYTES);
              var output = context.getEmitter(OUTPUT);
              return line -> {
                byte[] value = state.getOrDefault(new byte[VALUE_BYTES]).clone();
                output.emit(Integer.toString(value[0]++));
                if (isDeleting) {
                  state.clear();
                } else {
                  state.set(value);
                }
              };
            },
            OUTPUT)
        .get(OUTPUT)
        .writeTo("out", type);
  }
}
