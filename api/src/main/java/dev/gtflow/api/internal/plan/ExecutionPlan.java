package dev.gtflow.api.internal.plan;

import dev.gtflow.api.internal.graph.JobGraph;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.graph.StageKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A checked job graph, divided into chains. It is plain data, so nodes and clients use it without
 * the job's classes.
 *
 * @param chains in topological order
 */
public record ExecutionPlan(JobGraph graph, PlanOptions options, List<ChainPlan> chains) {
  static final ExecutionPlan EMPTY =
      new ExecutionPlan(new JobGraph(List.of(), List.of()), PlanOptions.of(1, true), List.of());

  public Optional<ChainPlan> findChain(int groupId) {
    // Tasks call this for every frame and wake-up, where a stream was measurable.
    for (ChainPlan chain : chains) {
      if (chain.groupId() == groupId) {
        return Optional.of(chain);
      }
    }
    return Optional.empty();
  }

  public ChainPlan getChain(int groupId) {
    return findChain(groupId)
        .orElseThrow(() -> new IllegalArgumentException("the plan has no group " + groupId));
  }

  /** Returns the chain that runs a stage, source or sink. */
  public ChainPlan getChainOf(String stageName) {
    Stage stage = graph.getStage(stageName);
    return chains.stream()
        .filter(chain -> chain.stages().contains(stage))
        .findFirst()
        .orElseThrow();
  }

  /** Returns whether the runtime splits and merges the ranges of {@code chain} by load. */
  public boolean isAutomatic(ChainPlan chain) {
    return options.isAutomatic()
        && Collections.disjoint(chain.getStageNames(), options.fixedStageNames());
  }

  public List<ChainPlan> listAutomaticChains() {
    return chains.stream().filter(this::isAutomatic).toList();
  }

  /** Returns the least partition count of each automatic stage, in topological order. */
  public Map<String, Integer> collectLeastCounts() {
    Map<String, Integer> counts = new LinkedHashMap<>();
    listAutomaticChains()
        .forEach(
            chain ->
                chain.getStageNames().forEach(name -> counts.put(name, chain.partitionCount())));
    return counts;
  }

  /**
   * Returns whether single tasks of {@code chain} can be split or merged. A forwarded record needs
   * its hash to follow that, and keep its order.
   */
  public boolean canChangeRanges(ChainPlan chain) {
    return Stream.concat(chain.inboundChannels().stream(), chain.outboundChannels().stream())
        .allMatch(
            channel ->
                channel.routing() != Routing.FORWARD
                    || OrderOrigins.carriesHash(this, channel.channel()));
  }

  public int countTasks() {
    return chains.stream().mapToInt(ChainPlan::partitionCount).sum();
  }

  /** Counts the tasks on the longest path from a source to a sink. */
  public int computeDepth() {
    Map<Integer, Integer> depthsByGroup = new HashMap<>();
    for (ChainPlan chain : chains) {
      int senderDepth =
          chain.inboundChannels().stream()
              .mapToInt(channel -> depthsByGroup.getOrDefault(channel.fromGroupId(), 0))
              .max()
              .orElse(0);
      depthsByGroup.put(chain.groupId(), senderDepth + 1);
    }
    return depthsByGroup.values().stream().max(Integer::compare).orElse(0);
  }

  public Optional<Stage> findSink(String sinkName) {
    return graph.findStage(sinkName).filter(stage -> stage.kind() == StageKind.SINK);
  }

  int computeNextGroupId() {
    return chains.stream().mapToInt(chain -> chain.groupId() + 1).max().orElse(0);
  }

  /** Returns only the sources and sinks, which is all that a retired plan is needed for. */
  public ExecutionPlan retainEndpoints() {
    List<Stage> stages = new ArrayList<>();
    List<ChainPlan> endpointChains = new ArrayList<>();
    for (ChainPlan chain : chains) {
      List<Stage> endpoints =
          Stream.concat(chain.getSources().stream(), chain.getSinks().stream()).toList();
      if (!endpoints.isEmpty()) {
        stages.addAll(endpoints);
        endpointChains.add(
            new ChainPlan(
                chain.groupId(),
                chain.partitionCount(),
                endpoints,
                List.of(),
                List.of(),
                List.of(),
                true));
      }
    }
    return new ExecutionPlan(new JobGraph(stages, List.of()), EMPTY.options, endpointChains);
  }
}
