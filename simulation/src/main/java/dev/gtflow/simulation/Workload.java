package dev.gtflow.simulation;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import dev.gtflow.client.ReaderOptions;
import dev.gtflow.client.SinkBatch;
import dev.gtflow.client.admin.AdminClient;
import dev.gtflow.protocol.auth.TokenScope;
import dev.gtflow.protocol.auth.TokenScope.Access;
import dev.gtflow.protocol.auth.TokenScope.Grant;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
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

  /** An audit sends a line for each of thousands of keys, and may read all state from disk. */
  private static final Duration AUDIT_TIMEOUT = Duration.ofMinutes(2);

  private static final int CHECKS_PER_METADATA_CHECK = 10;
  private static final int MAX_CHECKED_REPLICA_COUNT = 16;

  /**
   * How a workload differs from the default.
   *
   * @param hostPrefix distinguishes the clusters of one simulator
   * @param kafkaJournal if present, the last input is sent through the Kafka port
   */
  record Options(
      String hostPrefix, JobSpec job, Optional<KafkaProducerClient.Journal> kafkaJournal) {
    Options(String hostPrefix, JobSpec job) {
      this(hostPrefix, job, Optional.empty());
    }
  }

  private final Simulator simulator;
  private final SimulatedCluster cluster;
  private final Administrator administrator;
  private final JobSpec job;
  private final Optional<KafkaProducerClient.Journal> kafkaJournal;
  private final JobHistory history;
  private final Backups backups;
  private final MetadataAgreement agreement = new MetadataAgreement();
  private final List<ProducerClient> producers = new ArrayList<>();
  private final List<ProducerInput> inputs = new ArrayList<>();
  private final List<RangeChanger> rangeChangers = new ArrayList<>();
  private @Nullable PartitionReaders partitionReaders;
  private @Nullable TokenRotator tokenRotator;
  private @Nullable GroupMembers groupMembers;
  private @Nullable QueryClients queries;
  private @Nullable ReaderClient reader;
  private @Nullable HttpProducerClient httpProducer;
  private Optional<KafkaProducerClient> kafkaProducer = Optional.empty();
  private Duration recordCost = Duration.ZERO;
  private long slowdownEndNanos;
  private long checkCount;
  private boolean hasReaderGroup;
  private boolean hasQueries;
  private boolean areClientsSuspended;

  /** Starts the cluster and the deployment. The clients attach once that has finished. */
  Workload(Simulator simulator, ClusterShape shape) {
    this(simulator, shape, new Options("", ChannelTypesSpec.UNTIMED));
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
    job = options.job();
    kafkaJournal = options.kafkaJournal();
    cluster =
        new SimulatedCluster(
            simulator,
            shape,
            job.createLoader(simulator, this::chargeRecordCost),
            options.hostPrefix());
    history = job.createHistory(simulator);
    administrator = new Administrator(cluster, simulator.createRandom(), job);
    // A bootstrap voter that has never started is indistinguishable from one that lost its disk.
    long deadlineNanos = simulator.nowNanos() + OPERATION_TIMEOUT.toNanos();
    while (!cluster.isRepaired()) {
      if (simulator.nowNanos() >= deadlineNanos) {
        throw new Violation("the cluster did not start" + cluster.describeNodes());
      }
      simulator.runFor(CHECK_INTERVAL);
    }
    cluster.recordClusterId();
    backups = new Backups(cluster, job.listJobs(), inputs);
    if (backup.isPresent()) {
      administrator.restoreJob(backup.get());
      backup
          .get()
          .coveredCounts()
          .forEach((input, count) -> inputs.add(input.copyLines(history, count)));
      return;
    }
    administrator.deployJob();
    inputs.addAll(job.createInputs(simulator, shape, history));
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

  BottleneckCheck getBottlenecks() {
    return new BottleneckCheck(simulator, this, job);
  }

  AdminClient getAdmin() {
    return administrator.getClient();
  }

  List<ProducerClient> getProducers() {
    return producers;
  }

  /** Returns the addresses of the producers' and the readers' present processes. */
  List<Peer> listClientAddresses() {
    return Stream.of(
            producers.stream().map(ProducerClient::getAddress),
            Stream.ofNullable(reader).map(ReaderClient::getAddress),
            Stream.ofNullable(groupMembers).flatMap(members -> members.listAddresses().stream()))
        .flatMap(addresses -> addresses)
        .toList();
  }

  long getRecordCount(Sink sink) {
    return history.getRecordCount(sink.getName());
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

  void changeRangesFor(Duration duration) {
    if (reader == null) {
      return;
    }
    if (rangeChangers.isEmpty()) {
      job.listJobs()
          .forEach(
              each -> rangeChangers.add(new RangeChanger(simulator, cluster, each.getJobName())));
      rangeChangers.get(rangeChangers.size() - 1).findJob().ifPresent(this::startRangeClients);
    }
    rangeChangers.forEach(changer -> changer.changeRangesFor(duration));
  }

  private void startRangeClients(JobInfo deployed) {
    RandomGenerator random = simulator.createRandom();
    new BookmarkClient(cluster, inputs.get(0), random);
    partitionReaders =
        new PartitionReaders(cluster, history, chooseCompleteSink(random), deployed, random);
  }

  /** Returns a sink that has no retention. */
  private String chooseCompleteSink(RandomGenerator random) {
    List<String> sinks =
        history.listSinks().stream()
            .filter(sink -> !sink.equals(RetainedRead.SINK.getName()))
            .toList();
    return sinks.get(random.nextInt(sinks.size()));
  }

  /** Adds a reader group to the clients that attach. */
  void enableReaderGroup() {
    hasReaderGroup = true;
  }

  /** Requires the reader group to commit every record, and to have kept each key's order. */
  void verifyReaderGroup() {
    if (groupMembers != null) {
      groupMembers.stopChanges();
      waitUntilClear(groupMembers::findMissingRecords, OPERATION_TIMEOUT);
      CompletableFuture<List<SinkBatch>> wholeSink = groupMembers.readWholeSink();
      awaitOperation("the read of the group's sink", wholeSink);
      groupMembers.checkOrder(wholeSink.join());
    }
  }

  /** Adds queries of the job's state to the clients that attach. */
  void enableQueries() {
    hasQueries = true;
  }

  /** Follows the last flush, and requires each client of queries to get an answer. */
  void verifyQueries() {
    if (queries != null) {
      queries.setSuspended(false);
      waitUntilClear(queries::findUnansweredClient, FaultSchedule.PROGRESS_TIMEOUT);
      queries.stopQueries();
    }
  }

  private Runnable prepareFlush() {
    return queries == null ? () -> {} : queries.prepareFlush();
  }

  private void stopRangeChanges() {
    rangeChangers.forEach(RangeChanger::stopChanges);
  }

  /** Requires every split and merge to end, and to leave no task behind. Returns their number. */
  int awaitRangeChanges() {
    rangeChangers.forEach(changer -> waitUntilClear(changer::findLeftover, OPERATION_TIMEOUT));
    if (partitionReaders != null) {
      waitUntilClear(partitionReaders::findMissingRecords, OPERATION_TIMEOUT);
      CompletableFuture<List<SinkBatch>> wholeSink =
          WholeSink.readBatches(
              simulator, cluster, history.getJobName(), partitionReaders.getSinkName());
      awaitOperation("the read of the partition readers' sink", wholeSink);
      partitionReaders.checkOrder(wholeSink.join());
    }
    return countRangeChanges();
  }

  int countRangeChanges() {
    return rangeChangers.stream().mapToInt(RangeChanger::getChangeCount).sum();
  }

  void rotateTokens(Duration lifetime) {
    if (httpProducer == null) {
      return;
    }
    if (tokenRotator == null) {
      tokenRotator =
          new TokenRotator(
              simulator,
              cluster,
              createTokenScope(),
              () -> {
                producers.forEach(ProducerClient::replaceProcess);
                replaceReader();
              });
    }
    tokenRotator.createAndRevokeToken(lifetime.toNanos());
  }

  private TokenScope createTokenScope() {
    return new TokenScope(
        Stream.concat(
                inputs.stream()
                    .map(
                        input ->
                            new Grant(Access.PRODUCE, input.getJobName(), input.getSourceName())),
                history.listSinks().stream()
                    .map(sink -> new Grant(Access.READ, history.getJobName(), sink)))
            .distinct()
            .toList(),
        "",
        List.of());
  }

  void replaceReader() {
    if (reader != null) {
      reader.replaceProcess();
    }
  }

  void runFor(Duration duration) {
    for (long nanos = duration.toNanos(); nanos > 0; nanos -= CHECK_INTERVAL.toNanos()) {
      simulator.runFor(Duration.ofNanos(Math.min(nanos, CHECK_INTERVAL.toNanos())));
      cluster.getNodes().forEach(node -> NodeInvariants.checkNode(node, cluster.getShape()));
      rangeChangers.forEach(RangeChanger::checkOtherChanges);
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
    Map<String, Long> minRecordCounts =
        history.listSinks().stream().collect(toMap(sink -> sink, history::countFlushedRecords));
    Runnable startReader =
        () -> new ReaderClient(cluster, history, ReaderOptions.TO_END, minRecordCounts);
    Runnable recordFlush = prepareFlush();
    administrator.flushJob(
        OPERATION_TIMEOUT.multipliedBy(3),
        () -> {
          recordFlush.run();
          simulator.schedule(0, startReader);
        });
  }

  /** Kills every client process, the administrator's too. */
  void stopClients() {
    requireNonNull(httpProducer).stopSending();
    Optional.ofNullable(groupMembers).ifPresent(GroupMembers::stopChanges);
    kafkaProducer.ifPresent(KafkaProducerClient::stopSending);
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

  /** Replaces the random input by one line for each key, however large the backlog is. */
  void addLineForEachKey() {
    inputs.forEach(ProducerInput::finishInput);
  }

  void resumeInput() {
    inputs.forEach(ProducerInput::resumeInput);
    setClientsSuspended(false);
  }

  private void setClientsSuspended(boolean isSuspended) {
    areClientsSuspended = isSuspended;
    Optional.ofNullable(groupMembers).ifPresent(members -> members.setSuspended(isSuspended));
    Optional.ofNullable(queries).ifPresent(clients -> clients.setSuspended(isSuspended));
  }

  /** Requires all input, and new lines for every task, to reach every sink's reader in time. */
  void finishInput(Duration timeout) {
    finishInput(timeout, administrator::findUnfinishedCommand);
  }

  /** Waits for {@code otherObstacle} to clear, instead of for the running command. */
  void finishInput(Duration timeout, Supplier<Optional<String>> otherObstacle) {
    stopRangeChanges();
    setClientsSuspended(true);
    inputs.forEach(ProducerInput::finishInput);
    awaitOutput(timeout, otherObstacle);
  }

  /** After {@link #finishInput}, requires output that depends on the state of every key. */
  void auditState() {
    inputs.forEach(ProducerInput::addAuditLines);
    awaitOutput(AUDIT_TIMEOUT, Optional::empty);
  }

  /** Only output gets the time that idle timers take, since no acknowledgment waits for them. */
  private void awaitOutput(Duration timeout, Supplier<Optional<String>> otherObstacle) {
    long deadlineNanos = simulator.nowNanos() + timeout.plus(job.getIdleTimerDelay()).toNanos();
    // The producers of a restored job start only after the output of its backup.
    Duration startDelay = httpProducer == null ? job.getIdleTimerDelay() : Duration.ZERO;
    waitUntilClear(
        () ->
            otherObstacle
                .get()
                .or(
                    () ->
                        inputs.stream()
                            .flatMap(input -> input.findUnacknowledgedInput().stream())
                            .findFirst()),
        timeout.plus(startDelay));
    waitUntilClear(
        history::findMissingOutput, Duration.ofNanos(deadlineNanos - simulator.nowNanos()));
  }

  /** Reads every sink again from its start, and returns the number of input lines. */
  long verifyStoredOutput() {
    administrator.flushJob(OPERATION_TIMEOUT, prepareFlush());
    awaitCommand();
    Map<String, Long> flushedRepeatCounts = new HashMap<>();
    history
        .listSinks()
        .forEach(sink -> flushedRepeatCounts.put(sink, history.getRepeatCount(sink)));
    ReaderClient finalReader = new ReaderClient(cluster, history, ReaderOptions.TO_END);
    waitUntil("the final read", finalReader::isAtEnd, OPERATION_TIMEOUT);
    for (String sink : history.listSinks()) {
      // A task that moves after the flush may send an at-least-once sink's records again.
      long laterRepeatCount =
          history.getRepeatCount(sink) - flushedRepeatCounts.getOrDefault(sink, 0L);
      long missingCount = history.getRecordCount(sink) - finalReader.getRecordCount(sink);
      if (missingCount < 0 || missingCount > laterRepeatCount) {
        throw new Violation(
            sink
                + " stores "
                + finalReader.getRecordCount(sink)
                + " of "
                + history.getRecordCount(sink)
                + " records that were read");
      }
      finalReader
          .findUnreadRecord(sink)
          .ifPresent(
              record -> {
                throw new Violation(sink + " ends before " + record + " after a flush");
              });
    }
    waitUntilClear(history::findMissingOutput, Duration.ZERO);
    return inputs.stream().mapToLong(ProducerInput::getLineCount).sum();
  }

  /** No event can end the slowdown within one long action, so each record checks the time. */
  private void chargeRecordCost() {
    if (simulator.nowNanos() < slowdownEndNanos) {
      simulator.chargeTime(recordCost.toNanos());
    }
  }

  private void attachClients() {
    if (reader == null) {
      reader = new ReaderClient(cluster, history, ReaderOptions.FOLLOW);
      queries =
          history
              .findStateModel()
              .filter(model -> hasQueries)
              .map(
                  model ->
                      new QueryClients(
                          cluster,
                          administrator,
                          job.getJobName(),
                          model,
                          simulator.createRandom()))
              .orElse(null);
      if (hasReaderGroup) {
        groupMembers =
            new GroupMembers(
                simulator, cluster, history, chooseCompleteSink(simulator.createRandom()));
      }
      // An idle period may have begun during the deployment.
      setClientsSuspended(areClientsSuspended);
    }
    // Input that is sent again would hide what a backup lacks.
    if (history.findMissingOutput().isPresent()) {
      return;
    }
    httpProducer = new HttpProducerClient(simulator, cluster, inputs.get(0));
    httpProducer.startSending();
    int lastIndex = inputs.size() - 1;
    kafkaProducer =
        kafkaJournal.map(
            journal -> new KafkaProducerClient(simulator, cluster, inputs.get(lastIndex), journal));
    kafkaProducer.ifPresent(KafkaProducerClient::startSending);
    for (ProducerInput input :
        inputs.subList(1, kafkaProducer.isPresent() ? lastIndex : inputs.size())) {
      producers.add(new ProducerClient(cluster, input, simulator.createRandom(), Optional.empty()));
    }
  }
}
