package dev.gtflow.server.backup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.api.internal.plan.ChainPlan;
import dev.gtflow.api.internal.plan.ExecutionPlan;
import dev.gtflow.api.internal.plan.JobDefinition;
import dev.gtflow.protocol.admin.AdminErrors;
import dev.gtflow.protocol.admin.Retries;
import dev.gtflow.protocol.backup.BackupMessages;
import dev.gtflow.protocol.backup.BackupMessages.LogPin;
import dev.gtflow.protocol.backup.JobCut;
import dev.gtflow.protocol.backup.LogRange;
import dev.gtflow.protocol.cluster.ClockReading;
import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.JobState;
import dev.gtflow.protocol.cluster.TaskAssignment;
import dev.gtflow.protocol.cluster.TaskGroup;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.runtime.sink.SinkClocks;
import dev.gtflow.runtime.spec.JobDefinitions;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Takes consistent cuts of running jobs. Main loop only.
 *
 * <p>Each owner reports where its logs end, and from then on lets no later entry release anything.
 * If all holds are still in force after the last has begun, no entry of the cut depends on one
 * outside it. Tasks keep processing and checkpointing meanwhile, and a hold ends by itself.
 */
final class JobCutter {
  private static final long MIN_HOLD_NANOS = MILLISECONDS.toNanos(50);
  private static final long MAX_HOLD_NANOS = SECONDS.toNanos(2);

  /** A hold must last for two round trips, which vary. */
  private static final int ROUND_TRIPS_PER_HOLD = 4;

  private final NodeServices services;
  private final ClusterView cluster;
  private final Supplier<CompletableFuture<Void>> viewRefresher;
  private final LongConsumer rangeHolder;

  JobCutter(
      NodeServices services,
      Supplier<CompletableFuture<Void>> viewRefresher,
      LongConsumer rangeHolder) {
    this.rangeHolder = rangeHolder;
    this.services = services;
    this.viewRefresher = viewRefresher;
    cluster = services.cluster();
  }

  /** Makes one attempt, which fails transiently if a task moves or an owner is late. */
  CompletableFuture<JobCut> cutJob(BackupMessages.CutJob request) {
    rangeHolder.accept(request.jobId());
    // The cut covers all input that was acknowledged before this time.
    ClockReading time =
        new ClockReading(services.clock().getTimeMillis(), services.clock().getSteadyMillis());
    return viewRefresher
        .get()
        .thenApply(refreshed -> getSettledJob(request.jobId()))
        .thenCompose(
            job ->
                cutLogs(job, request.pinId())
                    .thenCompose(
                        ranges ->
                            viewRefresher
                                .get()
                                .thenApply(refreshed -> createCut(job, ranges, time))));
  }

  void forwardPins(BackupMessages.PinLogs request) {
    Map<TaskId, List<LogPin>> pinsByTask =
        request.pins().stream().collect(Collectors.groupingBy(pin -> pin.log().task()));
    Map<Peer, List<LogPin>> pinsByOwner = new LinkedHashMap<>();
    for (TaskId task :
        cluster.findJob(request.jobId()).map(JobInfo::listTasksWithLogs).orElse(List.of())) {
      cluster
          .findOwnerAddress(task)
          .ifPresent(
              owner ->
                  pinsByOwner
                      .computeIfAbsent(owner, unused -> new ArrayList<>())
                      .addAll(pinsByTask.getOrDefault(task, List.of())));
    }
    pinsByOwner.forEach(
        (owner, pins) ->
            services.messenger().send(owner, new LogExporter.PinLocalLogs(request.pinId(), pins)));
  }

  /** A first round holds nothing. It measures the round trip, and finds an owner that is down. */
  private CompletableFuture<List<LogRange>> cutLogs(JobInfo job, long pinId) {
    Map<Peer, List<TaskId>> tasksByOwner = groupTasksByOwner(job);
    EventLoop loop = services.getMainLoop();
    long startNanos = loop.nowNanos();
    return holdLogs(tasksByOwner, pinId, 0)
        .thenCompose(
            unused -> {
              long holdNanos =
                  MIN_HOLD_NANOS + ROUND_TRIPS_PER_HOLD * (loop.nowNanos() - startNanos);
              return holdLogs(tasksByOwner, pinId, Math.min(holdNanos, MAX_HOLD_NANOS));
            })
        .thenCompose(this::releaseLogs);
  }

