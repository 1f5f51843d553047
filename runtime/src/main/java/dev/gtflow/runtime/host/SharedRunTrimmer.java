package dev.gtflow.runtime.host;

import dev.gtflow.api.internal.plan.ChainPlan;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.TaskGroup;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.range.RangeLayout;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.runtime.node.OwnerCalls;
import dev.gtflow.runtime.spec.JobDefinitions;
import dev.gtflow.runtime.task.ChainDriver;
import dev.gtflow.storage.Log;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Trims the state logs of replaced tasks to what the job's present tasks still share. Main loop
 * only.
 *
 * <p>Each answer describes a durable manifest. That task's later manifests, and those of the tasks
 * that replace it, never refer to more of these logs. So any answer stays safe, also from a
 * superseded owner.
 */
public final class SharedRunTrimmer {
  private static final long POLL_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Asks a running task which entries of other tasks' logs its state needs. */
  @MessageType(id = 323)
  record GetInheritedRuns(TaskId task) implements Message {}

  /** For each such log, the first of those entries. */
  record InheritedRuns(Map<LogId, Long> firstIndexes) {}

  private final NodeServices services;
  private final long jobId;
  private final Map<LogId, Log> untrimmedLogs = new LinkedHashMap<>();
  private boolean isPolling;
  private boolean isClosed;

  public SharedRunTrimmer(NodeServices services, long jobId) {
    this.services = services;
    this.jobId = jobId;
  }

  static void serveRequests(NodeServices services, LocalTasks tasks) {
    services
        .messenger()
        .serve(
            GetInheritedRuns.class,
            Permission.NODE,
            (peer, request) ->
                tasks.call(
                    request.task(),
                    ChainDriver.class,
                    chain ->
                        CompletableFuture.completedFuture(
                            new InheritedRuns(chain.getInheritedIndexes()))));
  }

  public static boolean isEmpty(Log log) {
    return log.getFirstIndex() == log.getDurableIndex();
  }

  public void addLog(LogId id, Log log) {
    untrimmedLogs.put(id, log);
    if (!isPolling) {
      isPolling = true;
      services.getMainLoop().execute(this::pollTasks);
    }
  }

  public void removeLog(LogId id) {
    untrimmedLogs.remove(id);
  }

  public void close() {
    isClosed = true;
    untrimmedLogs.clear();
  }

  private void pollTasks() {
    untrimmedLogs.values().removeIf(SharedRunTrimmer::isEmpty);
    JobInfo job = services.cluster().findJob(jobId).orElse(null);
    isPolling = job != null && !untrimmedLogs.isEmpty() && !isClosed;
    if (job == null || !isPolling) {
      return;
    }
    Map<TaskId, HashRange> successors = collectSuccessors(job);
    Map<TaskId, CompletableFuture<InheritedRuns>> answersByTask = new HashMap<>();
    List<CompletableFuture<?>> trims = new ArrayList<>();
    for (LogId id : List.copyOf(untrimmedLogs.keySet())) {
      RangeLayout layout =
          job.findGroup(id.task().groupId()).map(TaskGroup::getLayout).orElse(null);
      if (layout == null || layout.isDeleted(id.task().partition())) {
        continue;
      }
      HashRange range = layout.getRange(id.task().partition());
      List<CompletableFuture<InheritedRuns>> answers =
          successors.entrySet().stream()
              .filter(successor -> successor.getValue().overlaps(range))
              .map(successor -> answersByTask.computeIfAbsent(successor.getKey(), this::askTask))
              .toList();
      trims.add(awaitAll(answers).thenRun(() -> trimLog(id, answers)));
    }
    Futures.onCompletion(
        awaitAll(trims),
        (unused, failure) -> services.getMainLoop().schedule(POLL_NANOS, this::pollTasks));
  }

  private void trimLog(LogId id, List<CompletableFuture<InheritedRuns>> answers) {
    Log log = untrimmedLogs.get(id);
    if (log != null) {
      log.trim(
          answers.stream()
              .map(answer -> answer.join().firstIndexes().getOrDefault(id, Long.MAX_VALUE))
              .reduce(log.getDurableIndex(), Math::min));
    }
  }

  /**
   * The plan has the tasks of the last committed upgrade, and none that is still importing. A child
   * inherits no more than its parents have, and answers only once it has imported their state.
   */
  private static Map<TaskId, HashRange> collectSuccessors(JobInfo job) {
    Map<TaskId, HashRange> successors = new TreeMap<>();
    for (ChainPlan chain : JobDefinitions.decodeDefinition(job).plan().chains()) {
      if (chain.checkpointed()) {
        job.getGroup(chain.groupId())
            .getLayout()
            .listTaskEntries()
            .forEach(
                entry ->
                    successors.put(
                        new TaskId(job.id(), chain.groupId(), entry.partition()), entry.range()));
      }
    }
    return successors;
  }

  private static CompletableFuture<Void> awaitAll(List<? extends CompletableFuture<?>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<InheritedRuns> askTask(TaskId task) {
    return OwnerCalls.callOwner(
        services,
        task,
        () -> false,
        owner ->
            services
                .messenger()
                .call(
                    owner.address(), new GetInheritedRuns(task), InheritedRuns.class, POLL_NANOS));
  }
}
