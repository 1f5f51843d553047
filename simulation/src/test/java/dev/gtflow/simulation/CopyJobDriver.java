package dev.gtflow.simulation;

import static dev.gtflow.api.Guarantee.unordered;
import static java.util.Objects.requireNonNull;

import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Jobs;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import dev.gtflow.client.AsyncProducer;
import dev.gtflow.client.AsyncReader;
import dev.gtflow.client.Cursor;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.client.ReaderOptions;
import dev.gtflow.client.TimeCursors;
import dev.gtflow.client.admin.AdminClient;
import dev.gtflow.client.backup.BackupManifest;
import dev.gtflow.client.backup.BackupRepository;
import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.control.ControlSettings;
import dev.gtflow.protocol.admin.ChangeJob;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.simulator.Simulator;
import dev.gtflow.storage.StorageSettings;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A simulated cluster of three servers, and the clients of a job that copies lines to a sink. */
final class CopyJobDriver {
  static final String JOB = "job";
  static final String SINK = "out";
  static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final Bytes JAR = Bytes.encodeUtf8("jar");

  final SimulatedCluster cluster;
  final AdminClient admin;
  private final Simulator simulator;
  private boolean isFailing;
  private int producerCount;

  /** The clusters of one simulator differ in {@code hostPrefix}. */
  CopyJobDriver(Simulator simulator, String hostPrefix) {
    this(simulator, hostPrefix, server -> {});
  }

  CopyJobDriver(Simulator simulator, String hostPrefix, Consumer<SimulatedNode> serverSetup) {
    this.simulator = simulator;
    cluster =
        new SimulatedCluster(
            simulator,
            ClusterShape.createDefault(3, ControlSettings.DEFAULT_FAILURE_TIMEOUT)
                .withStorage(StorageSettings.DEFAULT.withJournalFileBytes(4 << 20)),
            (jar, parameters) -> Jobs.build(this::defineJob, parameters),
            hostPrefix);
    cluster.getServers().forEach(serverSetup);
    admin = cluster.startAdminClient();
    awaitResult(cluster.waitUntilServersConnected());
  }

  static List<String> createLines(String prefix, int lineCount) {
    return IntStream.range(0, lineCount).mapToObj(index -> prefix + index).toList();
  }

  <T> T awaitResult(CompletableFuture<T> future) {
    return simulator.await(future, TIMEOUT);
  }

  /** Deploys the job with one partition. */
  void deployJob(Map<String, Long> retentionMillis) {
    awaitResult(
        admin.deployJob(
            JOB,
            JAR,
            new DeployOptions(Map.of(), Optional.of(1), Map.of(), true, retentionMillis)));
  }

  void changeJob(ChangeJob.Action action) {
    awaitResult(admin.changeJob(JOB, action));
  }

  /** While {@code isFailing}, any line suspends the task. */
  void setFailing(boolean isFailing) {
    this.isFailing = isFailing;
  }

  AsyncProducer openProducer(ProducerOptions options) {
    AsyncProducer producer =
        new AsyncProducer(
            cluster.connect(cluster.startClient(Permission.PRODUCE)), JOB, "in", options);
    awaitResult(producer.whenOpen());
    return producer;
  }

  AsyncProducer sendLines(List<String> lines) {
    AsyncProducer producer =
        openProducer(
            ProducerOptions.DEFAULT.withProducerId(
                cluster.getServers().get(0) + "-" + producerCount++));
    producer.append(lines.stream().map(Bytes::encodeUtf8).toList());
    awaitResult(producer.flush());
    return producer;
  }

  List<String> readLines() {
    return readLines(openReader(ReaderOptions.TO_END));
  }

  List<String> readLinesAfter(Cursor cursor) {
    return readLines(openReader(ReaderOptions.TO_END.withCursor(cursor)));
  }

  Cursor findEndCursor() {
    AsyncReader reader = openReader(ReaderOptions.TO_END);
    readLines(reader);
    return reader.getCursor();
  }

  Cursor findCursor(long timeMillis) {
    return awaitResult(
        TimeCursors.findCursor(watchRoutes(), SINK, Instant.ofEpochMilli(timeMillis)));
  }

  RouteWatcher watchRoutes() {
    return awaitResult(
        cluster.connect(cluster.startClient(Permission.ADMIN)).watchRoutes(JOB).whenResolved());
  }

  BackupManifest backUpJob(BackupRepository repository) {
    return awaitResult(cluster.startBackupClient(repository).backUpJob(JOB)).manifest();
  }

  BackupManifest restoreJob(BackupRepository repository, boolean isStopped) {
    return awaitResult(
        cluster.startBackupClient(repository).restoreJob(Optional.empty(), JOB, isStopped));
  }

  /** Returns the owner of the sink's first partition. */
  SimulatedNode findOwner() {
    RouteWatcher routes = watchRoutes();
    TaskId task = routes.listTasks(routes.getSink(SINK).getCurrentGeneration().groupId()).get(0);
    Peer address = requireNonNull(routes.findOwner(task)).address();
    return cluster.getServers().stream()
        .filter(server -> server.getAddress().equals(address))
        .findAny()
        .orElseThrow();
  }

  List<SimulatedNode> listOtherServers(SimulatedNode excluded) {
    return cluster.getServers().stream().filter(server -> !server.equals(excluded)).toList();
  }

  void restartServers() {
    cluster.getServers().forEach(SimulatedNode::restartProcess);
    awaitResult(cluster.waitUntilServersConnected());
  }

  private AsyncReader openReader(ReaderOptions options) {
    return new AsyncReader(
        cluster.connect(cluster.startClient(Permission.READ)), JOB, SINK, options);
  }

  private List<String> readLines(AsyncReader reader) {
    return Stream.generate(() -> awaitResult(reader.readNext()))
        .takeWhile(Optional::isPresent)
        .flatMap(batch -> batch.orElseThrow().decode(Codecs.STRING).stream())
        .toList();
  }

  private void defineJob(Pipeline pipeline, JobParameters unused) {
    pipeline
        .readLines("in")
        .filter("check", this::checkLine)
        .writeTo(SINK, unordered().exactlyOnce());
  }

  private boolean checkLine(Text line) {
    if (isFailing) {
      throw new IllegalStateException("cannot process " + line);
    }
    return true;
  }
}
