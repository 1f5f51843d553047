package dev.gtflow.control.failure;

import dev.gtflow.control.metadata.ControlContext;
import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.TaskAssignment;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.net.Permission;
import java.util.concurrent.CompletableFuture;

/**
 * Has the target of a planned move open the connections that the task may need: those to the owners
 * of the job's other groups. The {@link ReachabilityTracker} reports the ones that fail.
 */
public final class LinkChecker {
  /** Gets its response when every such owner has answered a probe or is down. */
  @MessageType(id = 126, urgent = true)
  public record CheckLinks(TaskId task) implements Message {}

  /** The response to {@link CheckLinks}. */
  public record LinksChecked() {}

  private final ControlContext context;
  private final ReachabilityTracker reachability;

  public LinkChecker(ControlContext context, ReachabilityTracker reachability) {
    this.context = context;
    this.reachability = reachability;
  }

  public void start() {
    context
        .messenger()
        .serve(CheckLinks.class, Permission.NODE, (leader, request) -> checkLinks(request.task()));
  }

  private CompletableFuture<LinksChecked> checkLinks(TaskId movingTask) {
    ClusterView view = context.replica();
    return CompletableFuture.allOf(
            view.findJob(movingTask.jobId()).stream()
                .flatMap(job -> job.listTasks().stream())
                .filter(task -> task.groupId() != movingTask.groupId())
                .flatMap(task -> view.findAssignment(task).stream())
                .map(TaskAssignment::nodeId)
                .distinct()
                .flatMap(nodeId -> view.findNode(nodeId).stream())
                .map(reachability::probeUntilResolved)
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(unused -> new LinksChecked());
  }
}
