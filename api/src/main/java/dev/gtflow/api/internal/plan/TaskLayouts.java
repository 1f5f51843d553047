package dev.gtflow.api.internal.plan;

import dev.gtflow.api.internal.evolution.MigrationRules;
import dev.gtflow.api.internal.graph.Channel;
import dev.gtflow.api.internal.graph.JobGraph;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;

/** Relates the task groups of a new plan to those of the running one. */
public final class TaskLayouts {
  private TaskLayouts() {}

  /** Returns {@code newPlan} with the old group ids, if those tasks can read their checkpoints. */
  public static Optional<ExecutionPlan> findInPlacePlan(
      ExecutionPlan oldPlan, ExecutionPlan newPlan, MigrationRules rules) {
    ExecutionPlan inPlace = reuseGroupIds(newPlan, oldPlan);
    return rules.equals(MigrationRules.NONE)
            && UpgradeChecker.listViolations(oldPlan, newPlan.graph()).isEmpty()
            && describeLayout(inPlace, oldPlan.graph())
                .containsAll(describeLayout(oldPlan, newPlan.graph()))
        ? Optional.of(inPlace)
        : Optional.empty();
  }

  /**
   * Returns {@code newPlan}, which has the graph of {@code oldPlan}, with the old group ids, if
   * splits and merges can lead to it from the groups' present {@code taskCounts}.
   */
  public static Optional<ExecutionPlan> findResizedPlan(
      ExecutionPlan oldPlan, ExecutionPlan newPlan, IntUnaryOperator taskCounts) {
    ExecutionPlan resized = reuseGroupIds(newPlan, oldPlan);
    boolean isReachable =
        resized.chains().stream()
            .allMatch(
                chain -> {
                  ChainPlan old = oldPlan.getChain(chain.groupId());
                  return chain.stages().equals(old.stages())
                      && chain.inboundChannels().equals(old.inboundChannels())
                      && chain.checkpointed() == old.checkpointed()
                      && (chain.partitionCount() == old.partitionCount()
                          || oldPlan.canChangeRanges(old))
                      && (chain.partitionCount() > 1
                          || resized.isAutomatic(chain)
                          || taskCounts.applyAsInt(chain.groupId()) == 1
                          || !OrderOrigins.needsSecondTask(oldPlan, old));
                });
    return isReachable ? Optional.of(resized) : Optional.empty();
  }

  /** Gives each chain that has a stage of {@code oldPlan} the id of that stage's group. */
  public static ExecutionPlan reuseGroupIds(ExecutionPlan plan, ExecutionPlan oldPlan) {
    IntUnaryOperator mapId =
        groupId ->
            plan.getChain(groupId).getStageNames().stream()
                .filter(stage -> oldPlan.graph().findStage(stage).isPresent())
                .map(stage -> oldPlan.getChainOf(stage).groupId())
                .findFirst()
                .orElse(groupId);
    return mapGroupIds(plan, mapId);
  }

  public static ExecutionPlan assignNewGroupIds(ExecutionPlan plan, int firstGroupId) {
    List<Integer> groupIds = plan.chains().stream().map(ChainPlan::groupId).toList();
    return mapGroupIds(plan, groupId -> firstGroupId + groupIds.indexOf(groupId));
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
      chain.outboundChannels().forEach(channel -> layout.add(describeChannel(plan, channel)));
    }
    return layout;
  }

  private static String describeChannel(ExecutionPlan jobPlan, ChannelPlan plan) {
    JobGraph graph = jobPlan.graph();
    Channel channel = plan.channel();
    long parallelIndex = graph.countEarlierParallelChannels(plan.id());
    return "%s %s.%s -> %s.%s of type %s with routing %s%s"
        .formatted(
            parallelIndex == 0 ? "a channel" : "parallel channel " + (parallelIndex + 1),
            channel.fromStage(),
            graph.getStage(channel.fromStage()).outputs().get(channel.outputIndex()).name(),
            channel.toStage(),
            graph.getStage(channel.toStage()).inputs().get(channel.inputIndex()).name(),
            channel.type(),
            plan.routing(),
            OrderOrigins.carriesHash(jobPlan, channel) ? " by hash" : "");
  }
}
