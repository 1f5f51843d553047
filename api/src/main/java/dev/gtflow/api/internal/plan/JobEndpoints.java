package dev.gtflow.api.internal.plan;

import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.internal.graph.KeySpec;
import dev.gtflow.api.internal.graph.SourceKeyRule;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.graph.StageKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The part of a job that producers and readers see. It omits the parameters, which may be secret.
 */
public record JobEndpoints(List<Endpoint> sources, List<Endpoint> sinks, List<JobOrigin> origins) {
  /** The task group that hosted a source or sink between two repartitionings. */
  public record Generation(int groupId, int partitionCount) {}

  /**
   * A source or a sink.
   *
   * @param key the key of a keyed source
   * @param generations oldest first; all but the last are read-only
   */
  public record Endpoint(
      String name,
      Schema schema,
      Optional<KeySpec> key,
      SourceKeyRule keyRule,
      List<Generation> generations) {
    public boolean hasGroup(int groupId) {
      return generations.stream().anyMatch(generation -> generation.groupId() == groupId);
    }

    /** Returns whether this source takes text and finds its keys itself. */
    public boolean acceptsLines() {
      return schema.kind() == Schema.Kind.STRING
          && keyRule.kind() != SourceKeyRule.Kind.PRODUCER_SUPPLIED;
    }

    public Generation getCurrentGeneration() {
      return generations.get(generations.size() - 1);
    }
  }

  public static JobEndpoints describe(JobDefinition definition) {
    ExecutionPlan plan = definition.plan();
    List<ExecutionPlan> history = new ArrayList<>(definition.retiredPlans());
    history.add(plan);
    return new JobEndpoints(
        listEndpoints(plan, StageKind.SOURCE, history),
        listEndpoints(plan, StageKind.SINK, history),
        definition.origins());
  }

  private static List<Endpoint> listEndpoints(
      ExecutionPlan plan, StageKind kind, List<ExecutionPlan> history) {
    return plan.graph().stages().stream()
        .filter(stage -> stage.kind() == kind)
        .map(
            stage ->
                new Endpoint(
                    stage.name(),
                    stage.getExternalSchema(),
                    stage.key(),
                    stage.keyRule(),
                    listGenerations(stage, history)))
        .toList();
  }

  private static List<Generation> listGenerations(Stage stage, List<ExecutionPlan> history) {
    return history.stream()
        .filter(
            plan ->
                plan.graph().findStage(stage.name()).map(Stage::kind).orElse(null) == stage.kind())
        .map(plan -> plan.getChainOf(stage.name()))
        .map(chain -> new Generation(chain.groupId(), chain.partitionCount()))
        .distinct()
        .toList();
  }
}
