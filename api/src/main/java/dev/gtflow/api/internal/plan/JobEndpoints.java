package dev.gtflow.api.internal.plan;

import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.internal.graph.JobGraph;
import dev.gtflow.api.internal.graph.KeySpec;
import dev.gtflow.api.internal.graph.SourceKeyRule;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.graph.StageKind;
import dev.gtflow.api.internal.graph.StateSpec;
import dev.gtflow.api.internal.graph.TypedSources;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The part of a job that producers and readers see. It omits the parameters, which may be secret.
 *
 * @param automaticCounts by group, the least partition count of each that follows its load
 */
public record JobEndpoints(
    List<Endpoint> sources,
    List<Endpoint> sinks,
    List<JobOrigin> origins,
    List<SchemaChange> schemaChanges,
    int firstProducerGroupId,
    boolean hasIdleTimers,
    long latencyMillis,
    Map<Integer, Integer> automaticCounts) {
  /** What one migration did to a sink, or to the class names of a source. */
  public record SchemaChange(String sinkName, Migration migration, Schema from, Schema to) {}

  /** The task group that hosted a source or sink between two changes that replaced all tasks. */
  public record Generation(int groupId) {}

  /**
   * A source or a sink.
   *
   * @param key the key of a keyed source, or one by which a sink is ordered
   * @param isKeyEventTimeProducer whether that key names a producer whose marks the job follows
   * @param generations oldest first; all but the last are read-only
   * @param decodedSchema that of a binary source's records after its decoder
   */
  public record Endpoint(
      String name,
      Schema schema,
      Optional<KeySpec> key,
      SourceKeyRule keyRule,
      boolean isKeyEventTimeProducer,
      List<Generation> generations,
      Optional<Schema> decodedSchema) {
    public boolean hasGroup(int groupId) {
      return generations.stream().anyMatch(generation -> generation.groupId() == groupId);
    }

    /** Returns false for a source that reads the sink of another job. */
    public boolean hasProducers() {
      return keyRule.link().isEmpty();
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

  /** Returns the generations of {@code source} whose tasks have its producers' positions. */
  public List<Generation> listProducerGenerations(Endpoint source) {
    int firstGroupId = Math.min(firstProducerGroupId, source.getCurrentGeneration().groupId());
    return source.generations().stream()
        .filter(generation -> generation.groupId() >= firstGroupId)
        .toList();
  }

  /** Returns the migrations of one source or sink, oldest first. */
  public List<SchemaChange> listSchemaChanges(String endpointName) {
    return schemaChanges.stream().filter(change -> change.sinkName().equals(endpointName)).toList();
  }

  public static JobEndpoints describe(JobDefinition definition) {
    ExecutionPlan plan = definition.plan();
    List<ExecutionPlan> history = new ArrayList<>(definition.retiredPlans());
    history.add(plan);
    List<SchemaChange> schemaChanges = new ArrayList<>();
    for (Stage stage : plan.retainEndpoints().graph().stages()) {
      List<ChainPlan> chains = listChains(definition, stage, history);
      for (int index = 1; index < chains.size(); index++) {
        findSchemaChange(definition, stage.name(), chains.get(index - 1), chains.get(index))
            .filter(change -> stage.kind() == StageKind.SINK || !change.from().equals(change.to()))
            .ifPresent(schemaChanges::add);
      }
    }
    return new JobEndpoints(
        listEndpoints(definition, StageKind.SOURCE, history),
        listEndpoints(definition, StageKind.SINK, history),
        definition.origins(),
        schemaChanges,
        definition.firstProducerGroupId(),
        plan.graph().stages().stream()
            .flatMap(stage -> stage.states().stream())
            .anyMatch(state -> state.kind() == StateSpec.Kind.IDLE_TIMER),
        definition.latencyMillis(),
        plan.listAutomaticChains().stream()
            .collect(Collectors.toMap(ChainPlan::groupId, ChainPlan::partitionCount)));
  }

  private static List<Endpoint> listEndpoints(
      JobDefinition definition, StageKind kind, List<ExecutionPlan> history) {
    return definition.plan().graph().stages().stream()
        .filter(stage -> stage.kind() == kind)
        .map(
            stage ->
                new Endpoint(
                    stage.name(),
                    stage.getExternalSchema(),
                    stage.key().or(() -> findOrderingKey(definition.plan().graph(), stage)),
                    TypedSources.describeRule(definition.plan().graph(), stage),
                    isKeyEventTimeProducer(definition.plan().graph(), stage),
                    listChains(definition, stage, history).stream()
                        .map(chain -> new Generation(chain.groupId()))
                        .distinct()
                        .toList(),
                    TypedSources.findDecodedSchema(definition.plan().graph(), stage)))
        .toList();
  }

  private static Optional<KeySpec> findOrderingKey(JobGraph graph, Stage sink) {
    List<String> names =
        sink.inputs().stream()
            .flatMap(input -> input.requiredType().ordering().keys().stream())
            .toList();
    return graph.stages().stream()
        .flatMap(stage -> stage.key().stream())
        .filter(key -> names.contains(key.name()))
        .findFirst();
  }

  private static boolean isKeyEventTimeProducer(JobGraph graph, Stage source) {
    return graph.stages().stream()
        .anyMatch(stage -> stage.kind() == StageKind.PROGRESS && stage.key().equals(source.key()));
  }

  private static Optional<SchemaChange> findSchemaChange(
      JobDefinition definition, String sinkName, ChainPlan before, ChainPlan after) {
    Function<ChainPlan, Schema> schema =
        chain -> chain.stages().get(chain.getStageNames().indexOf(sinkName)).getExternalSchema();
    return definition.migrations().stream()
        .filter(
            migration ->
                before.groupId() < migration.firstGroupId()
                    && migration.firstGroupId() <= after.groupId())
        .map(
            migration ->
                new SchemaChange(sinkName, migration, schema.apply(before), schema.apply(after)))
        .findAny();
  }

  private static List<ChainPlan> listChains(
      JobDefinition definition, Stage stage, List<ExecutionPlan> history) {
    return history.stream()
        .filter(
            plan ->
                plan.graph().findStage(stage.name()).map(Stage::kind).orElse(null) == stage.kind())
        .map(plan -> plan.getChainOf(stage.name()))
        .filter(chain -> !definition.isRemovedEndpoint(stage.name(), chain.groupId()))
        .toList();
  }
}
