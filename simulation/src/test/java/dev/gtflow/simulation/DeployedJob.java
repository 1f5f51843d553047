package dev.gtflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.Job;
import dev.gtflow.api.Jobs;
import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.internal.plan.ExecutionPlan;
import dev.gtflow.client.AsyncProducer;
import dev.gtflow.client.AsyncReader;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.client.ReaderOptions;
import dev.gtflow.client.admin.AdminClient;
import dev.gtflow.client.route.ClusterConnection;
import dev.gtflow.control.ControlSettings;
import dev.gtflow.protocol.admin.ChangeJob;
import dev.gtflow.protocol.admin.ChangeNode;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.admin.JobSummary;
import dev.gtflow.protocol.admin.UpgradeOptions;
import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.range.RangeStep;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.spec.JobDefinitions;
import dev.gtflow.server.relay.NumberedRecords;
import dev.gtflow.server.relay.RelayClient;
import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Any job on a simulated cluster of its own, with its clients. */
final class DeployedJob {
  static final Duration TIMEOUT = Duration.ofSeconds(90);

  private static final String NAME = "job";
  private static final Bytes JAR = Bytes.encodeUtf8("jar");

  private final Simulator simulator;
  private final SimulatedCluster cluster;
  private final AdminClient admin;
  private final Map<String, SimulatedProcess> producerProcesses = new HashMap<>();

  /** Deploys on three servers with the default settings. */
  DeployedJob(Simulator simulator, Job job, DeployOptions options) {
    this(
        simulator,
        ClusterShape.createDefault(3, ControlSettings.DEFAULT_FAILURE_TIMEOUT),
        job,
        options);
  }

  DeployedJob(Simulator simulator, ClusterShape shape, Job job, DeployOptions options) {
    this(
        simulator,
        new SimulatedCluster(simulator, shape, (jar, parameters) -> Jobs.build(job, parameters)),
        options);
  }

  DeployedJob(Simulator simulator, SimulatedCluster cluster, DeployOptions options) {
    this.simulator = simulator;
    this.cluster = cluster;
    admin = cluster.startAdminClient();
    simulator.await(cluster.waitUntilServersConnected(), TIMEOUT);
    simulator.await(admin.deployJob(NAME, JAR, options), TIMEOUT);
  }

  SimulatedCluster getCluster() {
    return cluster;
  }

  ExecutionPlan getPlan() {
    return JobDefinitions.decodeDefinition(getJob()).plan();
  }

  JobInfo getJob() {
    assertThat(simulator.runUntil(() -> cluster.findController().isPresent(), TIMEOUT)).isTrue();
    ClusterView view =
        cluster.findController().orElseThrow().getNode().getControl().getClusterView();
    return view.findJob(NAME).orElseThrow();
  }

  JobSummary getSummary() {
    return simulator.await(admin.getStatus(), TIMEOUT).findJob(NAME).orElseThrow();
  }

  CompletableFuture<Void> startChange(ChangeJob.Action action) {
    return admin.changeJob(NAME, action);
  }

  CompletableFuture<Void> startUpgrade(Map<String, String> parameters) {
    return KeyStatements.upgradeWithUnchangedKeys(
        new UpgradeOptions(parameters, Map.of(), false),
        options -> admin.upgradeJob(NAME, JAR, options));
  }

  CompletableFuture<Void> startUpgrade(UpgradeOptions options) {
    return KeyStatements.upgradeWithUnchangedKeys(options, sent -> admin.upgradeJob(NAME, sent));
  }

  /**
   * Accepts the refusal of a {@code change} behind a suspended task, if the job {@code isFailing}.
   */
  static CompletableFuture<Void> tolerateFailedDrain(
      CompletableFuture<Void> change, boolean isFailing, List<String> commandLog) {
    return change.exceptionally(
        cause -> {
          RequestException failure = RequestException.from(cause);
          String message = String.valueOf(failure.getMessage());
          if (!isFailing
              || !(message.contains("cannot drain") || message.contains("is set to fail"))) {
            throw failure;
          }
          commandLog.add("failed: " + message);
          return null;
        });
  }

