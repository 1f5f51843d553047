package dev.gtflow.server.admin;

import dev.gtflow.api.graph.JobRejectedException;
import dev.gtflow.api.internal.evolution.MigrationRules;
import dev.gtflow.api.internal.graph.Channel;
import dev.gtflow.api.internal.graph.JobGraph;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.plan.ChainPlan;
import dev.gtflow.api.internal.plan.ChannelPlan;
import dev.gtflow.api.internal.plan.ExecutionPlan;
import dev.gtflow.api.internal.plan.JobDefinition;
import dev.gtflow.api.internal.plan.Migration;
import dev.gtflow.api.internal.plan.MigrationChecker;
import dev.gtflow.api.internal.plan.PlanOptions;
import dev.gtflow.api.internal.plan.Planner;
import dev.gtflow.api.internal.plan.UpgradeChecker;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;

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
    ExecutionPlan inPlace = reuseGroupIds(newPlan, oldPlan);
    if (rules.equals(MigrationRules.NONE)
        && UpgradeChecker.listViolations(oldPlan, graph).isEmpty()
        && describeLayout(inPlace, oldPlan.graph()).containsAll(describeLayout(oldPlan, graph))) {
      return new Result(inPlace, Optional.empty(), losses);
    }
    MigrationChecker.checkMigratable(oldPlan.graph());
    if (!RepartitionPlanner.canRetirePlan(definition)) {
      throw new JobRejectedException(
          List.of("the job has reached its limit of repartitionings and migrations"));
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
    return Planner.createPlan(
        graph,
        new PlanOptions(
            options.defaultPartitionCount(),
            stageCounts,
            options.fusion(),
            definition.computeNextGroupId(),
            options.checksRecords()),
        oldPlan.graph());
  }

  /** Gives each chain that has a stage of {@code oldPlan} the id of that stage's group. */
  static ExecutionPlan reuseGroupIds(ExecutionPlan plan, ExecutionPlan oldPlan) {
    IntUnaryOperator mapId =
        groupId ->
            plan.getChain(groupId).getStageNames().stream()
                .filter(stage -> oldPlan.graph().findStage(stage).isPresent())
                .map(stage -> oldPlan.getChainOf(stage).groupId())
                .findFirst()
                .orElse(groupId);
    return mapGroupIds(plan, mapId);
  }

  static ExecutionPlan assignNewGroupIds(ExecutionPlan plan, int firstGroupId) {
    List<Integer> groupIds = plan.chains().stream().map(ChainPlan::groupId).toList();
    return mapGroupIds(plan, groupId -> firstGroupId + groupIds.indexOf(groupId));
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

  private static ExecutionPlan mapGroupIds(ExecutionPlan plan, IntUnaryOperator mapId) {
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
