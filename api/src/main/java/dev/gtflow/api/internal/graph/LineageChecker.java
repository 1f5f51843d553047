package dev.gtflow.api.internal.graph;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.codec.Codecs;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Checks the rules that depend on how a channel came by its type. Two channels of one type are not
 * interchangeable if they split an order between them, if the order is that of arrival, or if their
 * repeats may differ. See journal/type-rules.md.
 */
final class LineageChecker {
  /**
   * What is upstream of a stage's outputs, that stage included.
   *
   * @param orderedStages the stages with ordered outputs, in topological order
   * @param arrivalOrderStage the stage that made the present order depend on timing
   * @param unequalRepeatsStage the stage whose results for a repeat may differ from the first ones
   */
  private record Lineage(
      List<String> orderedStages,
      Optional<String> arrivalOrderStage,
      Optional<String> unequalRepeatsStage) {
    static final Lineage EMPTY = new Lineage(List.of(), Optional.empty(), Optional.empty());

    Lineage merge(Lineage other) {
      return new Lineage(
          Stream.concat(orderedStages.stream(), other.orderedStages.stream()).distinct().toList(),
          arrivalOrderStage.or(other::arrivalOrderStage),
          unequalRepeatsStage.or(other::unequalRepeatsStage));
    }
  }

  private final JobGraph graph;
  private final Map<String, Lineage> lineageByStage = new HashMap<>();
  private final List<String> violations = new ArrayList<>();

  LineageChecker(JobGraph graph) {
    this.graph = graph;
  }

  List<String> getViolations() {
    return violations;
  }

  boolean hasArrivalOrder(String stageName) {
    return lineageByStage.getOrDefault(stageName, Lineage.EMPTY).arrivalOrderStage().isPresent();
  }

  /** Must be called in topological order, with the type that each input receives. */
  void checkStage(Stage stage, List<ChannelType> inputTypes) {
    List<Lineage> inputs =
        IntStream.range(0, inputTypes.size()).mapToObj(index -> traceInput(stage, index)).toList();
    Lineage merged = inputs.stream().reduce(Lineage.EMPTY, Lineage::merge);
    if (interleavesInputs(stage)
        && inputTypes.stream().allMatch(type -> type.ordering().isOrdered())) {
      checkIndependentInputs(stage, inputs.get(0), inputs.get(1));
    }
    if (stage.kind() == StageKind.DEDUPLICATE) {
      checkSourceOrder(stage, merged);
    }
    graph.getChannelsInto(stage.name()).stream()
        .filter(graph::needsKeyOrder)
        .forEach(channel -> checkSameKeySchema(stage, channel));
    if (stage.kind().removesRepeats()) {
      checkEqualRepeats(stage, merged);
    }
    List<String> orderedStages = new ArrayList<>(merged.orderedStages());
    if (TypeRules.inferOutputType(stage, inputTypes, Codecs.BYTES.getSchema())
        .ordering()
        .isOrdered()) {
      orderedStages.add(stage.name());
    }
    lineageByStage.put(
        stage.name(),
        new Lineage(
            orderedStages,
            findArrivalOrderStage(stage, inputTypes, isLookupJoin(stage) ? inputs.get(0) : merged),
            findUnequalRepeatsStage(stage, inputTypes, merged)));
  }

  private Lineage traceInput(Stage stage, int inputIndex) {
    return graph.getChannelsInto(stage.name()).stream()
        .filter(channel -> channel.inputIndex() == inputIndex)
        .map(channel -> requireNonNull(lineageByStage.get(channel.fromStage())))
        .reduce(Lineage.EMPTY, Lineage::merge);
  }

  private void checkIndependentInputs(Stage stage, Lineage first, Lineage second) {
    addViolation(
        "both inputs of stage \"%s\" descend from stage \"%s\", whose order between them is lost;"
            + " pass both kinds of record through one flow to process, or use coProcessCommutative"
            + " if the result does not depend on how the inputs interleave",
        stage, first.orderedStages().stream().filter(second.orderedStages()::contains).findFirst());
  }

  private void checkSameKeySchema(Stage stage, Channel channel) {
    addViolation(
        "stage \"%s\" requires the order of its key, but stage \"%s\" partitions by a key of that name"
            + " with another schema, which may split it; use one Key for both, or add reorder or"
            + " commitArrivalOrder after keyBy",
        stage,
        Optional.of(graph.listOrderPath(channel).get(0))
            .filter(origin -> !origin.key().equals(stage.key()))
            .map(Stage::name));
  }

  private void checkSourceOrder(Stage stage, Lineage input) {
    addViolation(
        "stage \"%s\" requires source order, but stage \"%s\" provides the order of arrival, in"
            + " which new records would be dropped as repeats; use reorder instead of deduplicate,"
            + " or keep the upstream channels exactly-once and remove it",
        stage, input.arrivalOrderStage());
  }

  private void checkEqualRepeats(Stage stage, Lineage input) {
    addViolation(
        "stage \"%s\" requires repeats to be equal, but stage \"%s\" has at-least-once input and"
            + " may give a repeat another result; keep that input exactly-once, or drop the"
            + " repeats before it",
        stage, input.unequalRepeatsStage());
  }

  private void addViolation(String format, Stage stage, Optional<String> upstreamStage) {
    upstreamStage.ifPresent(name -> violations.add(format.formatted(stage.name(), name)));
  }

  private Optional<String> findArrivalOrderStage(
      Stage stage, List<ChannelType> inputTypes, Lineage input) {
    return switch (stage.kind()) {
      case SOURCE, REORDER, EVENT_TIME, BROADCAST_JOIN -> Optional.empty();
      case COMMIT_ORDER, COMMUTATIVE_AGGREGATE, IDEMPOTENT_AGGREGATE ->
          inputTypes.get(0).ordering().satisfies(Ordering.ofKeys(stage.key().orElseThrow().name()))
                  && graph.getChannelsInto(stage.name()).stream().allMatch(graph::keepsSourceOrder)
              ? input.arrivalOrderStage()
              : Optional.of(stage.name());
      case PROCESS ->
          interleavesInputs(stage) && !isLookupJoin(stage)
              ? Optional.of(stage.name())
              : input.arrivalOrderStage();
      case SINK, TRANSFORM, PROGRESS, DEDUPLICATE, COMMUTATIVE_PROCESS, ASYNC ->
          input.arrivalOrderStage();
    };
  }

  private static Optional<String> findUnequalRepeatsStage(
      Stage stage, List<ChannelType> inputTypes, Lineage input) {
    if ((stage.kind().isProcess() || stage.kind() == StageKind.ASYNC)
        && inputTypes.stream().anyMatch(type -> type.delivery() == Delivery.AT_LEAST_ONCE)) {
      return input.unequalRepeatsStage().or(() -> Optional.of(stage.name()));
    }
    return stage.kind().removesRepeats() ? Optional.empty() : input.unequalRepeatsStage();
  }

  private static boolean interleavesInputs(Stage stage) {
    return stage.kind() == StageKind.PROCESS && stage.inputs().size() == 2;
  }

  /**
   * Such a stage emits in the order of its first input. Stored graphs show it only by its state.
   */
  private static boolean isLookupJoin(Stage stage) {
    return interleavesInputs(stage)
        && stage.states().stream()
            .map(StateSpec::name)
            .toList()
            .equals(List.of(StateSpec.LOOKUP_TABLE_NAME));
  }
}
