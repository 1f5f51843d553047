package dev.gtflow.server.admin;

import dev.gtflow.api.internal.plan.JobDefinition;
import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.api.internal.plan.SinkClock;
import dev.gtflow.protocol.backup.JobCut;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.ClusterClock;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.runtime.node.OwnerCalls;
import dev.gtflow.runtime.route.RouteService;
import dev.gtflow.runtime.sink.FindLastWrite;
import dev.gtflow.runtime.spec.JobDefinitions;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Gives a restored job the {@link SinkClock} that preserves the age of its records. */
final class RestoredClock {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final AdminContext context;

  RestoredClock(AdminContext context) {
    this.context = context;
  }

  /** Two clusters share only the time of day, so that measures the time since the cut. */
  SinkClock createClock(JobCut cut) {
    SinkClock original = JobDefinitions.decodeDefinition(cut.job()).sinkClock();
    if (cut.clusterId() == context.getCluster().getClusterId()) {
      return new SinkClock(original.offsetMillis(), Optional.empty(), true, original.history());
    }
    ClusterClock clock = context.services().clock();
    long cutMillis =
        clock.getSteadyMillis() - Math.max(0, clock.getTimeMillis() - cut.timeMillis());
    return original
        .cutMillis()
        .map(
            originalCutMillis ->
                new SinkClock(
                    original.offsetMillis() + originalCutMillis - cutMillis,
                    Optional.empty(),
                    true,
                    original.history()))
        .orElseGet(() -> new SinkClock(0, Optional.of(cutMillis), true, List.of()));
  }

  /**
   * Returns the job's definition with a known offset. A backup of format level 2 lacks the offset,
   * so its latest record counts as written at the cut, which makes no record older than it is.
   */
  CompletableFuture<Bytes> completeDefinition(
      JobInfo job, boolean isRetentionPaused, BooleanSupplier isActive) {
    JobDefinition definition = JobDefinitions.decodeDefinition(job);
    SinkClock clock = definition.sinkClock();
    if (clock.isOffsetKnown() && clock.isRetentionPaused() == isRetentionPaused) {
      return CompletableFuture.completedFuture(job.definition());
    }
    return clock
        .cutMillis()
        .map(
            cutMillis ->
                findLastWrite(job, isActive)
                    .thenApply(millis -> millis == 0 ? 0L : millis - cutMillis))
        .orElseGet(() -> CompletableFuture.completedFuture(clock.offsetMillis()))
        .thenApply(
            offsetMillis ->
                context.encodeDefinition(
                    definition.withSinkClock(
                        new SinkClock(
                            offsetMillis, Optional.empty(), isRetentionPaused, clock.history()))));
  }

  private CompletableFuture<Long> findLastWrite(JobInfo job, BooleanSupplier isActive) {
    List<JobEndpoints.Endpoint> sinks = RouteService.describeEndpoints(job).sinks();
    List<CompletableFuture<FindLastWrite.Response>> responses =
        job.listTasksWithLogs().stream()
            .filter(task -> sinks.stream().anyMatch(sink -> sink.hasGroup(task.groupId())))
            .map(task -> callTask(task, isActive))
            .toList();
    return CompletableFuture.allOf(responses.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            unused ->
                responses.stream()
                    .mapToLong(response -> response.join().timeMillis())
                    .max()
                    .orElse(0));
  }

  private CompletableFuture<FindLastWrite.Response> callTask(
      TaskId task, BooleanSupplier isActive) {
    NodeServices services = context.services();
    return OwnerCalls.callOwner(
        services,
        task,
        isActive,
        owner ->
            services
                .messenger()
                .call(
                    owner.address(),
                    new FindLastWrite(task),
                    FindLastWrite.Response.class,
                    TIMEOUT_NANOS));
  }
}
