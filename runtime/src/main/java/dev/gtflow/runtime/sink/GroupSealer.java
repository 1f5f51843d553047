package dev.gtflow.runtime.sink;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.protocol.cluster.RangeCatalog;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.range.RangeStep;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.runtime.route.RouteService;
import dev.gtflow.runtime.task.TaskComponent;
import dev.gtflow.runtime.task.TaskContext;
import java.util.concurrent.CompletableFuture;

/**
 * Ends the tasks of a group that an upgrade has replaced, once they serve only their sinks. A
 * source of format level 3 keeps its tasks, which still have its producers' positions.
 */
final class GroupSealer implements TaskComponent {
  /** Meanwhile each task drops its state from its log, which one owner would have to replay. */
  private static final long DELAY_NANOS = SECONDS.toNanos(10);

  private final NodeServices services;
  private final TaskContext context;
  private final RangeCatalog catalog;

  GroupSealer(NodeServices services, TaskContext context, RangeCatalog catalog) {
    this.services = services;
    this.context = context;
    this.catalog = catalog;
  }

  @Override
  public CompletableFuture<Void> finishRestore() {
    TaskId task = context.getTaskId();
    JobEndpoints endpoints = RouteService.describeEndpoints(context.getJob());
    boolean hasPositions =
        task.groupId() >= endpoints.firstProducerGroupId()
            && endpoints.sources().stream().anyMatch(source -> source.hasGroup(task.groupId()));
    if (!hasPositions && task.equals(context.getGroup().listRoutedTasks(task.jobId()).get(0))) {
      scheduleAttempt(task);
    }
    return CompletableFuture.completedFuture(null);
  }

  private void scheduleAttempt(TaskId task) {
    context
        .getLoop()
        .schedule(
            DELAY_NANOS,
            () -> {
              context.executeOnMainLoop(() -> sealGroup(task));
              scheduleAttempt(task);
            });
  }

  /** A refusal means that a parent has not finished, or that the group is sealed already. */
  private void sealGroup(TaskId task) {
    if (services.cluster().findJob(task.jobId()).filter(SealedLogService::isSettled).isPresent()) {
      Futures.onCompletion(
          catalog.changeRanges(task.jobId(), task.groupId(), new RangeStep.SealGroup()),
          (unused, refusal) -> {});
    }
  }
}
