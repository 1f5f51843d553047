package dev.gtflow.api.internal.graph;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** Sorts the vertices of a directed graph so that each follows its predecessors. */
public final class TopologicalOrder {
  private TopologicalOrder() {}

  /** Returns the sorted vertices, without those on or after a cycle. The order is deterministic. */
  public static <V> List<V> sortVertices(
      Collection<V> vertices, Function<V, List<V>> predecessors) {
    Set<V> sorted = new LinkedHashSet<>();
    for (int previousSize = -1; sorted.size() > previousSize; ) {
      previousSize = sorted.size();
      for (V vertex : vertices) {
        if (!sorted.contains(vertex) && sorted.containsAll(predecessors.apply(vertex))) {
          sorted.add(vertex);
        }
      }
    }
    return List.copyOf(sorted);
  }

  /** Sorts the stages of {@code graph}. */
  public static List<Stage> sortStages(JobGraph graph) {
    List<String> stageNames = graph.stages().stream().map(Stage::name).toList();
    return sortVertices(
            stageNames,
            name -> graph.getChannelsInto(name).stream().map(Channel::fromStage).toList())
        .stream()
        .map(graph::getStage)
        .toList();
  }
}
