package dev.gtflow.server.admin;

import dev.gtflow.api.Job;
import dev.gtflow.api.Jobs;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.internal.plan.LoadedJob;
import dev.gtflow.client.AsyncProducer;
import dev.gtflow.client.AsyncReader;
import dev.gtflow.client.AsyncStateReader;
import dev.gtflow.client.Cursor;
import dev.gtflow.client.KeyState;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.client.ReaderOptions;
import dev.gtflow.client.admin.AdminClient;
import dev.gtflow.client.admin.StateDirectory;
import dev.gtflow.client.route.ClusterConnection;
import dev.gtflow.control.ControlSettings;
import dev.gtflow.protocol.admin.ClusterStatus;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.admin.JobSummary;
import dev.gtflow.protocol.admin.UpgradeOptions;
import dev.gtflow.protocol.cluster.JobState;
import dev.gtflow.protocol.cluster.NodeProfile;
import dev.gtflow.protocol.cluster.NodeRole;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.ServerAddress;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.spec.TaskSettings;
import dev.gtflow.server.Node;
import dev.gtflow.server.NodeSettings;
import dev.gtflow.simulator.SimulatedDisk;
import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.simulator.Simulator;
import dev.gtflow.storage.StorageSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/** Three simulated servers that load any intact {@link #JAR} as a {@link SumJob}, and a client. */
public final class AdminCluster {
  public static final String JOB = "sums";
  static final Duration TIMEOUT = Duration.ofMinutes(4);

  /** Spans several upload chunks and several log entries. */
  static final Bytes JAR = Bytes.encodeUtf8("0123456789a".repeat(100_000));

  public final Simulator simulator;
  final AdminClient admin;

  /** Retains all loaded code, as a thread of the job would. */
  final List<LoadedJob> loadedJobs = new ArrayList<>();

  private final List<ServerAddress> servers =
      Stream.of("a", "b", "c").map(id -> new ServerAddress(id, new Peer(id, 7400))).toList();
  private final Map<String, SimulatedProcess> processes = new TreeMap<>();
  private final Map<String, Node> nodes = new TreeMap<>();
  private final Map<String, NodeProfile> profiles = new TreeMap<>();
  private final TaskSettings taskSettings;
  private final Job job;

  public AdminCluster(long seed) {
    this(seed, TaskSettings.DEFAULT);
  }

  AdminCluster(long seed, TaskSettings taskSettings) {
    this(seed, taskSettings, unused -> new SumJob());
  }

  AdminCluster(long seed, TaskSettings taskSettings, Function<Simulator, Job> jobFactory) {
    this(seed, taskSettings, jobFactory, NodeProfile.DEFAULT);
  }

  AdminCluster(
      long seed,
      TaskSettings taskSettings,
      Function<Simulator, Job> jobFactory,
      NodeProfile profile) {
    servers.forEach(server -> profiles.put(server.nodeId(), profile));
    this.taskSettings = taskSettings;
    simulator = new Simulator(seed);
    job = jobFactory.apply(simulator);
    servers.forEach(server -> startNode(server.nodeId(), simulator.createDisk()));
    admin = createAdmin(Permission.ADMIN);

    simulator.runFor(Duration.ofSeconds(10));
  }

  AdminClient createAdmin(Permission permission) {
    SimulatedProcess client = simulator.startClient(permission);
    return new AdminClient(client, new Messenger(client), listAddresses());
  }

  public SimulatedProcess getProcess(String nodeId) {
    return processes.get(nodeId);
  }

  void restartNode(String nodeId, NodeProfile profile) {
    profiles.put(nodeId, profile);
    restartNode(nodeId);
  }

  Node getNode(String nodeId) {
    return nodes.get(nodeId);
  }

  void restartNode(String nodeId) {
    getProcess(nodeId).kill();
    startNode(nodeId, getProcess(nodeId).getDisk());
  }

  /** Restarts a node on {@code disk}, with a wall clock that is wrong from its first reading. */
  void restartNode(String nodeId, SimulatedDisk disk, Duration clockError) {
    getProcess(nodeId).kill();
    startNode(nodeId, disk);
    getProcess(nodeId).stepWallClock(clockError);
  }

  public <T> T awaitResult(CompletableFuture<T> future) {
    return simulator.await(future, TIMEOUT);
  }

  public CompletableFuture<Void> deployJob(Map<String, String> parameters) {
    return deployJob(parameters, Optional.empty());
  }

  public CompletableFuture<Void> deployJob(
      Map<String, String> parameters, Optional<Integer> partitionCount) {
    return admin.deployJob(
        JOB, JAR, new DeployOptions(parameters, partitionCount, Map.of(), true, Map.of()));
  }

