package dev.gtflow.runtime.sink;

import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.api.internal.plan.SinkClock;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.metrics.Counter;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.read.ReadRequest;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.runtime.node.TaskErrors;
import dev.gtflow.runtime.route.RouteService;
import dev.gtflow.runtime.spec.JobDefinitions;
import dev.gtflow.runtime.task.LogOwner;
import dev.gtflow.runtime.task.TaskComponent;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/** The sink partitions of one task, running or finished. Call it on their owner's loop. */
final class TaskSinks implements TaskComponent {
  private record Sink(SinkPartition partition, SinkReadService readService) {}

  private final LogOwner owner;
  private final JobInfo job;
  private final SinkClock clock;
  private final Map<String, Sink> sinksByName = new LinkedHashMap<>();
  private final Runnable onPartitionClosed;

  /**
   * Creates the partitions, which must then be restored.
   *
   * @param settings gives the bounds of each partition, until {@code onPartitionClosed}
   */
  TaskSinks(
      NodeServices services,
      LogOwner owner,
      JobInfo job,
      Supplier<Supplier<SinkSettings>> settings,
      Runnable onPartitionClosed) {
    this.owner = owner;
    this.job = job;
    this.onPartitionClosed = onPartitionClosed;
    clock = JobDefinitions.decodeDefinition(job).sinkClock();
    for (JobEndpoints.Endpoint endpoint : RouteService.describeEndpoints(job).sinks()) {
      if (endpoint.hasGroup(owner.getTaskId().groupId())) {
        SinkPartition partition = createPartition(services, endpoint.name(), settings.get());
        sinksByName.put(
            endpoint.name(),
            new Sink(partition, new SinkReadService(owner, endpoint.name(), partition)));
      }
    }
  }

  void forEachPartition(BiConsumer<String, SinkPartition> action) {
    sinksByName.forEach((name, sink) -> action.accept(name, sink.partition()));
  }

  long getEpoch() {
    return owner.getEpoch();
  }

  SinkReadService getReadService(String name) {
    Sink sink = sinksByName.get(name);
    if (sink == null
        && JobDefinitions.decodeDefinition(job)
            .isRemovedEndpoint(name, owner.getTaskId().groupId())) {
      // The client's next routes tell it what became of the sink.
      throw TaskErrors.createUnavailableError(owner.getTaskId(), "has lost sink \"" + name + "\"");
    }
    if (sink == null) {
      throw new RequestException(ReadRequest.UNKNOWN_SINK, "the task has no sink \"" + name + "\"");
    }
    return sink.readService();
  }

  void applyRetention(String name, Expiry expiry) {
    // The epoch before an upgrade lacks the sinks that it adds.
    Optional.ofNullable(sinksByName.get(name))
        .ifPresent(sink -> sink.readService().applyRetention(expiry));
  }

  long findLastWriteMillis() {
    return sinksByName.values().stream()
        .mapToLong(sink -> sink.partition().getHistory().getLastWriteMillis())
        .max()
        .orElse(0);
  }

  /** The log of a removed sink stays open, since every log needs an owner that repairs it. */
  void emptyRemovedLogs() {
    JobDefinitions.decodeDefinition(job).migrations().stream()
        .flatMap(migration -> migration.removedEndpoints().stream())
        .filter(name -> !sinksByName.containsKey(name))
        .distinct()
        .forEach(
            name ->
                runIfLogExists(
                    name,
                    () ->
                        Futures.reportFailure(
                            owner
                                .openOutputLog(name)
                                .thenAccept(log -> log.trim(log.getEndIndex())))));
  }

  @Override
  public Optional<String> getStallCause() {
    for (Map.Entry<String, Sink> sink : sinksByName.entrySet()) {
      if (!sink.getValue().partition().hasCapacity()) {
        return Optional.of("sink \"" + sink.getKey() + "\" is waiting for its output log");
      }
    }
    return Optional.empty();
  }

  @Override
  public CompletableFuture<Void> finishRestore() {
    for (Sink sink : sinksByName.values()) {
      sink.partition().finishRestore();
      if (clock.isOffsetKnown()) {
        sink.partition().getHistory().recordCommit(sink.partition().getCommittedOffset());
      }
      sink.readService().scheduleCleanup();
    }
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public void onFinalCheckpoint() {
    sinksByName.values().forEach(sink -> sink.readService().markFinal());
  }

  @Override
  public void close() {
    sinksByName.values().forEach(sink -> onPartitionClosed.run());
  }

  private SinkPartition createPartition(
      NodeServices services, String sinkName, Supplier<SinkSettings> settings) {
    BlockLog blocks = new BlockLog(() -> owner.openOutputLog(sinkName));
    // Only an open log is repaired. Processing does not wait for it.
    runIfLogExists(sinkName, () -> Futures.reportFailure(blocks.openLog()));
    Counter recordCounter =
        services
            .metrics()
            .counter(
                "gtflow_sink_records_total",
                "Records committed to sinks.",
                "job",
                job.name(),
                "sink",
                sinkName);
    // The offset changes only while a restored job is stopped, and resuming takes a new epoch.
    SinkHistory history =
        new SinkHistory(
            () -> services.clock().getSteadyMillis() + clock.offsetMillis(),
            services.environment().createRandom().nextInt());
    return new SinkPartition(settings, blocks, owner.getLoop(), history, recordCounter);
  }

  private void runIfLogExists(String sinkName, Runnable action) {
    Futures.reportFailure(
        owner
            .hasOutputLog(sinkName)
            .thenAccept(
                exists -> {
                  if (exists) {
                    action.run();
                  }
                }));
  }
}
