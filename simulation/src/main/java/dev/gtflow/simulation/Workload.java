package dev.gtflow.simulation;

import static java.util.Objects.requireNonNull;

import dev.gtflow.client.ReaderOptions;
import dev.gtflow.client.admin.AdminClient;
import dev.gtflow.protocol.env.MemoryBudget;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.runtime.monitor.TaskState;
import dev.gtflow.runtime.monitor.TaskStatus;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A simulated cluster with the job deployed, clients attached and the invariants checked. */
final class Workload {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);
  private static final Duration OPERATION_TIMEOUT = Duration.ofSeconds(60);

  // Bounds are checked between invocations, so the output of one batch may exceed them.
  private static final long BOUND_EXCESS_BYTES = 128 << 10;

  private static final int CHECKS_PER_METADATA_CHECK = 10;
  private static final int MAX_CHECKED_REPLICA_COUNT = 16;

  /**
   * How a workload differs from the default.
   *
   * @param hostPrefix distinguishes the clusters of one simulator
   * @param isTimed whether timers have delays and one sink has a retention
   */
  record Options(String hostPrefix, boolean isTimed) {}

  private final Simulator simulator;
  private final SimulatedCluster cluster;
  private final Administrator administrator;
  private final History history;
  private final Backups backups;
  private final MetadataAgreement agreement = new MetadataAgreement();
  private final List<ProducerClient> producers = new ArrayList<>();
  private final List<ProducerInput> inputs = new ArrayList<>();
  private @Nullable ReaderClient reader;
  private @Nullable HttpProducerClient httpProducer;
  private Duration recordCost = Duration.ZERO;
  private long slowdownEndNanos;
  private long checkCount;

  /** Starts the cluster and the deployment. The clients attach once that has finished. */
  Workload(Simulator simulator, ClusterShape shape) {
    this(simulator, shape, new Options("", /* isTimed= */ false));
  }

  Workload(Simulator simulator, ClusterShape shape, Options options) {
    this(simulator, shape, options, Optional.empty());
  }

  /**
   * With {@code backup}, restores the job instead, and the producers send all their input again.
   */
  Workload(
      Simulator simulator, ClusterShape shape, Options options, Optional<Backups.Backup> backup) {
    this.simulator = simulator;
    cluster =
        new SimulatedCluster(
            simulator,
            shape,
            ChannelTypesJob.createLoader(simulator, options.isTimed(), this::chargeRecordCost),
            options.hostPrefix());
    history = new History(options.isTimed() ? Optional.of(simulator::nowNanos) : Optional.empty());
    administrator =
        new Administrator(
            cluster,
            simulator.createRandom(),
            options.isTimed()
                ? Map.of(RetainedRead.SINK.getName(), RetainedRead.RETENTION.toMillis())
                : Map.of());
    // A bootstrap voter that has never started is indistinguishable from one that lost its disk.
    long deadlineNanos = simulator.nowNanos() + OPERATION_TIMEOUT.toNanos();
    while (!cluster.isRepaired()) {
      if (simulator.nowNanos() >= deadlineNanos) {
        throw new Violation("the cluster did not start" + cluster.describeNodes());
      }
      simulator.runFor(CHECK_INTERVAL);
    }
    cluster.recordClusterId();
    backups = new Backups(cluster, inputs);
    if (backup.isPresent()) {
      administrator.restoreJob(backup.get());
      backup
          .get()
          .coveredCounts()
          .forEach((input, count) -> inputs.add(input.copyLines(history, count)));
      return;
    }
    administrator.deployJob();
    for (String producerId : List.of("http", "p0", "p1")) {
      inputs.add(
          new ProducerInput(producerId, shape.partitionCount(), history, simulator.createRandom()));
    }
  }

  SimulatedCluster getCluster() {
    return cluster;
  }

  Administrator getAdministrator() {
    return administrator;
  }

  Backups getBackups() {
    return backups;
  }

  AdminClient getAdmin() {
    return administrator.getClient();
  }

  List<ProducerClient> getProducers() {
    return producers;
  }

  /** Returns the addresses of the producers' and the reader's present processes. */
  List<Peer> listClientAddresses() {
    return Stream.concat(
            producers.stream().map(ProducerClient::getAddress),
            Stream.ofNullable(reader).map(ReaderClient::getAddress))
        .toList();
  }

  long getRecordCount(Sink sink) {
    return history.getRecordCount(sink);
  }

  void replaceProducer(RandomGenerator random) {
    if (!producers.isEmpty()) {
      producers.get(random.nextInt(producers.size())).replaceProcess();
    }
  }

  void backUpJobIfDeployed() {
    if (reader != null) {
      backups.startBackup();
    }
  }

  void replaceReader() {
    if (reader != null) {
      reader.replaceProcess();
    }
  }

  void runFor(Duration duration) {
    for (long nanos = duration.toNanos(); nanos > 0; nanos -= CHECK_INTERVAL.toNanos()) {
      simulator.runFor(Duration.ofNanos(Math.min(nanos, CHECK_INTERVAL.toNanos())));
      checkTasks();
      cluster.getNodes().forEach(Workload::checkMemoryBudget);
      if (checkCount++ % CHECKS_PER_METADATA_CHECK == 0) {
        cluster.getNodes().stream()
            .limit(MAX_CHECKED_REPLICA_COUNT)
            .forEach(agreement::checkReplica);
      }
      if (administrator.findUnfinishedCommand().isEmpty() && httpProducer == null) {
        attachClients();
      }
    }
  }

  /** Runs until {@code obstacle} reports nothing; at the timeout, its report is a violation. */
  void waitUntilClear(Supplier<Optional<String>> obstacle, Duration timeout) {
    long deadlineNanos = simulator.nowNanos() + timeout.toNanos();
    for (Optional<String> report = obstacle.get(); report.isPresent(); report = obstacle.get()) {
      if (simulator.nowNanos() >= deadlineNanos) {
        throw new Violation(
            "after " + timeout.toSeconds() + " s, " + report.get() + cluster.describeNodes());
      }
      runFor(CHECK_INTERVAL);
    }
  }

  void waitUntil(String name, BooleanSupplier condition, Duration timeout) {
    waitUntilClear(
        () -> condition.getAsBoolean() ? Optional.empty() : Optional.of(name + " is unfinished"),
        timeout);
  }

  void awaitOperation(String name, CompletableFuture<?> operation) {
    waitUntil(name, operation::isDone, OPERATION_TIMEOUT);
    operation.join();
  }

  void awaitCommand() {
    waitUntilClear(administrator::findUnfinishedCommand, OPERATION_TIMEOUT);
  }

  /** Starts a flush and then a new reader, which must get all input acknowledged by now. */
  void flushAndRead() {
    long acknowledgedCount = inputs.stream().mapToLong(ProducerInput::getAcknowledgedCount).sum();
    Runnable startReader =
        () -> new ReaderClient(cluster, history, ReaderOptions.TO_END, acknowledgedCount);
    administrator.flushJob(
        OPERATION_TIMEOUT.multipliedBy(3), () -> simulator.schedule(0, startReader));
  }

  /** Kills every client process, the administrator's too. */
  void stopClients() {
    requireNonNull(httpProducer).stopSending();
    cluster.killClients();
  }

  /** Sets the time that each stage behind a channel takes for a record, to build up backlogs. */
  void slowDownStages(Duration cost, Duration duration) {
    slowdownEndNanos = simulator.nowNanos() + duration.toNanos();
    recordCost = cost;
  }

  void suspendInput() {
    inputs.forEach(ProducerInput::suspendInput);
  }

  void resumeInput() {
    inputs.forEach(ProducerInput::resumeInput);
  }

  /** Requires all input, and one new line for each key, to reach every sink's reader in time. */
  void finishInput(Duration timeout) {
    finishInput(timeout, administrator::findUnfinishedCommand);
  }

  /** Waits for {@code otherObstacle} to clear, instead of for the running command. */
  void finishInput(Duration timeout, Supplier<Optional<String>> otherObstacle) {
    inputs.forEach(ProducerInput::finishInput);
    waitUntilClear(
        () ->
            otherObstacle
                .get()
                .or(
                    () ->
                        inputs.stream()
                            .flatMap(input -> input.findUnacknowledgedInput().stream())
                            .findFirst())
                .or(history::findMissingOutput),
        timeout);
  }

  /** Reads every sink again from its start, and returns the record count of one sink. */
  long verifyStoredOutput() {
    administrator.flushJob(OPERATION_TIMEOUT, () -> {});
    awaitCommand();
    ReaderClient finalReader = new ReaderClient(cluster, history, ReaderOptions.TO_END, 0);
    waitUntil("the final read", finalReader::isAtEnd, OPERATION_TIMEOUT);
    for (Sink sink : Sink.values()) {
      if (finalReader.getRecordCount(sink) != history.getRecordCount(sink)) {
        throw new Violation(
            sink
                + " stores "
                + finalReader.getRecordCount(sink)
                + " of "
                + history.getRecordCount(sink)
                + " records that were read");
      }
    }
    return history.getRecordCount(Sink.STAMPED);
  }

  /** No event can end the slowdown within one long action, so each record checks the time. */
  private void chargeRecordCost() {
    if (simulator.nowNanos() < slowdownEndNanos) {
      simulator.chargeTime(recordCost.toNanos());
    }
  }

  private void attachClients() {
    if (reader == null) {
      reader = new ReaderClient(cluster, history, ReaderOptions.FOLLOW, 0);
    }
    // Input that is sent again would hide what a backup lacks.
    if (history.findMissingOutput().isPresent()) {
      return;
    }
    httpProducer = new HttpProducerClient(simulator, cluster, inputs.get(0));
    httpProducer.startSending();
    for (ProducerInput input : inputs.subList(1, inputs.size())) {
      producers.add(new ProducerClient(cluster, input, simulator.createRandom(), Optional.empty()));
    }
  }

  private static void checkMemoryBudget(SimulatedNode node) {
    MemoryBudget budget = node.getProcess().getMemoryBudget();
    long excessBytes = budget.getUsedBytes() - budget.getLimitBytes();
    if (excessBytes > 0
        && excessBytes > BOUND_EXCESS_BYTES * node.getNode().getTaskStatuses().size()) {
      throw new Violation(node + " exceeds its memory budget by " + excessBytes + " bytes");
    }
  }

  private void checkTasks() {
    long maxRetainedBytes = cluster.getShape().tasks().retainedOutputBytes() + BOUND_EXCESS_BYTES;
    for (SimulatedNode node : cluster.getNodes()) {
      for (TaskStatus status :
          node.getProcess().isAlive() ? node.getNode().getTaskStatuses() : List.<TaskStatus>of()) {
        if (status.state() == TaskState.SUSPENDED
            || status.retainedOutputBytes() > maxRetainedBytes) {
          throw new Violation(
              "a task of " + node + " is suspended or above its memory bound: " + status);
        }
      }
    }
  }
}
