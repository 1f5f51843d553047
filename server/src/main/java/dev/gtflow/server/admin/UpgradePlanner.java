package dev.gtflow.server.admin;

import dev.gtflow.api.graph.JobRejectedException;
import dev.gtflow.api.internal.evolution.MigrationRules;
import dev.gtflow.api.internal.graph.Channel;
import dev.gtflow.api.internal.graph.JobGraph;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.plan.ChainPlan;
import dev.gtflow.api.internal.plan.ExecutionPlan;
import dev.gtflow.api.internal.plan.JobDefinition;
import dev.gtflow.api.internal.plan.Migration;
import dev.gtflow.api.internal.plan.MigrationChecker;
import dev.gtflow.api.internal.plan.PlanOptions;
import dev.gtflow.api.internal.plan.Planner;
import dev.gtflow.api.internal.plan.TaskLayouts;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Plans new code so that every task can restore the checkpoints that the old code wrote. */
final class UpgradePlanner {
  private UpgradePlanner() {}

  /** A plan, and how the job gets there. {@code losses} describes the data that it deletes. */
  record Result(ExecutionPlan plan, Optional<Migration> migration, List<String> losses) {}

  /** Keeps the tasks if they can read their checkpoints, and otherwise migrates to new ones. */
  static Result planUpgrade(JobDefinition definition, JobGraph graph, MigrationRules rules)
      throws JobRejectedException {
    ExecutionPlan oldPlan = definition.plan();
    ExecutionPlan newPlan = createPlan(definition, graph, rules);
    List<String> losses = MigrationChecker.checkMigration(oldPlan.graph(), graph, rules);
    Optional<ExecutionPlan> inPlace = TaskLayouts.findInPlacePlan(oldPlan, newPlan, rules);
    if (inPlace.isPresent()) {
      return new Result(inPlace.get(), Optional.empty(), losses);
    }
    List<String> removedEndpoints =
        oldPlan.retainEndpoints().graph().stages().stream()
            .map(Stage::name)
            .filter(name -> graph.findStage(name).isEmpty())
            .toList();
    return new Result(
        newPlan,
        Optional.of(new Migration(definition.computeNextGroupId(), rules, removedEndpoints)),
        losses);
  }

  private static ExecutionPlan createPlan(
      JobDefinition definition, JobGraph graph, MigrationRules rules) {
    ExecutionPlan oldPlan = definition.plan();
    PlanOptions options = oldPlan.options();
    Map<String, Integer> stageCounts = new TreeMap<>();
    options
        .stagePartitionCounts()
        .forEach((stage, count) -> stageCounts.put(rules.mapStageName(stage), count));
    stageCounts.keySet().removeIf(stage -> graph.findStage(stage).isEmpty());
    addInsertedStages(oldPlan, graph, stageCounts);
    return Planner.createSuccessorPlan(
        graph,
        options
            .withCounts(
                options.defaultPartitionCount(), stageCounts, definition.computeNextGroupId())
            .withAutomatic(
                options.isAutomatic(),
                options.fixedStageNames().stream()
                    .map(rules::mapStageName)
                    .filter(stageCounts::containsKey)
                    .toList()),
        oldPlan,
        rules::mapStageName);
  }

  /**
   * Gives a new stage that feeds an existing one the same partition count, so that they can fuse.
   */
  private static void addInsertedStages(
      ExecutionPlan oldPlan, JobGraph graph, Map<String, Integer> stageCounts) {
    for (ChainPlan chain : oldPlan.chains()) {
      if (chain.partitionCount() == oldPlan.options().defaultPartitionCount()) {
        continue;
      }
      Deque<String> receivers = new ArrayDeque<>(chain.getStageNames());
      while (!receivers.isEmpty()) {
        for (Channel channel : graph.getChannelsInto(receivers.remove())) {
          String sender = channel.fromStage();
          if (oldPlan.graph().findStage(sender).isEmpty()
              && stageCounts.putIfAbsent(sender, chain.partitionCount()) == null) {
            receivers.add(sender);
          }
        }
      }
    }
  }
}
