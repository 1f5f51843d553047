package dev.gtflow.api.internal.plan;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.internal.graph.JobGraph;
import java.util.Map;

/**
 * A job's graph with the code of its stages. The tasks of a node share it, so its functions are
 * called from several threads.
 */
public record LoadedJob(
    JobGraph graph, Map<String, StageCode> codeByStage, ClassLoader classLoader) {
  public StageCode getCode(String stageName) {
    return requireNonNull(codeByStage.get(graph.getStage(stageName).name()));
  }
}
