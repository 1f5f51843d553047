package dev.gtflow.control.failure;

import dev.gtflow.control.metadata.ControlContext;
import dev.gtflow.control.metadata.Replica;
import dev.gtflow.control.metadata.Timeouts;
import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.Member;
import dev.gtflow.protocol.cluster.TaskAssignment;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.net.Permission;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Tests links before tasks need them; the {@link ReachabilityTracker} reports the ones that fail.
 *
 * <p>The target of a planned move connects to the owners of the job's other groups, and to the
 * servers of the task's logs. In a large cluster, each node with tasks also probes one random owner
 * per heartbeat. A stalled stage sends nothing, so each later stage's faults would otherwise cost a
 * detection delay of their own.
 */
public final class LinkChecker {
  /** Gets its response when every such owner has answered a probe or is down. */
  @MessageType(id = 126, urgent = true)
  public record CheckLinks(TaskId task) implements Message {}

  /** The response to {@link CheckLinks}. */
  public record LinksChecked() {}

  private final ControlContext context;
  private final ReachabilityTracker reachability;
  private final RandomGenerator random;
  private boolean isSampling;

  public LinkChecker(ControlContext context, ReachabilityTracker reachability) {
    this.context = context;
    this.reachability = reachability;
    random = new SplittableRandom(context.replica().getLocalStartId());
  }

  public void start() {
    context
        .messenger()
        .serve(CheckLinks.class, Permission.NODE, (leader, request) -> checkLinks(request.task()));
    context.replica().addListener(this::scheduleSample);
  }

  private void scheduleSample() {
    ClusterView view = context.replica();
    if (!isSampling
        && view.getServers().size() >= Timeouts.MIN_SPARSE_SERVER_COUNT
        && !view.getLocalAssignments().isEmpty()) {
      isSampling = true;
      context.getLoop().schedule(context.timeouts().getHeartbeatNanos(), this::probeRandomOwner);
    }
  }

  private void probeRandomOwner() {
    isSampling = false;
    List<TaskAssignment> owners =
        List.copyOf(context.replica().getMetadata().getJobTable().getAssignments());
    if (!owners.isEmpty()) {
      reachability.reportUnresponsive(owners.get(random.nextInt(owners.size())).nodeId());
    }
    scheduleSample();
  }

  private CompletableFuture<LinksChecked> checkLinks(TaskId movingTask) {
    ClusterView view = context.replica();
    return CompletableFuture.allOf(
            Stream.concat(
                    streamLogServerIds(movingTask),
                    view.findJob(movingTask.jobId()).stream()
                        .flatMap(job -> job.listTasks().stream())
                        .filter(task -> task.groupId() != movingTask.groupId())
                        .flatMap(task -> view.findAssignment(task).stream())
                        .map(TaskAssignment::nodeId))
                .distinct()
                .flatMap(nodeId -> view.findNode(nodeId).stream())
                .map(reachability::probeUntilResolved)
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(unused -> new LinksChecked());
  }

  /** Returns the servers that a takeover seals, and those of this node's stripe group. */
  private Stream<String> streamLogServerIds(TaskId task) {
    Replica replica = context.replica();
    return Stream.concat(
        replica.getStripeGroups().findGroup(replica.getLocalNodeId()).stream(),
        replica.getMetadata().getJobTable().getSegmentLists().entrySet().stream()
            .filter(log -> log.getKey().task().equals(task))
            .flatMap(log -> log.getValue().segments().stream())
            .flatMap(segment -> segment.members().stream())
            .map(Member::nodeId));
  }
}
