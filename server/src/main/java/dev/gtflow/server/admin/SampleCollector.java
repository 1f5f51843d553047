package dev.gtflow.server.admin;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.runtime.node.OwnerCalls;
import dev.gtflow.runtime.route.RouteService;
import dev.gtflow.runtime.upgrade.SourceSamplePlugin.GetSourceSample;
import java.util.ArrayList;
import java.util.Comparator;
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
    JobEndpoints endpoints = RouteService.describeEndpoints(job);
    SampleCollector collector = new SampleCollector(services);
    return CompletableFuture.allOf(
            endpoints.sources().stream()
                .map(
                    source ->
                        collector.askTasks(
                            source.name(),
                            listTasks(job, endpoints.listProducerGenerations(source))))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(unused -> collector.recordsBySource);
  }

  /** The newest come first. The tasks that format level 3 has retired keep their samples. */
  private static List<TaskId> listTasks(JobInfo job, List<JobEndpoints.Generation> generations) {
    return generations.stream()
        .map(JobEndpoints.Generation::groupId)
        .sorted(Comparator.reverseOrder())
        .flatMap(groupId -> job.getGroup(groupId).listRoutedTasks(job.id()).stream())
        .toList();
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
