package dev.gtflow.runtime.chain;

import dev.gtflow.api.internal.graph.Channel;
import dev.gtflow.api.internal.plan.ChainPlan;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What lies before and after each stage of a chain, and so decides when it may run. */
final class StageDependencies {
  /** For each stage, the stages of this chain whose output can reach it. */
  private final Map<String, Set<String>> upstreamNamesByStage = new HashMap<>();

  private final Map<String, Set<Bounded>> reachableOutputsByStage = new HashMap<>();
  private final Set<String> pausedStageNames = new HashSet<>();

  StageDependencies(ChainPlan chain) {
    // The names are in topological order.
    for (String stageName : chain.getStageNames()) {
      for (Channel channel : chain.fusedChannels()) {
        if (channel.toStage().equals(stageName)) {
          getUpstreamNames(stageName).add(channel.fromStage());
          getUpstreamNames(stageName).addAll(getUpstreamNames(channel.fromStage()));
        }
      }
    }
  }

  static boolean hasCapacity(Set<Bounded> outputs) {
    for (Bounded output : outputs) {
      if (!output.hasCapacity()) {
        return false;
      }
    }
    return true;
  }

  Set<String> getUpstreamNames(String stageName) {
    return upstreamNamesByStage.computeIfAbsent(stageName, name -> new HashSet<>());
  }

  /** Returns the buffers that a stage's output can fill. The chain adds to the set. */
  Set<Bounded> getReachableOutputs(String stageName) {
    return reachableOutputsByStage.computeIfAbsent(stageName, name -> new LinkedHashSet<>());
  }

  void pauseCallbacksInto(List<String> stageNames) {
    pausedStageNames.clear();
    pausedStageNames.addAll(stageNames);
    stageNames.forEach(name -> pausedStageNames.addAll(getUpstreamNames(name)));
  }

  boolean mayRunCallbacks(String stageName) {
    return !pausedStageNames.contains(stageName) && hasCapacity(getReachableOutputs(stageName));
  }
}
