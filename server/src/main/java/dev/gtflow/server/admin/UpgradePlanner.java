package dev.gtflow.server.admin;

import dev.gtflow.api.graph.Channel;
import dev.gtflow.api.graph.JobGraph;
import dev.gtflow.api.graph.JobRejectedException;
import dev.gtflow.api.plan.ChainPlan;
import dev.gtflow.api.plan.ChannelPlan;
import dev.gtflow.api.plan.ExecutionPlan;
import dev.gtflow.api.plan.PlanOptions;
import dev.gtflow.api.plan.Planner;
import dev.gtflow.api.plan.UpgradeChecker;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Plans new code so that every task can restore the checkpoints that the old code wrote. */
final class UpgradePlanner {
  private UpgradePlanner() {}

  /**
   * Throws {@link JobRejectedException} if state or undelivered records would be lost or misread.
   */
  static ExecutionPlan createPlan(ExecutionPlan oldPlan, JobGraph graph) {
    PlanOptions options = oldPlan.options();
    Map<String, Integer> stageCounts = new TreeMap<>(options.stagePartitionCounts());
    stageCounts.keySet().removeIf(stage -> graph.findStage(stage).isEmpty());
    ExecutionPlan newPlan =
        Planner.createPlan(
            graph,
            new PlanOptions(
                options.defaultPartitionCount(),
                stageCounts,
                options.fusion(),
                options.firstGroupId()));
    UpgradeChecker.checkUpgrade(oldPlan, graph);

    Set<String> oldLayout = describeLayout(oldPlan, graph);
    Set<String> newLayout = describeLayout(newPlan, oldPlan.graph());
    if (!oldLayout.equals(newLayout)) {
      List<String> violations = new ArrayList<>();
      oldLayout.stream()
          .filter(part -> !newLayout.contains(part))
          .forEach(part -> violations.add("only the running job has " + part));
      newLayout.stream()
          .filter(part -> !oldLayout.contains(part))
          .forEach(part -> violations.add("only the new job has " + part));
      violations.add(
          "an upgrade must keep the tasks and the channels between them; deploy this jar under a new name");
      throw new JobRejectedException(violations);
    }
    return newPlan;
  }

  /** Describes the chains, by the stages that {@code otherGraph} also has, and their channels. */
  private static Set<String> describeLayout(ExecutionPlan plan, JobGraph otherGraph) {
    Set<String> layout = new TreeSet<>();
    for (ChainPlan chain : plan.chains()) {
      List<String> stages =
          chain.getStageNames().stream()
              .filter(stage -> otherGraph.findStage(stage).isPresent())
              .sorted()
              .toList();
      layout.add(
          "task group %d with %d partitions%s and the common stages %s"
              .formatted(
                  chain.groupId(),
                  chain.partitionCount(),
                  chain.checkpointed() ? "" : ", no checkpoints",
                  stages));
      chain
          .outboundChannels()
          .forEach(channel -> layout.add(describeChannel(plan.graph(), channel)));
    }
    return layout;
  }

  private static String describeChannel(JobGraph graph, ChannelPlan plan) {
    Channel channel = plan.channel();
    return "a channel %s.%s -> %s.%s of type %s with routing %s"
        .formatted(
            channel.fromStage(),
            graph.getStage(channel.fromStage()).outputs().get(channel.outputIndex()).name(),
            channel.toStage(),
            graph.getStage(channel.toStage()).inputs().get(channel.inputIndex()).name(),
            channel.type(),
            plan.routing());
  }
}