  CompletableFuture<Void> upgradeJob(Map<String, String> parameters) {
    return admin.upgradeJob(JOB, JAR, new UpgradeOptions(parameters, Map.of(), false));
  }

  public ClusterStatus getStatus() {
    return awaitResult(admin.getStatus());
  }

  long sumMetric(String name) {
    return nodes.values().stream()
        .flatMap(node -> node.getMetrics().collectSamples().stream())
        .filter(sample -> sample.name().equals(name))
        .mapToLong(sample -> (long) sample.value())
        .sum();
  }

  JobState getJobState() {
    return nodes.get("a").getControl().getClusterView().findJob(JOB).orElseThrow().state();
  }

  JobSummary getJob() {
    return getStatus().findJob(JOB).orElseThrow();
  }

  public CompletableFuture<Void> sendLines(String... lines) {
    ClusterConnection connection = createConnection(Permission.PRODUCE);
    return CompletableFuture.supplyAsync(
            () -> new AsyncProducer(connection, JOB, "lines", ProducerOptions.DEFAULT),
            connection.getLoop())
        .thenCompose(
            producer ->
                producer
                    .whenOpen()
                    .thenRun(
                        () -> producer.append(Stream.of(lines).map(Bytes::encodeUtf8).toList()))
                    .thenCompose(appended -> producer.flush())
                    .thenRun(producer::close));
  }

  /** Flushes the job, and returns each key's latest total. */
  Map<String, Long> flushAndReadTotals() {
    awaitResult(admin.flushJob(JOB, TIMEOUT));
    return readTotals("sums");
  }

  Map<String, Long> readTotals(String sink) {
    Map<String, Long> totals = new TreeMap<>();
    readSink(sink, SumJob.Sum.class).forEach(sum -> totals.put(sum.key(), sum.total()));
    return totals;
  }

  <T extends Record> List<T> readSink(String sink, Class<T> type) {
    return readPage(sink, type, Optional.empty()).records();
  }

  record Page<T>(List<T> records, Cursor cursor) {}

  <T extends Record> Page<T> readPage(String sink, Class<T> type, Optional<Cursor> cursor) {
    ClusterConnection connection = createConnection(Permission.READ);
    EventLoop loop = connection.getLoop();
    AsyncReader reader =
        awaitResult(
            CompletableFuture.supplyAsync(
                () -> new AsyncReader(connection, JOB, sink, new ReaderOptions(false, cursor)),
                loop));
    List<T> records =
        Stream.generate(
                () ->
                    awaitResult(
                        CompletableFuture.supplyAsync(reader::readNext, loop)
                            .thenCompose(batch -> batch)))
            .takeWhile(Optional::isPresent)
            .flatMap(batch -> batch.get().decode(Codecs.ofRecord(type)).stream())
            .toList();
    loop.execute(reader::close);
    return new Page<>(records, Cursor.decode(reader.getCursor().encode()));
  }

  public ClusterConnection createConnection(Permission permission) {
    SimulatedProcess client = simulator.startClient(permission);
    return new ClusterConnection(client, new Messenger(client), listAddresses());
  }

  private List<Peer> listAddresses() {
    return servers.stream().map(ServerAddress::address).toList();
  }

  private void startNode(String nodeId, SimulatedDisk disk) {
    SimulatedProcess process = simulator.startNode(new Peer(nodeId, 7400), disk);
    processes.put(nodeId, process);
    ControlSettings control =
        new ControlSettings(
            nodeId,
            nodeId,
            NodeRole.SERVER,
            servers,
            ControlSettings.DEFAULT_FAILURE_TIMEOUT,
            1,
            "",
            "",
            profiles.getOrDefault(nodeId, NodeProfile.DEFAULT));
    NodeSettings settings =
        new NodeSettings(
            control, StorageSettings.DEFAULT.withJournalFileBytes(1 << 20), taskSettings);
    process
        .getMainLoop()
        .execute(
            () -> {
              Node node = new Node(process, settings, this::loadJob);
              nodes.put(nodeId, node);
              node.start();
            });
  }

  private LoadedJob loadJob(Bytes jar, Map<String, String> parameters) {
    if (!jar.equals(JAR)) {
      throw new NoClassDefFoundError("example/Missing");
    }
    LoadedJob loaded = Jobs.build(job, parameters);
    loadedJobs.add(loaded);
    return loaded;
  }

  /** Queries one key with a new reader. */
  public CompletableFuture<KeyState> readState(String stageName, String key) {
    return readState(admin.getStateDirectory(), stageName, key);
  }

  public static CompletableFuture<KeyState> readState(
      StateDirectory directory, String stageName, String key) {
    return CompletableFuture.completedFuture(
            new AsyncStateReader(directory, JOB, stageName, List.of()))
        .thenComposeAsync(reader -> reader.readState(key), directory.loop());
  }
}
