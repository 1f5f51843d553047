package dev.gtflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.internal.plan.ChainPlan;
import dev.gtflow.api.internal.plan.ExecutionPlan;
import dev.gtflow.client.AsyncProducer;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.client.producer.ProducerIds;
import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.JobState;
import dev.gtflow.protocol.cluster.LogCatalog;
import dev.gtflow.protocol.ingest.ProducerSummary;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.runtime.spec.JobDefinitions;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Producers and a reader run throughout, and the workload checks every record that they see. */
class RepartitionTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @Test
  void listsIdsOfEarlierGenerationsUnlessRetiredSince() {
    Simulator simulator = new Simulator(7);
    Workload workload = startWorkload(simulator);
    new ClusterRestore(simulator, workload).sendRecords(0);
    workload.awaitOperation("repartition", repartitionJob(workload, 5));
    assertThat(simulator.await(fetchIds(simulator, workload).listProducers("restored"), TIMEOUT))
        .hasSize(1);

    simulator.await(fetchIds(simulator, workload).retireProducers(List.of("restored")), TIMEOUT);
    workload.awaitOperation("second repartition", repartitionJob(workload, 4));

    assertThat(simulator.await(fetchIds(simulator, workload).listProducers(""), TIMEOUT))
        .extracting(ProducerSummary::id)
        .containsExactly("http", "p0", "p1");
  }

  @Test
  void newTasksInheritTheReservationOfAnHttpId() {
    Simulator simulator = new Simulator(7);
    Workload workload = startWorkload(simulator);
    ProducerIds ids = fetchIds(simulator, workload);
    simulator.await(
        ids.probeForHttp("reserved").thenCompose(probes -> ids.reserveForHttp("reserved", probes)),
        TIMEOUT);

    workload.awaitOperation("repartition", repartitionJob(workload, 5));

    AsyncProducer producer =
        new AsyncProducer(
            ids.routes().getConnection(),
            ChannelTypesJob.NAME,
            ChannelTypesJob.SOURCE,
            ProducerOptions.DEFAULT.withProducerId("reserved"));
    assertThatThrownBy(() -> simulator.await(producer.whenOpen(), TIMEOUT))
        .hasMessageContaining("sends through HTTP");
  }

  private static ProducerIds fetchIds(Simulator simulator, Workload workload) {
    SimulatedCluster cluster = workload.getCluster();
    RouteWatcher routes =
        simulator.await(
            cluster
                .connect(cluster.startClient(Permission.ADMIN))
                .watchRoutes(ChannelTypesJob.NAME)
                .whenResolved(),
            TIMEOUT);
    return new ProducerIds(routes, routes.getSource(ChannelTypesJob.SOURCE));
  }

  private static Workload startWorkload(Simulator simulator) {
    return startWorkload(simulator, ClusterShape.drawShape(simulator.createRandom(), 3));
  }

  /**
   * Some stages start with lower counts. One count for all fuses them, which replaces all tasks.
   */
  private static Workload startFusingWorkload(Simulator simulator, ClusterShape shape) {
    return startWorkload(
        simulator,
        new ClusterShape(
            shape.machineCount(),
            shape.workerCount(),
            3,
            /* isFusionEnabled= */ true,
            shape.failureTimeout(),
            shape.storage(),
            shape.tasks(),
            shape.source(),
            shape.sink(),
            shape.topology()));
  }

  private static Workload startWorkload(Simulator simulator, ClusterShape shape) {
    Workload workload = new Workload(simulator, shape);
    workload.awaitCommand();
    workload.runFor(Duration.ofSeconds(3));
    return workload;
  }

  private static CompletableFuture<Void> repartitionJob(Workload workload, int partitionCount) {
    return workload
        .getAdmin()
        .repartitionJob(ChannelTypesJob.NAME, Optional.of(partitionCount), Map.of());
  }

  private static JobInfo getJob(Workload workload) {
    return workload
        .getCluster()
        .findController()
        .orElseThrow()
        .getNode()
        .getControl()
        .getClusterView()
        .findJob(ChannelTypesJob.NAME)
        .orElseThrow();
  }

  private static ExecutionPlan getPlan(Workload workload) {
    return JobDefinitions.decodeDefinition(getJob(workload)).plan();
  }

  private static void verifyOutput(Workload workload) {
    workload.finishInput(TIMEOUT);
    assertThat(workload.verifyStoredOutput()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void keepsStateTokensAndCursorsWhileGrowingAndShrinking(long seed) {
    Workload workload = startWorkload(new Simulator(seed));
    for (int partitionCount : List.of(7, 3, 1, 4)) {
      workload.awaitOperation("repartition", repartitionJob(workload, partitionCount));
      assertThat(getPlan(workload).chains())
          .extracting(ChainPlan::partitionCount)
          .containsOnly(partitionCount);
      workload.runFor(Duration.ofSeconds(1));
      workload.getProducers().forEach(ProducerClient::replaceProcess);
      workload.replaceReader();
      workload.runFor(Duration.ofSeconds(2));
    }
    verifyOutput(workload);
  }

  @ParameterizedTest
  @ValueSource(strings = {"QUIESCING", "IMPORTING"})
  void completesAfterControllerLosesPower(JobState state) {
    Simulator simulator = new Simulator(4);
    Workload workload = startWorkload(simulator);
    CompletableFuture<Void> operation = repartitionJob(workload, 5);
    assertThat(simulator.runUntil(() -> getJob(workload).state() == state, TIMEOUT)).isTrue();
    workload.getCluster().findController().orElseThrow().getProcess().losePower();

    workload.awaitOperation("repartition", operation);
    assertThat(getPlan(workload).chains()).extracting(ChainPlan::partitionCount).containsOnly(5);
    verifyOutput(workload);
  }

  /** After a rollback, no task would open such a log, so its repair would never end. */
  @Test
  void createsNoLogForAStatelessTaskThatItReplaces() {
    Simulator simulator = new Simulator(7);
    Workload workload = startFusingWorkload(simulator, ClusterShape.createSmallest(3));
    List<Integer> statelessGroupIds =
        getPlan(workload).chains().stream()
            .filter(chain -> !chain.checkpointed())
            .map(ChainPlan::groupId)
            .toList();
    LogCatalog logs =
        workload.getCluster().getServers().get(0).getNode().getControl().getLogCatalog();
    Set<Integer> groupIdsWithLog = new HashSet<>();

    CompletableFuture<Void> operation = repartitionJob(workload, 2);
    simulator.runUntil(
        () -> {
          logs.getSegmentLists().keySet().forEach(log -> groupIdsWithLog.add(log.task().groupId()));
          return operation.isDone();
        },
        TIMEOUT);

    assertThat(operation).isCompleted();
    assertThat(statelessGroupIds).isNotEmpty().doesNotContainAnyElementsOf(groupIdsWithLog);
  }

  @Test
  void rollsBackWhenJobCannotFlush() {
    Simulator simulator = new Simulator(5);
    Workload workload =
        startFusingWorkload(simulator, ClusterShape.drawShape(simulator.createRandom(), 3));
    ExecutionPlan oldPlan = getPlan(workload);
    List<SimulatedNode> servers = workload.getCluster().getServers();
    CompletableFuture<Void> operation = repartitionJob(workload, 5);
    assertThat(simulator.runUntil(() -> getJob(workload).state() == JobState.QUIESCING, TIMEOUT))
        .isTrue();
    // Only the journals fail: a controller that cannot write steps down instead of rolling back.
    servers.forEach(server -> server.getDisk().failWritesIf(path -> path.endsWith(".journal")));
    workload.runFor(Duration.ofSeconds(25));
    servers.forEach(server -> server.getDisk().failWritesIf(path -> false));

    assertThatThrownBy(() -> workload.awaitOperation("repartition", operation))
        .hasMessageContaining("continues with its old partitions");
    assertThat(getPlan(workload)).isEqualTo(oldPlan);
    workload.runFor(Duration.ofSeconds(2));
    workload.awaitOperation("second repartition", repartitionJob(workload, 5));
    verifyOutput(workload);
  }

  @Test
  void reportsItsTrueOutcomeAfterAllDisksWereFull() {
    Simulator simulator = new Simulator(5);
    Workload workload =
        startFusingWorkload(simulator, ClusterShape.drawShape(simulator.createRandom(), 3));
    ExecutionPlan oldPlan = getPlan(workload);
    List<SimulatedNode> servers = workload.getCluster().getServers();
    CompletableFuture<Void> operation = repartitionJob(workload, 5);
    assertThat(simulator.runUntil(() -> getJob(workload).state() == JobState.QUIESCING, TIMEOUT))
        .isTrue();
    servers.forEach(server -> server.getDisk().setCapacityBytes(0));
    workload.runFor(Duration.ofSeconds(25));
    servers.forEach(server -> server.getDisk().setCapacityBytes(Long.MAX_VALUE));

    workload.finishInput(
        TIMEOUT, () -> operation.isDone() ? Optional.empty() : Optional.of("the repartitioning"));
    if (operation.isCompletedExceptionally()) {
      assertThatThrownBy(operation::join).hasMessageContaining("continues with its old partitions");
      assertThat(getPlan(workload)).isEqualTo(oldPlan);
    } else {
      assertThat(getPlan(workload).chains()).extracting(ChainPlan::partitionCount).containsOnly(5);
    }
    workload.resumeInput();
    workload.runFor(Duration.ofSeconds(2));
    workload.awaitOperation("second repartition", repartitionJob(workload, 6));
    verifyOutput(workload);
  }

  @Test
  void changesOnlyNamedStageAndRefusesUnknownOne() {
    Workload workload = startWorkload(new Simulator(6));
    int stampCount = getPlan(workload).getChainOf("stamp").partitionCount();
    Consumer<String> resizeStage =
        stage ->
            workload.awaitOperation(
                "repartition",
                workload
                    .getAdmin()
                    .repartitionJob(ChannelTypesJob.NAME, Optional.empty(), Map.of(stage, 6)));

    assertThatThrownBy(() -> resizeStage.accept("missing")).hasMessageContaining("missing");
    resizeStage.accept("number");
    assertThat(getPlan(workload).getChainOf("number").partitionCount()).isEqualTo(6);
    assertThat(getPlan(workload).getChainOf("stamp").partitionCount()).isEqualTo(stampCount);
    verifyOutput(workload);
  }
}
