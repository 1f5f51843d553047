package dev.gtflow.server.admin;

import dev.gtflow.protocol.admin.Retries;
import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.JobState;
import dev.gtflow.protocol.cluster.NodeState;
import dev.gtflow.protocol.cluster.TaskId;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Takes all work off a node, so that its exit stalls nothing. */
public final class NodeDrain {
  private NodeDrain() {}

  /** Completes when the node's tasks run elsewhere and it is not the controller. */
  public static CompletableFuture<Void> drainNode(
      AdminContext context, String nodeId, BooleanSupplier isActive) {
    ClusterView cluster = context.getCluster();
    // A repeat cannot tell which tasks the first attempt has moved, and so waits for all.
    boolean isRepeat = isDraining(cluster, nodeId);
    // The tasks of a job that is being deployed or restored do not start until that has ended.
    List<TaskId> tasks =
        cluster.getJobs().stream()
            .filter(job -> job.state() != JobState.DEPLOYING)
            .flatMap(job -> job.listTasks().stream())
            .filter(
                task ->
                    isRepeat
                        || cluster
                            .findAssignment(task)
                            .filter(owner -> owner.nodeId().equals(nodeId))
                            .isPresent())
            .toList();
    return context
        .control()
        .getNodeCatalog()
        .drainNode(nodeId)
        .thenCompose(reassigned -> context.waitUntilRestored(tasks, isActive, status -> {}))
        .thenCompose(
            restored ->
                Retries.retryWhile(
                    context.services().getMainLoop(),
                    isActive,
                    () -> requireOtherLeader(context, nodeId)));
  }

  private static boolean isDraining(ClusterView cluster, String nodeId) {
    return cluster.findNode(nodeId).filter(node -> node.state() == NodeState.DRAINING).isPresent();
  }

  private static CompletableFuture<Void> requireOtherLeader(AdminContext context, String nodeId) {
    List<String> nonVoterIds = context.control().getVoters().nonVoterIds();
    boolean hasSuccessor =
        context.getCluster().getServers().stream()
            .filter(server -> !nonVoterIds.contains(server.id()))
            .anyMatch(server -> server.state() == NodeState.UP && !server.id().equals(nodeId));
    // A restart ends the drain, and the node may then lead again.
    if (isDraining(context.getCluster(), nodeId)
        && hasSuccessor
        && context.control().findLeaderId().orElse(nodeId).equals(nodeId)) {
      throw Retries.createUnavailable("no other node is the controller yet");
    }
    return CompletableFuture.completedFuture(null);
  }
}