  private CompletableFuture<Map<Peer, LogExporter.HeldLogs>> holdLogs(
      Map<Peer, List<TaskId>> tasksByOwner, long pinId, long holdNanos) {
    return callOwners(
        tasksByOwner,
        tasks -> new LogExporter.HoldLogs(pinId, tasks, holdNanos),
        LogExporter.HeldLogs.class);
  }

  private CompletableFuture<List<LogRange>> releaseLogs(Map<Peer, LogExporter.HeldLogs> holds) {
    return callOwners(
            holds, hold -> new LogExporter.ReleaseLogs(hold.holdId()), BackupMessages.Done.class)
        .thenApply(
            released -> holds.values().stream().flatMap(hold -> hold.ranges().stream()).toList());
  }

  private <T, R extends Record> CompletableFuture<Map<Peer, R>> callOwners(
      Map<Peer, T> arguments, Function<T, Message> requestFactory, Class<R> responseType) {
    Map<Peer, R> responses = new LinkedHashMap<>();
    return CompletableFuture.allOf(
            arguments.entrySet().stream()
                .map(
                    owner ->
                        services
                            .messenger()
                            .call(
                                owner.getKey(),
                                requestFactory.apply(owner.getValue()),
                                responseType,
                                MAX_HOLD_NANOS)
                            .thenAccept(response -> responses.put(owner.getKey(), response)))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(unused -> responses);
  }

  /** Leaves out the tasks that have no log. */
  private Map<Peer, List<TaskId>> groupTasksByOwner(JobInfo job) {
    ExecutionPlan plan = JobDefinitions.decodeDefinition(job).plan();
    return job.listTasksWithLogs().stream()
        .filter(task -> plan.findChain(task.groupId()).map(ChainPlan::checkpointed).orElse(true))
        .collect(
            Collectors.groupingBy(
                task ->
                    cluster
                        .findOwnerAddress(task)
                        .orElseThrow(
                            () -> Retries.createUnavailable("task " + task + " has no owner")),
                LinkedHashMap::new,
                Collectors.toList()));
  }

  /** Returns the job without the jar that an upgrade may be storing. */
  private JobInfo getSettledJob(long jobId) {
    JobInfo job =
        cluster
            .findJob(jobId)
            .orElseThrow(
                () -> new RequestException(AdminErrors.UNKNOWN_JOB, "the job was deleted"));
    if (job.state() == JobState.DEPLOYING
        || job.state().isReconfiguring()
        || job.isChangingRanges()
        || !JobDefinitions.decodeDefinition(job).sinkClock().isOffsetKnown()) {
      throw Retries.createUnavailable("job \"" + job.name() + "\" is being deployed or changed");
    }
    int artifactId = JobDefinitions.decodeDefinition(job).artifact().groupId();
    List<TaskGroup> groups =
        job.groups().stream()
            .filter(group -> group.kind() != TaskGroup.Kind.ARTIFACT || group.id() == artifactId)
            .toList();
    return job.withContent(job.state(), groups, job.definition());
  }

  private JobCut createCut(JobInfo job, List<LogRange> ranges, ClockReading time) {
    JobInfo current = getSettledJob(job.id());
    if (current.version() != job.version()
        || current.sumLayoutRevisions() != job.sumLayoutRevisions()) {
      throw Retries.createUnavailable("job \"" + job.name() + "\" has changed during the cut");
    }
    long maxEpoch =
        job.listTasks().stream()
            .flatMap(task -> cluster.findAssignment(task).stream())
            .mapToLong(TaskAssignment::epoch)
            .max()
            .orElse(0);
    long lineageId =
        JobDefinitions.decodeDefinition(job).origins().stream()
            .mapToLong(origin -> origin.clusterId() + origin.jobId())
            .findFirst()
            .orElse(cluster.getClusterId() + job.id());
    JobDefinition definition = JobDefinitions.decodeDefinition(job);
    Bytes cutDefinition =
        JobDefinitions.encodeDefinition(
            definition.withSinkClock(
                SinkClocks.cutClock(definition.sinkClock(), cluster.getClockSteps(), time)),
            cluster.getFeatureLevel());
    return new JobCut(
        cluster.getClusterId(),
        lineageId,
        job.withContent(job.state(), job.groups(), cutDefinition),
        time.timeMillis(),
        maxEpoch,
        ranges);
  }
}
