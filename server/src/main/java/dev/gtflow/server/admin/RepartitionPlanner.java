package dev.gtflow.server.admin;

import dev.gtflow.api.internal.plan.ChainPlan;
import dev.gtflow.api.internal.plan.ExecutionPlan;
import dev.gtflow.api.internal.plan.JobDefinition;
import dev.gtflow.api.internal.plan.PlanOptions;
import dev.gtflow.api.internal.plan.Planner;
import dev.gtflow.protocol.admin.AdminErrors;
import dev.gtflow.protocol.admin.RepartitionJob;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.runtime.spec.JobDefinitions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Plans a job's graph with new partition counts, in task groups that it has never used. */
final class RepartitionPlanner {
  private RepartitionPlanner() {}

  /** Returns the new plan, or empty if the job has its ranges and keeps them. */
  static Optional<ExecutionPlan> createPlan(JobInfo job, RepartitionJob request) {
    JobDefinition definition = JobDefinitions.decodeDefinition(job);
    ExecutionPlan oldPlan = definition.plan();
    ExecutionPlan plan;
    try {
      plan =
          Planner.createSuccessorPlan(
              oldPlan.graph(), createOptions(definition, request), oldPlan, name -> name);
    } catch (IllegalArgumentException e) {
      throw createRefusal(String.valueOf(e.getMessage()));
    }
    if (listAutomaticStages(plan).equals(listAutomaticStages(oldPlan))
        && listPartitionCounts(plan).equals(listPartitionCounts(oldPlan))
        && Repartitioner.hasRanges(job, oldPlan)) {
      return Optional.empty();
    }
    return Optional.of(plan);
  }

  private static PlanOptions createOptions(JobDefinition definition, RepartitionJob request) {
    ExecutionPlan oldPlan = definition.plan();
    Map<String, Integer> stageCounts = new TreeMap<>();
    request
        .stagePartitionCounts()
        .forEach(
            (stageName, count) -> {
              List<String> fusedNames = oldPlan.getChainOf(stageName).getStageNames();
              if (!count.equals(stageCounts.getOrDefault(stageName, count))) {
                throw createRefusal(
                    "stages " + fusedNames + " are fused, and need one partition count");
              }
              fusedNames.forEach(name -> stageCounts.put(name, count));
            });
    PlanOptions oldOptions = oldPlan.options();
    List<String> fixedNames = new ArrayList<>(stageCounts.keySet());
    fixedNames.addAll(oldOptions.fixedStageNames());
    if (request.partitionCount().isEmpty()) {
      oldOptions.stagePartitionCounts().forEach(stageCounts::putIfAbsent);
    }

    return oldOptions
        .withCounts(
            request.partitionCount().orElse(oldOptions.defaultPartitionCount()),
            stageCounts,
            definition.computeNextGroupId())
        .withAutomatic(oldOptions.isAutomatic() && request.partitionCount().isEmpty(), fixedNames);
  }

  private static List<List<String>> listAutomaticStages(ExecutionPlan plan) {
    return plan.listAutomaticChains().stream().map(ChainPlan::getStageNames).toList();
  }

  private static List<Integer> listPartitionCounts(ExecutionPlan plan) {
    return plan.graph().stages().stream()
        .map(stage -> plan.getChainOf(stage.name()).partitionCount())
        .toList();
  }

  private static RequestException createRefusal(String message) {
    return new RequestException(AdminErrors.INVALID_REQUEST, message);
  }
}
