package dev.gtflow.server.upstream;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.TaskGroup;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.read.ReadRequest;
import dev.gtflow.protocol.read.RecordAttributes;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.runtime.node.OwnerCalls;
import dev.gtflow.runtime.route.RouteService;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The committed end of a sink at one time, with which a consumer's progress is compared. */
public final class SinkBacklog {
  private static final long CALL_TIMEOUT_NANOS = SECONDS.toNanos(2);

  private record End(TaskId task, HashRange range, ReadRequest.Response response) {}

  private final NodeServices services;
  private final List<End> ends;

  private SinkBacklog(NodeServices services, List<End> ends) {
    this.services = services;
    this.ends = ends;
  }

  /**
   * Asks each partition once, and fails transiently unless all answer. Call it on the main loop.
   *
   * @param confirmsEnd see {@link ReadRequest#confirmsEnd}
   */
  public static CompletableFuture<SinkBacklog> fetchEnds(
      NodeServices services, JobInfo job, String sinkName, boolean confirmsEnd) {
    List<CompletableFuture<End>> calls = new ArrayList<>();
    for (JobEndpoints.Endpoint sink : RouteService.describeEndpoints(job).sinks()) {
      for (TaskGroup group : job.groups()) {
        if (sink.name().equals(sinkName) && sink.hasGroup(group.id())) {
          group
              .getLayout()
              .collectReadableRanges()
              .forEach(
                  (partition, range) -> {
                    TaskId task = new TaskId(job.id(), group.id(), partition);
                    calls.add(
                        probeTask(services, task, sinkName, confirmsEnd)
                            .thenApply(response -> new End(task, range, response)));
                  });
        }
      }
    }
    return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            answered ->
                new SinkBacklog(services, calls.stream().map(CompletableFuture::join).toList()));
  }

  /**
   * Counts the stored records that {@code consumer} has not durably passed. A task that does not
   * answer counts as having passed none.
   */
  public CompletableFuture<Long> countUnreadRecords(JobLinks.Consumer consumer) {
    return ConsumerProgress.UNKNOWN
        .fetchUpdate(services, consumer, /* isUrgent= */ false)
        .thenApply(this::countUnreadRecords);
  }

  /** Returns whether {@code consumer} has durably passed the records, and any marks it needs. */
  public CompletableFuture<Boolean> isPassedBy(JobLinks.Consumer consumer) {
    return ConsumerProgress.UNKNOWN
        .fetchUpdate(services, consumer, /* isUrgent= */ true)
        .thenApply(
            progress ->
                countUnreadRecords(progress) == 0
                    && (!consumer.link().isComplete() || hasPassedMarks(progress)));
  }

  private long countUnreadRecords(ConsumerProgress progress) {
    long count = 0;
    for (End end : ends) {
      long nextOffset =
          Math.max(end.response.deletedOffset(), progress.findNextOffset(end.task, end.range));
      count += Math.max(0, end.response.endOffset() - nextOffset);
    }
    return count;
  }

  /** A source may have passed a final partition without its mark, which its successors repeat. */
  private boolean hasPassedMarks(ConsumerProgress progress) {
    int groupId = ends.stream().mapToInt(end -> end.task.groupId()).max().orElse(0);
    long markMillis =
        ends.stream()
            .filter(end -> end.task.groupId() == groupId && !end.response.isFinal())
            .mapToLong(end -> end.response.markMillis())
            .min()
            .orElse(RecordAttributes.NO_MARK);
    return progress.findMarkMillis(HashRange.FULL) >= markMillis;
  }

  private static CompletableFuture<ReadRequest.Response> probeTask(
      NodeServices services, TaskId task, String sinkName, boolean confirmsEnd) {
    ReadRequest request =
        new ReadRequest(
            task, sinkName, ReadRequest.EARLIEST, Optional.empty(), 0, true, 0, confirmsEnd);
    return OwnerCalls.callOwner(
        services,
        task,
        () -> false,
        owner ->
            services
                .messenger()
                .call(owner.address(), request, ReadRequest.Response.class, CALL_TIMEOUT_NANOS));
  }
}
