package dev.gtflow.api.internal.graph;

import dev.gtflow.api.codec.Schema;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** Finds the defects that make a graph impossible to type: bad names, loose ends and cycles. */
final class StructureChecker {
  private static final int MAX_STAGE_COUNT = 256;
  private static final int MAX_CHANNEL_COUNT = 1024;

  /** The deepest schema that nodes can decode as part of a stored job definition. */
  private static final int MAX_SCHEMA_DEPTH = 29;

  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_-]{0,63}");

  private final JobGraph graph;
  private final List<String> violations = new ArrayList<>();

  private StructureChecker(JobGraph graph) {
    this.graph = graph;
  }

  static List<String> findViolations(JobGraph graph) {
    if (graph.stages().isEmpty()) {
      return List.of("the job has no stages; add a source to the pipeline");
    }
    if (graph.stages().size() > MAX_STAGE_COUNT || graph.channels().size() > MAX_CHANNEL_COUNT) {
      return List.of(
          "the job has %d stages and %d channels, but the limits are %d and %d; split it into several jobs"
              .formatted(
                  graph.stages().size(),
                  graph.channels().size(),
                  MAX_STAGE_COUNT,
                  MAX_CHANNEL_COUNT));
    }
    StructureChecker checker = new StructureChecker(graph);
    checker.checkNames("stage name", graph.stages().stream().map(Stage::name).toList());
    graph.stages().forEach(checker::checkStage);
    graph.channels().forEach(checker::checkEndpoints);
    if (checker.violations.isEmpty()) {
      checker.checkAcyclic();
    }
    return checker.violations;
  }

  private void checkNames(String description, List<String> names) {
    Set<String> usedNames = new HashSet<>();
    for (String name : names) {
      if (!NAME.matcher(name).matches()) {
        violations.add("%s \"%s\" must match %s; rename it".formatted(description, name, NAME));
      } else if (!usedNames.add(name)) {
        violations.add("%s \"%s\" is used twice; rename one".formatted(description, name));
      }
    }
  }

  private void checkStage(Stage stage) {
    String subject = "stage \"" + stage.name() + "\"";
    checkNames(
        "in " + subject + ", output name",
        stage.outputs().stream().map(Stage.OutputPort::name).toList());
    checkNames(
        "in " + subject + ", state name", stage.states().stream().map(StateSpec::name).toList());
    stage
        .key()
        .ifPresent(
            key -> checkKey("key \"%s\" of %s".formatted(key.name(), subject), key.schema()));
    for (StateSpec state : stage.states()) {
      if (state.kind() == StateSpec.Kind.MAP || state.kind() == StateSpec.Kind.ORDERED_MAP) {
        checkKey(
            "the key of state \"%s\" of %s".formatted(state.name(), subject),
            state.schemas().get(state.schemas().size() - 2));
      }
    }
    checkSchemaDepths(subject, stage);
    if (!hasValidShape(stage)) {
      violations.add(
          "%s has %d inputs, %d outputs and %s, which is invalid for kind %s"
              .formatted(
                  subject,
                  stage.inputs().size(),
                  stage.outputs().size(),
                  stage.key().isPresent() ? "a key" : "no key",
                  stage.kind()));
    }
    if (stage.keyRule().kind() == SourceKeyRule.Kind.DELIMITED_FIELD
        && stage.key().filter(key -> key.schema().kind() == Schema.Kind.STRING).isEmpty()) {
      violations.add(subject + " is keyed by a text field; use Key.ofText or Key.ofString");
    }
    if (stage.kind() == StageKind.SOURCE && graph.getChannelsFrom(stage.name()).isEmpty()) {
      violations.add(subject + " is a source without a consumer; connect or remove it");
    }
    int deadLetterIndex = stage.findDeadLetterIndex();
    if (deadLetterIndex >= 0
        && graph.getChannelsFrom(stage.name()).stream()
            .noneMatch(channel -> channel.outputIndex() == deadLetterIndex)) {
      violations.add(subject + " would discard its dead letters; write them to a sink");
    }
    List<Integer> connectedInputs =
        graph.getChannelsInto(stage.name()).stream().map(Channel::inputIndex).toList();
    for (int inputIndex = 0; inputIndex < stage.inputs().size(); inputIndex++) {
      if (!connectedInputs.contains(inputIndex)) {
        violations.add("input %d of %s has no channel; connect it".formatted(inputIndex, subject));
      }
    }
  }

  private void checkSchemaDepths(String subject, Stage stage) {
    List<Schema> schemas = new ArrayList<>();
    stage.outputs().forEach(output -> schemas.add(output.element()));
    stage.states().forEach(state -> schemas.addAll(state.schemas()));
    stage.key().ifPresent(key -> schemas.add(key.schema()));
    int depth = schemas.stream().mapToInt(Schema::computeDepth).max().orElse(0);
    if (depth > MAX_SCHEMA_DEPTH) {
      violations.add(
          "%s has a schema with %d levels, but the limit is %d; flatten it"
              .formatted(subject, depth, MAX_SCHEMA_DEPTH));
    }
  }

  /** Keys are compared by their bytes, and a map is encoded in its iteration order. */
  private void checkKey(String subject, Schema schema) {
    if (schema.containsKind(Schema.Kind.MAP)) {
      violations.add(
          subject + " contains a Map, so equal keys could get separate state; use a sorted List");
    }
  }

  private static boolean hasValidShape(Stage stage) {
    int inputCount = stage.inputs().size();
    boolean isKeyed = stage.key().isPresent();
    return switch (stage.kind()) {
      case SOURCE ->
          inputCount == 0
              && !stage.outputs().isEmpty()
              && isKeyed == (stage.keyRule().kind() != SourceKeyRule.Kind.NONE);
      case SINK -> inputCount == 1 && stage.outputs().isEmpty() && !isKeyed;
      case TRANSFORM -> inputCount == 1 && !isKeyed;
      case PROCESS -> inputCount == 1 || (inputCount == 2 && isKeyed);
      case EVENT_TIME -> (inputCount == 1 || inputCount == 2) && isKeyed;
      case COMMUTATIVE_PROCESS, BROADCAST_JOIN -> inputCount == 2 && isKeyed;
      case PROGRESS,
          ASYNC,
          DEDUPLICATE,
          REORDER,
          COMMIT_ORDER,
          COMMUTATIVE_AGGREGATE,
          IDEMPOTENT_AGGREGATE ->
          inputCount == 1 && isKeyed;
    };
  }

  private void checkEndpoints(Channel channel) {
    int outputCount =
        graph.findStage(channel.fromStage()).map(stage -> stage.outputs().size()).orElse(0);
    int inputCount =
        graph.findStage(channel.toStage()).map(stage -> stage.inputs().size()).orElse(0);
    if (channel.outputIndex() < 0 || channel.outputIndex() >= outputCount) {
      violations.add(
          "%s starts at output %d, which does not exist".formatted(channel, channel.outputIndex()));
    }
    if (channel.inputIndex() < 0 || channel.inputIndex() >= inputCount) {
      violations.add(
          "%s ends at input %d, which does not exist".formatted(channel, channel.inputIndex()));
    }
  }

  private void checkAcyclic() {
    List<String> unsortedNames = new ArrayList<>(graph.stages().stream().map(Stage::name).toList());
    TopologicalOrder.sortStages(graph).forEach(stage -> unsortedNames.remove(stage.name()));
    if (unsortedNames.isEmpty()) {
      return;
    }
    // Every unsorted stage has an unsorted predecessor, so following them must revisit a stage.
    List<String> path = new ArrayList<>();
    String current = unsortedNames.get(0);
    while (!path.contains(current)) {
      path.add(0, current);
      current =
          graph.getChannelsInto(current).stream()
              .map(Channel::fromStage)
              .filter(unsortedNames::contains)
              .findFirst()
              .orElseThrow();
    }
    violations.add(
        "stages %s -> %s form a cycle; remove one of its channels"
            .formatted(current, String.join(" -> ", path.subList(0, path.indexOf(current) + 1))));
  }
}
