package dev.gtflow.server.group;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.client.GroupLag;
import dev.gtflow.client.ReaderGroups;
import dev.gtflow.client.route.ClusterConnection;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.group.GroupSummary;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.runtime.host.TaskRouter;
import dev.gtflow.runtime.node.NodeServices;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Measures the reader groups that this node coordinates, for status and metrics. Main loop only.
 */
public final class LagMonitor {
  private static final long INTERVAL_NANOS = SECONDS.toNanos(3);

  /** The last figures stay while a partition does not answer. */
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(30);

  private final NodeServices services;
  private final ClusterConnection connection;
  private final Map<Long, List<GroupSummary>> summariesByJobId = new TreeMap<>();
  private @Nullable TaskRouter router;

  /** Creates the monitor from the node's own connection to its cluster. */
  public LagMonitor(NodeServices services, ClusterConnection connection) {
    this.services = services;
    this.connection = connection;
  }

  /** Returns the groups by job id, as of a few seconds ago. */
  public Map<Long, List<GroupSummary>> collectSummaries() {
    Map<Long, List<GroupSummary>> summaries = new TreeMap<>(summariesByJobId);
    summaries.keySet().removeIf(jobId -> !isCoordinator(jobId));
    return summaries;
  }

  void start(TaskRouter taskRouter) {
    router = taskRouter;
    services.metrics().addCollector(this::collectSamples);
  }

  /** Measures the job's groups until another node coordinates them. */
  void watchJob(long jobId) {
    if (summariesByJobId.putIfAbsent(jobId, List.of()) == null) {
      measureGroups(jobId);
    }
  }

  private boolean isCoordinator(long jobId) {
    return requireNonNull(router)
        .findLocalEpoch(ReaderGroups.getCoordinatorTask(jobId))
        .isPresent();
  }

  private void measureGroups(long jobId) {
    JobInfo job = services.cluster().findJob(jobId).orElse(null);
    if (job == null || !isCoordinator(jobId)) {
      summariesByJobId.remove(jobId);
      return;
    }
    EventLoop loop = services.getMainLoop();
    CompletableFuture<Void> end = new CompletableFuture<>();
    CompletableFuture<List<GroupSummary>> summaries =
        requireNonNull(router)
            .call(
                ReaderGroups.getCoordinatorTask(jobId),
                GroupCoordinator.class,
                coordinator -> CompletableFuture.completedFuture(coordinator.describeGroups()))
            .thenCompose(
                groups ->
                    connection
                        .watchRoutes(job.name())
                        .whenResolved()
                        .thenCompose(routes -> GroupLag.measureGroups(routes, groups, end)));
    Cancellable timeout = loop.schedule(TIMEOUT_NANOS, () -> summaries.cancel(false));
    Futures.onCompletion(
        summaries,
        (measured, failure) -> {
          timeout.cancel();
          end.complete(null);
          if (failure == null) {
            summariesByJobId.put(jobId, measured);
          }
          loop.schedule(INTERVAL_NANOS, () -> measureGroups(jobId));
        });
  }

  private List<Metrics.Sample> collectSamples() {
    List<Metrics.Sample> samples = new ArrayList<>();
    collectSummaries()
        .forEach(
            (jobId, groups) -> {
              String jobName = services.cluster().findJob(jobId).map(JobInfo::name).orElse("");
              for (GroupSummary group : groups) {
                List<String> labels =
                    List.of("job", jobName, "sink", group.sink(), "group", group.name());
                samples.add(
                    new Metrics.Sample(
                        "gtflow_reader_group_lag_records",
                        "Stored sink records after a reader group's cursors.",
                        false,
                        labels,
                        (double) group.lagRecords()));
                samples.add(
                    new Metrics.Sample(
                        "gtflow_reader_group_members",
                        "Members of a reader group.",
                        false,
                        labels,
                        group.members()));
              }
            });
    return samples;
  }
}
