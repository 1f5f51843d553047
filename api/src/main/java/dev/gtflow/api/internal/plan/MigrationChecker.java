package dev.gtflow.api.internal.plan;

import static dev.gtflow.api.internal.evolution.SchemaResolver.describeLayout;

import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.graph.JobRejectedException;
import dev.gtflow.api.internal.evolution.MigrationRules;
import dev.gtflow.api.internal.evolution.SchemaResolver;
import dev.gtflow.api.internal.graph.JobGraph;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.graph.StageKind;
import dev.gtflow.api.internal.graph.StateSpec;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;

/** Checks that a job's state and sink records can be converted for a new graph. */
public final class MigrationChecker {
  private final JobGraph newGraph;
  private final MigrationRules rules;
  private final SchemaResolver resolver;
  private final Set<String> targetNames = new HashSet<>();

  private MigrationChecker(JobGraph newGraph, MigrationRules rules) {
    this.newGraph = newGraph;
    this.rules = rules;
    resolver = new SchemaResolver(rules);
  }

  /** Describes the data that would be deleted, or throws with every incompatibility. */
  public static List<String> checkMigration(
      JobGraph oldGraph, JobGraph newGraph, MigrationRules rules) throws JobRejectedException {
    MigrationChecker checker = new MigrationChecker(newGraph, rules);
    oldGraph.stages().forEach(checker::checkStage);
    SchemaResolver resolver = checker.resolver;
    resolver.checkAmbiguousRenames();
    Stream.concat(rules.renames().entrySet().stream(), rules.defaults().entrySet().stream())
        .filter(rule -> !resolver.getUsedRuleNames().contains(rule.getKey()))
        .forEach(
            rule ->
                resolver
                    .getViolations()
                    .add("the rename or default " + rule + " matches no change"));
    if (!resolver.getViolations().isEmpty()) {
      throw new JobRejectedException(List.copyOf(resolver.getViolations()));
    }
    return List.copyOf(resolver.getLosses());
  }

  private void checkStage(Stage oldStage) {
    boolean isEndpoint = oldStage.kind() == StageKind.SOURCE || oldStage.kind() == StageKind.SINK;
    String subject =
        (isEndpoint ? oldStage.kind().name().toLowerCase(Locale.ROOT) : "stage")
            + " \""
            + oldStage.name()
            + "\"";
    String newName = rules.mapStageName(oldStage.name());
    Stage newStage = newGraph.findStage(newName).orElse(null);
    if (newStage == null) {
      if (isEndpoint || oldStage.key().isPresent()) {
        resolver
            .getLosses()
            .add(
                "all data of "
                    + subject
                    + (isEndpoint ? "" : " (if it has a new name, use --rename)"));
      }
      return;
    }
    recordTarget(oldStage.name(), newName);
    if (isEndpoint) {
      checkUnchanged("the name of " + subject, oldStage.name(), newName);
    } else if (oldStage.key().isEmpty()) {
      return;
    }
    if (!oldStage.kind().isProcess() || !newStage.kind().isProcess()) {
      checkUnchanged("the kind of " + subject, oldStage.kind(), newStage.kind());
    }
    checkUnchanged("the key of " + subject, describeKey(oldStage), describeKey(newStage));
    if (oldStage.key().isPresent() && describeKey(oldStage).equals(describeKey(newStage))) {
      checkEncoding(
          "the key of " + subject,
          oldStage.key().get().schema(),
          newStage.key().orElseThrow().schema());
    }
    checkUnchanged(
        "the key rule of " + subject,
        oldStage.keyRule().describeRouting(),
        newStage.keyRule().describeRouting());
    if (oldStage.kind() == StageKind.SOURCE && newStage.kind() == StageKind.SOURCE) {
      // Producers may repeat records in the old encoding. A sink's are converted as they are read.
      if (oldStage.keyRule().link().isEmpty()
          && !oldStage.getExternalSchema().equals(newStage.getExternalSchema())) {
        checkEncoding(
            "the schema of " + subject, oldStage.getExternalSchema(), newStage.getExternalSchema());
      }
    } else if (oldStage.kind() == StageKind.SINK && newStage.kind() == StageKind.SINK) {
      resolver.resolveSinkRecords(
          subject, oldStage.getExternalSchema(), newStage.getExternalSchema());
    } else if (oldStage.kind() == StageKind.BROADCAST_JOIN && newStage.kind() == oldStage.kind()) {
      resolver.resolveRecordForm(
          "the table of " + subject,
          oldStage.inputs().get(1).requiredType().element(),
          newStage.inputs().get(1).requiredType().element());
    }
    oldStage.states().forEach(state -> checkState(oldStage, state, newStage));
  }

  private void checkState(Stage oldStage, StateSpec oldState, Stage newStage) {
    String subject = "state \"%s\" of stage \"%s\"".formatted(oldState.name(), oldStage.name());
    StateSpec newState =
        newStage.findState(rules.mapStateName(oldStage.name(), oldState.name())).orElse(null);
    if (newState == null) {
      resolver.getLosses().add(subject);
      return;
    }
    recordTarget(oldStage.name() + "/" + oldState.name(), newStage.name() + "/" + newState.name());
    if (oldState.kind() != newState.kind()) {
      checkUnchanged("the kind of " + subject, oldState.kind(), newState.kind());
    } else if (oldState.kind() == StateSpec.Kind.ROW) {
      checkRow(subject, oldState.schemas().get(0), newState.schemas().get(0));
    } else {
      for (int index = 0; index < oldState.schemas().size(); index++) {
        resolver.resolveRecordForm(
            subject, oldState.schemas().get(index), newState.schemas().get(index));
      }
    }
  }

  private void checkRow(String subject, Schema from, Schema to) {
    List<Integer> indexes = resolver.mapMembers(from, to);
    for (int index = 0; index < indexes.size(); index++) {
      String field = from.name() + "." + from.constants().get(index);
      if (indexes.get(index) < 0) {
        resolver.getLosses().add("field " + field + " of " + subject);
      } else {
        addTarget(to.constants().get(indexes.get(index)) + " of " + subject);
      }
    }
  }

  private void recordTarget(String oldName, String newName) {
    resolver.getUsedRuleNames().add(oldName);
    addTarget(newName);
  }

  private void addTarget(String newName) {
    if (!targetNames.add(newName)) {
      resolver.getViolations().add("a rename would merge other data into " + newName);
    }
  }

  /** Keys and a source's records are not converted. */
  private void checkEncoding(String subject, Schema from, Schema to) {
    if (!describeLayout(from).equals(describeLayout(to))) {
      checkUnchanged(subject, describeLayout(from), describeLayout(to));
    } else if (!resolver.keepsEncoding(from, to)) {
      resolver
          .getViolations()
          .add(
              "%s changes its encoding from %s to %s; a rename must keep the position of each field and constant, and the alphabetical order of subtypes, and more than one renamed subtype needs --rename Type.SUBTYPE=NAME"
                  .formatted(subject, from.describeStructure(), to.describeStructure()));
    }
  }

  private void checkUnchanged(String subject, Object oldValue, Object newValue) {
    if (!oldValue.equals(newValue)) {
      resolver
          .getViolations()
          .add(
              "%s changes from %s to %s; restore it, or deploy the jar as a new job"
                  .formatted(subject, oldValue, newValue));
    }
  }

  private static String describeKey(Stage stage) {
    return stage
        .key()
        .map(key -> key.name() + ": " + describeLayout(key.schema()))
        .orElse("nothing");
  }
}
