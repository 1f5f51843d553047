package dev.gtflow.runtime.host;

import dev.gtflow.api.internal.plan.ChainPlan;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.runtime.node.OwnerCalls;
import dev.gtflow.runtime.spec.JobDefinitions;
import dev.gtflow.runtime.spec.TaskSpec;
import dev.gtflow.runtime.task.ChainDriver;
import dev.gtflow.storage.Log;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Trims the state logs of a retired task to what the job's present tasks still share. Main loop
 * only.
 *
 * <p>Each answer describes a durable manifest. That task's later manifests, and those of the tasks
 * that replace it, never refer to more of these logs. So any answer stays safe, also from a
 * superseded owner.
 */
final class RetiredRunTrimmer {
  private static final long POLL_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Asks a running task which entries of other tasks' logs its state needs. */
  @MessageType(id = 323)
  record GetInheritedRuns(TaskId task) implements Message {}

  /** For each such log, the first of those entries. */
  record InheritedRuns(Map<LogId, Long> firstIndexes) {}

  private final TaskSpec spec;
  private final NodeServices services;
  private final BooleanSupplier isClosed;
  private final Map<LogId, Log> untrimmedLogs = new LinkedHashMap<>();
  private boolean isPolling;

  RetiredRunTrimmer(TaskSpec spec, NodeServices services, BooleanSupplier isClosed) {
    this.spec = spec;
    this.services = services;
    this.isClosed = isClosed;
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

  void addLog(LogId id, Log log) {
    untrimmedLogs.put(id, log);
    if (!isPolling) {
      pollTasks();
    }
  }

  private void pollTasks() {
    untrimmedLogs.values().removeIf(log -> log.getFirstIndex() == log.getDurableIndex());
    JobInfo job = services.cluster().findJob(spec.id().jobId()).orElse(null);
    isPolling = job != null && !untrimmedLogs.isEmpty() && !isClosed.getAsBoolean();
    if (job == null || !isPolling) {
      return;
    }
    List<CompletableFuture<InheritedRuns>> answers =
        listSuccessors(job).stream().map(this::askTask).toList();
    Futures.onCompletion(
        CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new)),
        (unused, failure) -> {
          if (failure == null && !isClosed.getAsBoolean()) {
            untrimmedLogs.forEach((id, log) -> log.trim(computeTrimIndex(id, log, answers)));
          }
          services.getMainLoop().schedule(POLL_NANOS, this::pollTasks);
        });
  }

  private static long computeTrimIndex(
      LogId id, Log log, List<CompletableFuture<InheritedRuns>> answers) {
    return answers.stream()
        .map(answer -> answer.join().firstIndexes().getOrDefault(id, Long.MAX_VALUE))
        .reduce(log.getDurableIndex(), Math::min);
  }

  /** The plan has the tasks of the last committed change, and none that is still importing. */
  private List<TaskId> listSuccessors(JobInfo job) {
    return JobDefinitions.decodeDefinition(job).plan().chains().stream()
        .filter(ChainPlan::checkpointed)
        .flatMap(
            chain ->
                job.getRangeMap(chain.groupId()).listOverlaps(spec.getHashRange()).stream()
                    .map(partition -> new TaskId(job.id(), chain.groupId(), partition)))
        .toList();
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
