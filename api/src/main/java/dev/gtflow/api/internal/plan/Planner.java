package dev.gtflow.api.internal.plan;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.graph.JobRejectedException;
import dev.gtflow.api.internal.graph.Channel;
import dev.gtflow.api.internal.graph.Delivery;
import dev.gtflow.api.internal.graph.JobGraph;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.graph.StageKind;
import dev.gtflow.api.internal.graph.TypeChecker;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Turns a job graph into an {@link ExecutionPlan}. Equal arguments give equal plans. */
public final class Planner {
  private final JobGraph graph;
  private final StageGrouper grouper;
  private final Map<String, Integer> groupIdByStage = new HashMap<>();
  private final Set<Integer> groupsWithoutCheckpoints = new HashSet<>();

  private Planner(JobGraph graph, PlanOptions options, Set<String> unfusedReceivers) {
    this.graph = graph;
    this.grouper = new StageGrouper(graph, options, unfusedReceivers);
  }

  /**
   * Type-checks and plans a job.
   *
   * @throws JobRejectedException if the graph is ill-typed
   * @throws IllegalArgumentException if {@code options} name an unknown stage
   */
  public static ExecutionPlan createPlan(JobGraph graph, PlanOptions options)
      throws JobRejectedException {
    TypeChecker.checkGraph(graph);
    return planCheckedGraph(graph, options, Set.of());
  }

  /** Plans the successor of {@code deployedGraph}, which may keep that graph's violations. */
  public static ExecutionPlan createPlan(
      JobGraph graph, PlanOptions options, JobGraph deployedGraph) throws JobRejectedException {
    TypeChecker.checkGraph(graph, TypeChecker.findViolations(deployedGraph));
    return planCheckedGraph(graph, options, Set.of());
  }

  /**
   * Like {@link #createPlan(JobGraph, PlanOptions, JobGraph)}, but fuses no channel of {@code
   * deployedPlan} that accepts a changed key only while it is unfused. {@code stageNameMapper}
   * returns the name of a deployed stage in {@code graph}.
   */
  public static ExecutionPlan createSuccessorPlan(
      JobGraph graph,
      PlanOptions options,
      ExecutionPlan deployedPlan,
      UnaryOperator<String> stageNameMapper)
      throws JobRejectedException {
    JobGraph deployedGraph = deployedPlan.graph();
    TypeChecker.checkGraph(graph, TypeChecker.findViolations(deployedGraph));
    return planCheckedGraph(
        graph,
        options,
        deployedPlan.chains().stream()
            .flatMap(chain -> chain.inboundChannels().stream())
            .map(ChannelPlan::channel)
            .filter(channel -> channel.type().ordering().isOrdered())
            .map(Channel::toStage)
            .filter(name -> deployedGraph.getStage(name).kind().commitsArrivalOrder())
            .map(stageNameMapper)
            .collect(Collectors.toSet()));
  }

  private static ExecutionPlan planCheckedGraph(
      JobGraph graph, PlanOptions options, Set<String> unfusedReceivers) {
    options.stagePartitionCounts().keySet().forEach(graph::getStage);
    return new ExecutionPlan(
        graph,
        options,
        new Planner(graph, options, unfusedReceivers).planChains(options.firstGroupId()));
  }

  private List<ChainPlan> planChains(int firstGroupId) {
    List<List<Stage>> groups = grouper.groupStages();
    for (int index = 0; index < groups.size(); index++) {
      for (Stage stage : groups.get(index)) {
        groupIdByStage.put(stage.name(), firstGroupId + index);
      }
    }
    // Backwards, because a chain without checkpoints weakens the channels into it.
    Deque<ChainPlan> chains = new ArrayDeque<>();
    for (int index = groups.size() - 1; index >= 0; index--) {
      chains.addFirst(planChain(firstGroupId + index, groups.get(index)));
    }
    return List.copyOf(chains);
  }

  private ChainPlan planChain(int groupId, List<Stage> stages) {
    Predicate<Channel> startsHere = channel -> getGroupId(channel.fromStage()) == groupId;
    Predicate<Channel> endsHere = channel -> getGroupId(channel.toStage()) == groupId;
    List<ChannelPlan> outbound = planChannels(startsHere.and(endsHere.negate()));
    boolean checkpointed =
        stages.stream().anyMatch(stage -> stage.kind() != StageKind.TRANSFORM)
            || graph.channels().stream()
                .filter(endsHere)
                .anyMatch(channel -> channel.type().isComplete())
            || outbound.stream().anyMatch(ChannelPlan::exactlyOnce);
    if (!checkpointed) {
      groupsWithoutCheckpoints.add(groupId);
    }
    return new ChainPlan(
        groupId,
        grouper.getPartitionCount(stages.get(0).name()),
        stages,
        graph.channels().stream().filter(startsHere.and(endsHere)).toList(),
        planChannels(endsHere.and(startsHere.negate())),
        outbound,
        checkpointed);
  }

  private List<ChannelPlan> planChannels(Predicate<Channel> filter) {
    return IntStream.range(0, graph.channels().size())
        .filter(id -> filter.test(graph.channels().get(id)))
        .mapToObj(this::planChannel)
        .toList();
  }

  private ChannelPlan planChannel(int id) {
    Channel channel = graph.channels().get(id);
    int toGroupId = getGroupId(channel.toStage());
    boolean exactlyOnce =
        channel.type().delivery() == Delivery.EXACTLY_ONCE
            && !groupsWithoutCheckpoints.contains(toGroupId);
    return new ChannelPlan(
        id,
        channel,
        getGroupId(channel.fromStage()),
        toGroupId,
        Routing.of(graph, channel),
        exactlyOnce);
  }

  private int getGroupId(String stageName) {
    return requireNonNull(groupIdByStage.get(stageName));
  }
}
