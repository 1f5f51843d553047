package dev.gtflow.server.admin;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.graph.StageKind;
import dev.gtflow.api.internal.plan.ChainPlan;
import dev.gtflow.api.internal.plan.ExecutionPlan;
import dev.gtflow.api.internal.plan.JobDefinition;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.runtime.node.OwnerCalls;
import dev.gtflow.runtime.spec.JobDefinitions;
import dev.gtflow.runtime.upgrade.SourceSamplePlugin.GetSourceSample;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Fetches the sampled source records of a job from its tasks. Main loop only. */
final class SampleCollector {
  private static final int TASKS_PER_ROUND = 8;

  /** No further round starts once a source has this many records. */
  private static final int SUFFICIENT_RECORD_COUNT = 1024;

  private static final long CALL_TIMEOUT_NANOS = SECONDS.toNanos(2);

  /** A task that has not restored by then contributes no records. */
  private static final long RETRY_TIMEOUT_NANOS = SECONDS.toNanos(10);

  private final NodeServices services;
  private final long deadlineNanos;
  private final Map<String, List<Bytes>> recordsBySource = new TreeMap<>();

  private SampleCollector(NodeServices services) {
    this.services = services;
    deadlineNanos = services.getMainLoop().nowNanos() + RETRY_TIMEOUT_NANOS;
  }

  /** Never fails. */
  static CompletableFuture<Map<String, List<Bytes>>> collectSamples(
      NodeServices services, JobInfo job) {
    JobDefinition definition = JobDefinitions.decodeDefinition(job);
    SampleCollector collector = new SampleCollector(services);
    return CompletableFuture.allOf(
            definition.plan().graph().stages().stream()
                .filter(stage -> stage.kind() == StageKind.SOURCE)
                .map(Stage::name)
                .map(name -> collector.askTasks(name, listTasks(job, definition, name)))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(unused -> collector.recordsBySource);
  }

  /** The newest come first. The tasks that a repartitioning has retired keep their samples. */
  private static List<TaskId> listTasks(JobInfo job, JobDefinition definition, String sourceName) {
    List<ExecutionPlan> plans = new ArrayList<>(definition.retiredPlans());
    plans.add(definition.plan());
    List<TaskId> tasks = new ArrayList<>();
    for (int index = plans.size() - 1; index >= 0; index--) {
      for (ChainPlan chain : plans.get(index).chains()) {
        if (chain.getSources().stream().anyMatch(source -> source.name().equals(sourceName))
            && !definition.isRemovedEndpoint(sourceName, chain.groupId())) {
          tasks.addAll(job.getGroup(chain.groupId()).listRoutedTasks(job.id()));
        }
      }
    }
    return tasks;
  }

  private CompletableFuture<Void> askTasks(String sourceName, List<TaskId> tasks) {
    List<Bytes> records = recordsBySource.computeIfAbsent(sourceName, name -> new ArrayList<>());
    if (tasks.isEmpty() || records.size() >= SUFFICIENT_RECORD_COUNT) {
      return CompletableFuture.completedFuture(null);
    }
    int taskCount = Math.min(tasks.size(), TASKS_PER_ROUND);
    List<CompletableFuture<List<Bytes>>> calls =
        tasks.subList(0, taskCount).stream()
            .map(task -> askTask(new GetSourceSample(task, sourceName)))
            .toList();
    return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
        .thenCompose(
            answered -> {
              calls.forEach(call -> records.addAll(call.join()));
              return askTasks(sourceName, tasks.subList(taskCount, tasks.size()));
            });
  }

  private CompletableFuture<List<Bytes>> askTask(GetSourceSample request) {
    return OwnerCalls.callOwner(
            services,
            request.task(),
            () -> services.getMainLoop().nowNanos() < deadlineNanos,
            owner ->
                services
                    .messenger()
                    .call(
                        owner.address(),
                        request,
                        GetSourceSample.Response.class,
                        CALL_TIMEOUT_NANOS))
        .handle((response, failure) -> failure == null ? response.records() : List.of());
  }
}
