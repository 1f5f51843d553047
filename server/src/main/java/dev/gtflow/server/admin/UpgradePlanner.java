package dev.gtflow.server.admin;

import dev.gtflow.api.graph.Channel;
import dev.gtflow.api.graph.JobGraph;
import dev.gtflow.api.graph.JobRejectedException;
import dev.gtflow.api.plan.ChainPlan;
import dev.gtflow.api.plan.ChannelPlan;
import dev.gtflow.api.plan.ExecutionPlan;
import dev.gtflow.api.plan.JobDefinition;
import dev.gtflow.api.plan.PlanOptions;
import dev.gtflow.api.plan.Planner;
import dev.gtflow.api.plan.UpgradeChecker;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;

/** Plans new code so that every task can restore the checkpoints that the old code wrote. */
final class UpgradePlanner {
  private UpgradePlanner() {}

  /**
   * Throws {@link JobRejectedException} if state or undelivered records would be lost or misread.
   */
  static ExecutionPlan createPlan(JobDefinition definition, JobGraph graph) {
    ExecutionPlan oldPlan = definition.plan();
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
                definition.computeNextGroupId()),
            oldPlan.graph());
    UpgradeChecker.checkUpgrade(oldPlan, graph);

    ExecutionPlan plan = reuseGroupIds(newPlan, oldPlan);

    Set<String> newLayout = describeLayout(plan, oldPlan.graph());
    List<String> violations =
        describeLayout(oldPlan, graph).stream()
            .filter(part -> !newLayout.contains(part))
            .map(
                part ->
                    "the new job lacks " + part + "; restore it, or deploy the jar as a new job")
            .toList();
    if (!violations.isEmpty()) {
      throw new JobRejectedException(violations);
    }
    return plan;
  }

  /** Gives each chain that has a stage of {@code oldPlan} the id of that stage's group. */
  private static ExecutionPlan reuseGroupIds(ExecutionPlan plan, ExecutionPlan oldPlan) {
    IntUnaryOperator mapId =
        groupId ->
            plan.getChain(groupId).getStageNames().stream()
                .filter(stage -> oldPlan.graph().findStage(stage).isPresent())
                .map(stage -> oldPlan.getChainOf(stage).groupId())
                .findFirst()
                .orElse(groupId);
    UnaryOperator<ChannelPlan> mapChannel =
        channel ->
            new ChannelPlan(
                channel.id(),
                channel.channel(),
                mapId.applyAsInt(channel.fromGroupId()),
                mapId.applyAsInt(channel.toGroupId()),
                channel.routing(),
                channel.exactlyOnce());
    UnaryOperator<ChainPlan> mapChain =
        chain ->
            new ChainPlan(
                mapId.applyAsInt(chain.groupId()),
                chain.partitionCount(),
                chain.stages(),
                chain.fusedChannels(),
                chain.inboundChannels().stream().map(mapChannel).toList(),
                chain.outboundChannels().stream().map(mapChannel).toList(),
                chain.checkpointed());
    return new ExecutionPlan(
        plan.graph(), plan.options(), plan.chains().stream().map(mapChain).toList());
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
    long parallelIndex = graph.countEarlierParallelChannels(plan.id());
    return "%s %s.%s -> %s.%s of type %s with routing %s"
        .formatted(
            parallelIndex == 0 ? "a channel" : "parallel channel " + (parallelIndex + 1),
            channel.fromStage(),
            graph.getStage(channel.fromStage()).outputs().get(channel.outputIndex()).name(),
            channel.toStage(),
            graph.getStage(channel.toStage()).inputs().get(channel.inputIndex()).name(),
            channel.type(),
            plan.routing());
  }
}
