package dev.gtflow.api.internal.plan;

import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.graph.JobRejectedException;
import dev.gtflow.api.internal.graph.Channel;
import dev.gtflow.api.internal.graph.JobGraph;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.graph.StageKind;
import dev.gtflow.api.internal.graph.StateSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Checks that new code can read everything that a running job has stored: keyed state, sink
 * records, and records that producers or channels may still replay. Additions are compatible.
 */
public final class UpgradeChecker {
  private final JobGraph newGraph;
  private final List<String> violations = new ArrayList<>();

  private UpgradeChecker(JobGraph newGraph) {
    this.newGraph = newGraph;
  }

  /** Throws {@link JobRejectedException} with every incompatibility, if there is any. */
  public static void checkUpgrade(ExecutionPlan runningPlan, JobGraph newGraph) {
    List<String> violations = listViolations(runningPlan, newGraph);
    if (!violations.isEmpty()) {
      throw new JobRejectedException(violations);
    }
  }

  /** Lists why the running tasks cannot continue with {@code newGraph} without a migration. */
  public static List<String> listViolations(ExecutionPlan runningPlan, JobGraph newGraph) {
    UpgradeChecker checker = new UpgradeChecker(newGraph);
    runningPlan.graph().stages().forEach(checker::checkStage);
    for (ChainPlan chain : runningPlan.chains()) {
      chain.inboundChannels().forEach(channel -> checker.checkChannel(channel.channel()));
    }
    return checker.violations;
  }

  /** Returns a fused channel whose records {@code newGraph} would decode with another schema. */
  public static Optional<Channel> findChangedFusedChannel(
      ExecutionPlan runningPlan, JobGraph newGraph) {
    UpgradeChecker checker = new UpgradeChecker(newGraph);
    for (ChainPlan chain : runningPlan.chains()) {
      for (Channel channel : chain.fusedChannels()) {
        checker.checkChannel(channel);
        if (!checker.violations.isEmpty()) {
          return Optional.of(channel);
        }
      }
    }
    return Optional.empty();
  }

  private void checkStage(Stage oldStage) {
    boolean isExternal = oldStage.kind() == StageKind.SOURCE || oldStage.kind() == StageKind.SINK;
    if (!isExternal && oldStage.key().isEmpty()) {
      return;
    }
    String subject = "stage \"" + oldStage.name() + "\"";
    Stage newStage = newGraph.findStage(oldStage.name()).orElse(null);
    if (newStage == null) {
      violations.add(
          subject + " is missing, so its data would be lost; keep the stage and its name");
      return;
    }
    if (!oldStage.kind().isProcess() || !newStage.kind().isProcess()) {
      checkUnchanged("the kind of " + subject, oldStage.kind(), newStage.kind());
    }
    checkUnchanged("the key of " + subject, describeKey(oldStage), describeKey(newStage));
    checkUnchanged(
        "the key rule of " + subject,
        oldStage.keyRule().describeRouting(),
        newStage.keyRule().describeRouting());
    if (isExternal && oldStage.kind() == newStage.kind()) {
      checkUnchanged(
          "the schema of " + subject,
          oldStage.getExternalSchema().describeStructure(),
          newStage.getExternalSchema().describeStructure());
    }
    oldStage.states().forEach(state -> checkState(state, newStage));
  }

  private void checkState(StateSpec oldState, Stage newStage) {
    String newDescription =
        newStage.states().stream()
            .filter(state -> state.name().equals(oldState.name()))
            .map(UpgradeChecker::describeState)
            .findFirst()
            .orElse("nothing");
    checkUnchanged(
        "state \"%s\" of stage \"%s\"".formatted(oldState.name(), newStage.name()),
        describeState(oldState),
        newDescription);
  }

  private void checkChannel(Channel channel) {
    String newElement =
        newGraph
            .findStage(channel.toStage())
            .filter(stage -> channel.inputIndex() < stage.inputs().size())
            .map(
                stage ->
                    stage
                        .inputs()
                        .get(channel.inputIndex())
                        .requiredType()
                        .element()
                        .describeStructure())
            .orElse("nothing");
    checkUnchanged(
        "the schema of " + channel, channel.type().element().describeStructure(), newElement);
  }

  private void checkUnchanged(String subject, Object oldValue, Object newValue) {
    if (!oldValue.equals(newValue)) {
      violations.add(
          "%s changes from %s to %s; restore it, or deploy the jar as a new job"
              .formatted(subject, oldValue, newValue));
    }
  }

  private static String describeKey(Stage stage) {
    return stage
        .key()
        .map(key -> key.name() + ": " + key.schema().describeStructure())
        .orElse("nothing");
  }

  private static String describeState(StateSpec state) {
    return state.schemas().stream()
        .map(Schema::describeStructure)
        .collect(Collectors.joining(", ", state.kind() + "<", ">"));
  }
}
