package dev.gtflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.client.AsyncReader;
import dev.gtflow.client.Cursor;
import dev.gtflow.client.ReaderOptions;
import dev.gtflow.client.ResumeToken;
import dev.gtflow.client.SinkBatch;
import dev.gtflow.client.admin.AdminClient;
import dev.gtflow.client.backup.BackupRepository;
import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.client.route.TaskCall;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.Disk;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.read.FindOffset;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.FormatLevel;
import dev.gtflow.server.salvage.SinkSalvage;
import dev.gtflow.simulator.SimulatedDisk;
import dev.gtflow.simulator.Simulator;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reopens the disks, cursor and resume token that an earlier release left after a power loss. */
class StoredFormatTest {
  private static final String WRITE_PROPERTY = "gtflow.newFixture";
  private static final String WRITE_BACKUP_PROPERTY = "gtflow.newBackupFixture";
  private static final List<String> BACKUP_DIRECTORIES = List.of("backups", "chunks");
  private static final Path FIXTURE_DIRECTORY = Path.of("src/test/resources/stored-formats");
  private static final String CLIENT_FILE = "clients.properties";
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private record LedgerRead(long stampSum, Cursor cursor) {}

  private final History history = new History();
  private final ProducerInput directInput =
      ChannelTypesSpec.createInput("direct", 1, history, new SplittableRandom(1));
  private final ProducerInput httpInput =
      ChannelTypesSpec.createInput("http", 1, history, new SplittableRandom(2));
  private final List<ProducerInput> inputs = List.of(directInput, httpInput);
  private final Properties clients = new Properties();
  private Simulator simulator;
  private SimulatedCluster cluster;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "version-1.zip",
        "version-2.zip",
        "version-3.zip",
        "version-4.zip",
        "version-5.zip"
      })
  void continuesExactlyFromFixture(String fileName) throws IOException {
    startCluster(2);
    loadFixture(fileName);
    cluster.getServers().forEach(SimulatedNode::ensureRunning);
    assertExactContinuation();
  }

  @ParameterizedTest
  @ValueSource(strings = {"backup-2.zip", "backup-3.zip"})
  void continuesExactlyFromBackup(String fileName) throws IOException {
    startCluster(2);
    MemoryStore store = new MemoryStore();
    try (FileSystem fixture = FileSystems.newFileSystem(FIXTURE_DIRECTORY.resolve(fileName));
        var clientFile = Files.newInputStream(fixture.getPath(CLIENT_FILE))) {
      clients.load(clientFile);
      for (String directory : BACKUP_DIRECTORIES) {
        try (var files = Files.newDirectoryStream(fixture.getPath(directory))) {
          for (Path file : files) {
            store.putObject(
                directory, file.getFileName().toString(), Bytes.wrap(Files.readAllBytes(file)));
          }
        }
      }
    }
    simulator.await(
        cluster
            .startBackupClient(new BackupRepository(store))
            .restoreJob(Optional.empty(), ChannelTypesJob.NAME, false),
        TIMEOUT);
    assertExactContinuation();
  }

  private void assertExactContinuation() {
    inputs.forEach(this::regenerateInput);
    new ReaderClient(cluster, history, ReaderOptions.FOLLOW);
    // Before any producer can send it again.
    awaitAcknowledgedOutput();

    startProducers(Optional.of(ResumeToken.decode(clients.getProperty("token"))));
    simulator.runFor(Duration.ofSeconds(5));
    assertThat(cluster.getServers())
        .extracting(server -> server.getNode().getControl().getMetadata().getFeatureLevel())
        .containsOnly(FormatLevel.CURRENT);
    // The logs now have entries of two format levels.
    cluster.getServers().forEach(SimulatedNode::restartProcess);
    inputs.forEach(ProducerInput::finishInput);
    for (ProducerInput input : inputs) {
      simulator.runUntil(() -> input.findUnacknowledgedInput().isEmpty(), TIMEOUT);
      assertThat(input.findUnacknowledgedInput()).isEmpty();
    }
    awaitAcknowledgedOutput();
    Cursor cursor = Cursor.decode(clients.getProperty("cursor"));
    assertThat(readLedger(ReaderOptions.TO_END).stampSum())
        .isEqualTo(
            getNumber("stampSum") + readLedger(ReaderOptions.TO_END.withCursor(cursor)).stampSum());
  }

  @ParameterizedTest
  @CsvSource({"version-1.zip,3", "version-3.zip,3", "version-3.zip,5"})
  void salvagesAllOutputFromAMajorityOfAFixture(String fileName, int diskCount) throws IOException {
    startCluster(2);
    loadFixture(fileName);
    inputs.forEach(this::regenerateInput);
    SinkSalvage salvage = openSalvage(diskCount);
    List<String> gaps = new ArrayList<>();

    for (Sink sink : Sink.values()) {
      salvage.salvageSink(sink.getName(), batch -> history.recordRead(sink, batch), gaps::add);
    }

    assertThat(gaps).isEmpty();
    assertThat(history.findMissingOutput()).isEmpty();
  }

  @Test
  void recordsWithoutACommitTimeCountAsCommittedAtTheUpgrade() throws IOException {
    startCluster(2);
    loadFixture("version-1.zip");
    cluster.getServers().forEach(SimulatedNode::ensureRunning);
    simulator.runFor(TIMEOUT);
    RouteWatcher routes =
        simulator.await(
            cluster
                .connect(cluster.startClient(Permission.READ))
                .watchRoutes(ChannelTypesJob.NAME)
                .whenResolved(),
            TIMEOUT);
    TaskId retiredTask =
        routes
            .listTasks(routes.getSink(Sink.LEDGER.getName()).generations().get(0).groupId())
            .get(0);
    assertThat(routes.getLayout(retiredTask.groupId()).isSealed()).isTrue();
    FindOffset request =
        new FindOffset(retiredTask, Sink.LEDGER.getName(), simulator.getWallClockMillis());

    assertThat(
            simulator
                .await(
                    TaskCall.start(routes, retiredTask, request, FindOffset.Response.class, 0),
                    TIMEOUT)
                .offset())
        .isPositive()
        .isEqualTo(Cursor.decode(clients.getProperty("cursor")).offsets().get(retiredTask));
  }

  @Test
  void reportsEveryRecordThatSalvageCannotRead() throws IOException {
    startCluster(2);
    loadFixture("version-3.zip");
    List<String> gaps = new ArrayList<>();
    long totalCount = countSalvagedRecords(5, gaps);
    assertThat(countSalvagedRecords(1, gaps)).isZero();
    assertThat(gaps).anyMatch(gap -> gap.contains("from offset 0 on may be missing"));

    gaps.clear();
    for (SimulatedNode server : cluster.getServers()) {
      server.getDisk().listAllFiles().stream()
          .filter(path -> path.startsWith("journal/output/"))
          .forEach(server.getDisk()::loseFile);
    }
    long salvagedCount = countSalvagedRecords(5, gaps);

    assertThat(
            gaps.stream()
                .mapToLong(
                    gap -> Long.parseLong(gap.replaceAll(".*: (\\d+) records are missing.*", "$1")))
                .sum())
        .isPositive()
        .isEqualTo(totalCount - salvagedCount);
  }

  @Test
  @EnabledIfSystemProperty(named = WRITE_PROPERTY, matches = ".+")
  void writeFixture() throws IOException {
    runWorkload();
    cluster.getServers().forEach(server -> server.getProcess().losePower());
    saveAcknowledgedCounts();
    try (FileSystem fixture = createFixture(System.getProperty(WRITE_PROPERTY))) {
      for (SimulatedNode server : cluster.getServers()) {
        writeDisk(server.getDisk().copy(), fixture.getPath(server.getId()));
      }
    }
  }

  @Test
  @EnabledIfSystemProperty(named = WRITE_BACKUP_PROPERTY, matches = ".+")
  void writeBackupFixture() throws IOException {
    runWorkload();
    saveAcknowledgedCounts();
    MemoryStore store = new MemoryStore();
    simulator.await(
        cluster.startBackupClient(new BackupRepository(store)).backUpJob(ChannelTypesJob.NAME),
        TIMEOUT);
    try (FileSystem fixture = createFixture(System.getProperty(WRITE_BACKUP_PROPERTY))) {
      for (String directory : BACKUP_DIRECTORIES) {
        Files.createDirectories(fixture.getPath(directory));
        for (String name : store.listObjects(directory).keySet()) {
          Files.write(fixture.getPath(directory, name), store.getObject(directory, name).toArray());
        }
      }
    }
  }

  private void runWorkload() {
    startCluster(1);
    AdminClient admin = cluster.startAdminClient();
    DeployOptions options =
        ChannelTypesSpec.UNTIMED.drawDeployOptions(cluster.getShape(), simulator.createRandom());
    simulator.await(
        admin.deployJob(ChannelTypesJob.NAME, Bytes.encodeUtf8("jar"), options), TIMEOUT);
    ProducerClient producer = startProducers(Optional.empty());
    simulator.runFor(Duration.ofSeconds(5));
    simulator.await(admin.repartitionJob(ChannelTypesJob.NAME, Optional.of(2), Map.of()), TIMEOUT);
    simulator.runFor(Duration.ofSeconds(4));
    LedgerRead read = readLedger(ReaderOptions.TO_END);
    clients.setProperty("cursor", read.cursor().encode());
    clients.setProperty("stampSum", Long.toString(read.stampSum()));
    clients.setProperty("token", producer.findSavedToken().orElseThrow().encode());
    simulator.runFor(Duration.ofSeconds(2));
  }

  private void saveAcknowledgedCounts() {
    for (ProducerInput input : inputs) {
      assertThat(input.getAcknowledgedCount()).isPositive();
      clients.setProperty(
          input.getProducerId() + ".acknowledged", Integer.toString(input.getAcknowledgedCount()));
    }
  }

  /** Creates an archive that has the clients' state. */
  private FileSystem createFixture(String fileName) throws IOException {
    for (ProducerInput input : inputs) {
      clients.setProperty(input.getProducerId() + ".sent", Integer.toString(input.getLineCount()));
    }
    Path path = FIXTURE_DIRECTORY.resolve(fileName);
    assertThat(path).doesNotExist();
    FileSystem fixture = FileSystems.newFileSystem(path, Map.of("create", true));
    try (var clientFile = Files.newOutputStream(fixture.getPath(CLIENT_FILE))) {
      clients.store(clientFile, null);
    }
    return fixture;
  }

  /** Small limits put snapshots, fragments, sink blocks and several journal files on each disk. */
  private void startCluster(long seed) {
    simulator = new Simulator(seed);
    cluster = new SimulatedCluster(simulator, ClusterShape.createSmallest(5));
  }

  private ProducerClient startProducers(Optional<ResumeToken> token) {
    new HttpProducerClient(simulator, cluster, httpInput).startSending();
    return new ProducerClient(cluster, directInput, simulator.createRandom(), token);
  }

  private void regenerateInput(ProducerInput input) {
    while (input.getLineCount() < getNumber(input.getProducerId() + ".sent")) {
      input.generateLines();
      input.recordAcknowledgments(
          Math.min(input.getLineCount(), getNumber(input.getProducerId() + ".acknowledged")));
    }
  }

  private void awaitAcknowledgedOutput() {
    simulator.runUntil(() -> history.findMissingOutput().isEmpty(), TIMEOUT);
    assertThat(history.findMissingOutput()).as(cluster.describeNodes()).isEmpty();
  }

  private LedgerRead readLedger(ReaderOptions options) {
    AsyncReader reader =
        new AsyncReader(
            cluster.connect(cluster.startClient(Permission.READ)),
            ChannelTypesJob.NAME,
            Sink.LEDGER.getName(),
            options);
    long stampSum =
        Stream.generate(() -> simulator.await(reader.readNext(), TIMEOUT))
            .takeWhile(Optional::isPresent)
            .flatMap(batch -> batch.get().decode(StampedEvent.OUTPUT.codec()).stream())
            .mapToLong(StampedEvent::stamp)
            .sum();
    return new LedgerRead(stampSum, reader.getCursor());
  }

  private long getNumber(String name) {
    return Long.parseLong(clients.getProperty(name));
  }

  static SimulatedDisk readDisk(Simulator simulator, Path directory) throws IOException {
    SimulatedDisk disk = simulator.createDisk();
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        disk.replaceFile(
            directory.relativize(file).toString(), Bytes.wrap(Files.readAllBytes(file)));
      }
    }
    return disk;
  }

  static void writeDisk(SimulatedDisk disk, Path directory) throws IOException {
    for (String name : disk.listAllFiles()) {
      Files.createDirectories(directory.resolve(name).getParent());
      Files.write(directory.resolve(name), disk.readFile(name).orElseThrow().toArray());
    }
  }

  private void loadFixture(String fileName) throws IOException {
    try (FileSystem fixture = FileSystems.newFileSystem(FIXTURE_DIRECTORY.resolve(fileName));
        var clientFile = Files.newInputStream(fixture.getPath(CLIENT_FILE))) {
      clients.load(clientFile);
      for (SimulatedNode server : cluster.getServers()) {
        server.replaceDisk(readDisk(simulator, fixture.getPath(server.getId())));
      }
    }
  }

  private SinkSalvage openSalvage(int diskCount) throws IOException {
    Map<String, Disk> disks = new TreeMap<>();
    cluster
        .getServers()
        .subList(0, diskCount)
        .forEach(server -> disks.put(server.getId(), server.getDisk()));
    return new SinkSalvage(disks, ChannelTypesJob.NAME);
  }

  private long countSalvagedRecords(int diskCount, List<String> gaps) throws IOException {
    List<SinkBatch> batches = new ArrayList<>();
    openSalvage(diskCount).salvageSink(Sink.LEDGER.getName(), batches::add, gaps::add);
    return batches.stream().mapToLong(SinkBatch::recordCount).sum();
  }
}
