package dev.gtflow.server.upstream;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.protocol.admin.SinkConsumer;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.runtime.node.NodeServices;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Describes the holds of all jobs' consumers for the cluster's status. Main loop only. */
public final class ConsumerStatuses {
  /** Below the timeout of the nodes' reports, so that it never delays a status. */
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(1);

  private ConsumerStatuses() {}

  /** Returns the consumers by the id of the job that they read. It never fails. */
  public static CompletableFuture<Map<Long, List<SinkConsumer>>> collectConsumers(
      NodeServices services) {
    Map<Long, List<SinkConsumer>> consumersByJobId = new HashMap<>();
    CompletableFuture<Void> all = CompletableFuture.completedFuture(null);
    for (JobInfo job : services.cluster().getJobs()) {
      for (JobLinks.Consumer consumer : JobLinks.listConsumers(services.cluster(), job.name())) {
        all =
            all.thenAcceptBoth(
                countHeldRecords(services, job, consumer),
                (unused, count) ->
                    consumersByJobId
                        .computeIfAbsent(job.id(), id -> new ArrayList<>())
                        .add(
                            new SinkConsumer(
                                consumer.link().sinkName(),
                                consumer.job().name(),
                                count.orElse(null))));
      }
    }
    return all.thenApply(unused -> consumersByJobId);
  }

  private static CompletableFuture<Optional<Long>> countHeldRecords(
      NodeServices services, JobInfo job, JobLinks.Consumer consumer) {
    CompletableFuture<Optional<Long>> result =
        SinkBacklog.fetchEnds(services, job, consumer.link().sinkName(), /* confirmsEnd= */ false)
            .thenCompose(backlog -> backlog.countUnreadRecords(consumer))
            .handle((count, failure) -> Optional.ofNullable(count));
    services.getMainLoop().schedule(TIMEOUT_NANOS, () -> result.complete(Optional.empty()));
    return result;
  }
}
