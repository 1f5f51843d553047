package dev.gtflow.server.admin;

import dev.gtflow.api.internal.plan.ChainPlan;
import dev.gtflow.api.internal.plan.ExecutionPlan;
import dev.gtflow.control.metadata.JobTable;
import dev.gtflow.control.metadata.StateLimits;
import dev.gtflow.protocol.admin.AdminErrors;
import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.wire.WireFormat;
import dev.gtflow.protocol.wire.WireWriter;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Refuses a job that is too large for the cluster, before a request changes any metadata. */
final class TaskLimit {
  /** Each task has a thread, and state for each of its peers; see journal/task-limit.md. */
  private static final int MAX_TASKS_PER_NODE = 768;

  /** Of a node's state limit, which is 40% of its heap. Leaves room for a failed node's tasks. */
  private static final int STATE_LIMIT_BYTES_PER_TASK = 160 << 10;

  private static final int MIN_TASKS_PER_NODE = 64;

  private static final int MAX_DEFINITION_BYTES = 1 << 20;

  private TaskLimit() {}

  static void checkDefinitionSize(
      ExecutionPlan plan,
      List<ExecutionPlan> retiredPlans,
      Map<String, String> parameters,
      String errorCode) {
    WireWriter writer = new WireWriter();
    Stream.concat(Stream.of(plan), retiredPlans.stream().map(ExecutionPlan::retainEndpoints))
        .forEach(stored -> WireFormat.of(ExecutionPlan.class).write(writer, stored));
    parameters.forEach((name, value) -> writer.writeString(name + value));
    if (writer.getSize() > MAX_DEFINITION_BYTES) {
      throw new RequestException(
          errorCode,
          "the job's plans and parameters would take %d bytes of metadata; the limit is %d, so shorten the job's parameters"
              .formatted(writer.getSize(), MAX_DEFINITION_BYTES));
    }
  }

  static void checkPlanChange(ClusterView cluster, ExecutionPlan oldPlan, ExecutionPlan newPlan) {
    checkAddedTasks(cluster, newPlan.countTasks() - oldPlan.countTasks());
  }

  /** Refuses a repartitioning whose average task would be too large for every node. */
  static void checkStateSizes(
      ClusterView cluster, JobInfo job, ExecutionPlan oldPlan, ExecutionPlan newPlan) {
    for (ChainPlan chain : oldPlan.chains()) {
      long totalBytes =
          job.listTasks().stream()
              .filter(task -> task.groupId() == chain.groupId())
              .mapToLong(cluster::getStateBytes)
              .sum();
      long taskBytes =
          totalBytes
              / chain.getStageNames().stream()
                  .map(newPlan::getChainOf)
                  .distinct()
                  .mapToInt(ChainPlan::partitionCount)
                  .sum();
      if (cluster.getNodes().stream().noneMatch(node -> StateLimits.canHold(node, 0, taskBytes))) {
        throw new RequestException(
            AdminErrors.INVALID_REQUEST,
            "a new task of the stages %s would have %d bytes of state, which does not fit on any node; use more partitions"
                .formatted(chain.getStageNames(), taskBytes));
      }
    }
  }

  /** Nodes that are down count too, so that an outage does not change the limit. */
  static void checkAddedTasks(ClusterView cluster, int addedCount) {
    int existingCount = cluster.getJobs().stream().mapToInt(job -> job.listTasks().size()).sum();
    checkCounts(cluster.getNodes().size(), existingCount, addedCount);
    checkHeapSizes(
        cluster.getNodes().stream().map(node -> node.profile().stateLimitBytes()).toList(),
        existingCount,
        addedCount);
  }

  static void checkHeapSizes(List<Long> stateLimitsBytes, int existingCount, int addedCount) {
    long limit =
        stateLimitsBytes.stream()
            .mapToLong(bytes -> Math.min(MAX_TASKS_PER_NODE, bytes / STATE_LIMIT_BYTES_PER_TASK))
            .map(taskCount -> Math.max(MIN_TASKS_PER_NODE, taskCount))
            .sum();
    if (addedCount > 0 && existingCount + addedCount > limit) {
      throw new RequestException(
          AdminErrors.INVALID_REQUEST,
          "the job would bring the cluster to %d tasks; the limit for its nodes' heap sizes is %d, so use fewer partitions, raise the heap size or add nodes"
              .formatted(existingCount + addedCount, limit));
    }
  }

  static void checkCounts(int nodeCount, int existingCount, int addedCount) {
    int limit = Math.min(JobTable.MAX_TASK_COUNT, nodeCount * MAX_TASKS_PER_NODE);
    int taskCount = existingCount + addedCount;
    if (addedCount > 0 && taskCount > limit) {
      throw new RequestException(
          AdminErrors.INVALID_REQUEST,
          String.format(
              "the job would bring the cluster to %s tasks; the limit for %s nodes is %s (%s per"
                  + " node, at most %s), so use fewer partitions, delete a job or add nodes",
              taskCount, nodeCount, limit, MAX_TASKS_PER_NODE, JobTable.MAX_TASK_COUNT));
    }
  }
}