  /** Often cuts the power of one node or of all during or after {@code command}. */
  void awaitWithPowerLoss(
      CompletableFuture<Void> command, RandomGenerator random, List<String> commandLog) {
    if (random.nextBoolean()) {
      simulator.runFor(Duration.ofMillis(random.nextInt(600)));
      List<SimulatedNode> nodes =
          random.nextInt(4) == 0
              ? cluster.getNodes()
              : List.of(cluster.getNodes().get(random.nextInt(cluster.getNodes().size())));
      commandLog.add("power loss of " + nodes);
      nodes.forEach(node -> node.getProcess().losePower());
      simulator.runFor(Duration.ofMillis(random.nextInt(3000)));
      nodes.forEach(SimulatedNode::ensureRunning);
    }
    simulator.await(command, TIMEOUT);
    simulator.await(cluster.waitUntilServersConnected(), TIMEOUT);
  }

  CompletableFuture<Void> startUpgradeWithDataLoss(Map<String, String> parameters) {
    return startUpgrade(new UpgradeOptions(parameters, Map.of(), false).withDataLoss());
  }

  CompletableFuture<Void> startRepartition(
      Optional<Integer> count, Map<String, Integer> stageCounts) {
    return admin.repartitionJob(NAME, count, stageCounts);
  }

  CompletableFuture<Void> startRangeChange(String stageName, RangeStep.Begin step) {
    return admin.changeRange(NAME, stageName, step);
  }

  void flushChannels() {
    simulator.await(admin.flushJob(NAME, TIMEOUT), TIMEOUT);
  }

  /** Kills the source's previous producer, if any, whose records the new one must repeat. */
  AsyncProducer openProducer(String sourceName) {
    return openProducer(sourceName, ProducerOptions.DEFAULT);
  }

  AsyncProducer openProducer(String sourceName, ProducerOptions baseOptions) {
    SimulatedProcess client = cluster.startClient(Permission.PRODUCE);
    Optional.ofNullable(producerProcesses.put(sourceName, client))
        .ifPresent(SimulatedProcess::kill);
    ProducerOptions options = baseOptions.withProducerId("producer");
    AsyncProducer producer = new AsyncProducer(cluster.connect(client), NAME, sourceName, options);
    simulator.await(producer.whenOpen(), TIMEOUT);
    return producer;
  }

  /** Submits records as a node does for an HTTP request. */
  Peer getProducerAddress(String sourceName) {
    return producerProcesses.get(sourceName).getNetwork().getLocalPeer();
  }

  CompletableFuture<Void> startRemoval(String nodeId) {
    return admin.changeNode(nodeId, ChangeNode.Action.REMOVE, TIMEOUT);
  }

  CompletableFuture<Long> postRecords(String sourceName, NumberedRecords records) {
    return postRecords(0, sourceName, "http", records);
  }

  CompletableFuture<Long> postRecords(
      int nodeIndex, String sourceName, String producerId, NumberedRecords records) {
    ClusterConnection connection = cluster.getNodes().get(nodeIndex).getNode().getConnection();
    return CompletableFuture.supplyAsync(
            () -> connection.watchRoutes(NAME), connection.getLoop()::execute)
        .thenCompose(routes -> routes.whenResolved())
        .thenCompose(
            routes ->
                RelayClient.submitRecords(
                    routes,
                    routes.getSource(sourceName),
                    producerId,
                    records,
                    /* isReplay= */ false));
  }

  AsyncReader followSink(String sinkName) {
    SimulatedProcess client = cluster.startClient(Permission.READ);
    return new AsyncReader(cluster.connect(client), NAME, sinkName, ReaderOptions.FOLLOW);
  }

  <T> List<T> readSink(String sinkName, Codec<T> codec) {
    SimulatedProcess client = cluster.startClient(Permission.READ);
    AsyncReader reader =
        new AsyncReader(cluster.connect(client), NAME, sinkName, ReaderOptions.TO_END);
    List<T> records =
        Stream.generate(() -> simulator.await(reader.readNext(), TIMEOUT))
            .takeWhile(Optional::isPresent)
            .flatMap(batch -> batch.orElseThrow().decode(codec).stream())
            .toList();
    client.kill();
    return records;
  }
}
