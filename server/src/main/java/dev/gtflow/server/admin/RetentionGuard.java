package dev.gtflow.server.admin;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.protocol.admin.Ages;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.read.ReadRequest;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.runtime.node.OwnerCalls;
import dev.gtflow.runtime.route.RouteService;
import dev.gtflow.runtime.spec.JobDefinitions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Finds the sinks with records whose retention an upgrade shortens, as a mistyped unit would. */
final class RetentionGuard {
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(5);

  private RetentionGuard() {}

  /** Describes the records that {@code retentionMillis} deletes earlier than the job does now. */
  static CompletableFuture<List<String>> listLosses(
      NodeServices services, JobInfo job, Map<String, Long> retentionMillis) {
    Map<String, Long> oldRetentionMillis = JobDefinitions.decodeDefinition(job).retentionMillis();
    CompletableFuture<String> losses = CompletableFuture.completedFuture("");
    for (JobEndpoints.Endpoint sink : RouteService.describeEndpoints(job).sinks()) {
      long oldMillis = oldRetentionMillis.getOrDefault(sink.name(), Long.MAX_VALUE);
      long newMillis = retentionMillis.getOrDefault(sink.name(), Long.MAX_VALUE);
      if (newMillis < oldMillis) {
        losses =
            losses.thenCombine(
                countRecords(services, job, sink)
                    .handle(
                        (count, failure) -> describeLoss(sink.name(), oldMillis, newMillis, count)),
                String::concat);
      }
    }
    return losses.thenApply(text -> text.lines().toList());
  }

  private static CompletableFuture<Long> countRecords(
      NodeServices services, JobInfo job, JobEndpoints.Endpoint sink) {
    long deadlineNanos = services.getMainLoop().nowNanos() + TIMEOUT_NANOS;
    CompletableFuture<Long> total = CompletableFuture.completedFuture(0L);
    for (TaskId task : job.listTasksWithLogs()) {
      if (sink.hasGroup(task.groupId())) {
        ReadRequest request =
            ReadRequest.createProbe(task, sink.name(), ReadRequest.EARLIEST, Optional.empty());
        total =
            total.thenCombine(
                OwnerCalls.callOwner(
                    services,
                    task,
                    () -> services.getMainLoop().nowNanos() < deadlineNanos,
                    owner ->
                        services
                            .messenger()
                            .call(
                                owner.address(),
                                request,
                                ReadRequest.Response.class,
                                TIMEOUT_NANOS)),
                (count, response) -> count + response.endOffset());
      }
    }
    return total;
  }

  private static String describeLoss(
      String sinkName, long oldMillis, long newMillis, @Nullable Long recordCount) {
    return recordCount != null && recordCount == 0
        ? ""
        : "shortening the retention of sink \"%s\" from %s to %s deletes every record older than that, out of %s\n"
            .formatted(
                sinkName,
                oldMillis == Long.MAX_VALUE
                    ? "unlimited"
                    : Ages.formatAge(Duration.ofMillis(oldMillis)),
                Ages.formatAge(Duration.ofMillis(newMillis)),
                recordCount == null ? "an unknown number" : recordCount + " written");
  }
}
