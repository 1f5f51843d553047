package dev.gtflow.api.internal.plan;

import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.internal.evolution.MigrationRules;
import dev.gtflow.api.internal.evolution.SchemaHistory;
import dev.gtflow.api.internal.evolution.SchemaResolver;
import dev.gtflow.api.internal.evolution.ValueConverter;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.graph.StageKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * What the {@link SinkLinkChecker} needs of one job.
 *
 * @param historiesBySink the migrations of the sinks that have had any
 */
public record LinkedJob(ExecutionPlan plan, Map<String, SchemaHistory> historiesBySink) {
  public static LinkedJob of(ExecutionPlan plan) {
    return new LinkedJob(plan, Map.of());
  }

  public static LinkedJob of(JobDefinition definition) {
    LinkedJob job = of(definition.plan());
    for (JobEndpoints.SchemaChange change : JobEndpoints.describe(definition).schemaChanges()) {
      job = job.addStep(change.sinkName(), change.from(), change.to(), change.migration().rules());
    }
    return job;
  }

  /** Returns this job after an upgrade or a repartitioning. */
  public LinkedJob withPlan(ExecutionPlan newPlan, MigrationRules rules) {
    LinkedJob job = new LinkedJob(newPlan, historiesBySink);
    for (Stage stage : plan.graph().stages()) {
      Optional<Stage> newSink = newPlan.findSink(stage.name());
      if (stage.kind() == StageKind.SINK && newSink.isPresent()) {
        job =
            job.addStep(
                stage.name(), stage.getExternalSchema(), newSink.get().getExternalSchema(), rules);
      }
    }
    return job;
  }

  /** Returns the converter from a sink's records to a reader's, or notes why there is none. */
  public ValueConverter resolveRecords(
      String sinkName, Schema readerSchema, SchemaResolver resolver) {
    Schema schema = plan.graph().getStage(sinkName).getExternalSchema();
    return resolver.resolveRecordForm(
        sinkName, getHistory(sinkName).translateNames(schema, readerSchema), readerSchema);
  }

  private SchemaHistory getHistory(String sinkName) {
    return historiesBySink.getOrDefault(sinkName, SchemaHistory.EMPTY);
  }

  private LinkedJob addStep(String sinkName, Schema from, Schema to, MigrationRules rules) {
    List<SchemaHistory.Step> steps = new ArrayList<>(getHistory(sinkName).steps());
    steps.add(new SchemaHistory.Step(from, to, rules));
    Map<String, SchemaHistory> histories = new HashMap<>(historiesBySink);
    histories.put(sinkName, new SchemaHistory(steps));
    return new LinkedJob(plan, histories);
  }
}
