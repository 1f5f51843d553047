package dev.gtflow.api.internal.graph;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.graph.JobRejectedException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Checks that every channel declares no more than is inferred from everything upstream, and no less
 * than its consumer requires.
 */
public final class TypeChecker {
  private final JobGraph graph;
  private final Map<String, List<ChannelType>> inputTypesByStage = new HashMap<>();
  private final List<String> violations;
  private final LineageChecker lineageChecker;

  private TypeChecker(JobGraph graph) {
    this(graph, StructureChecker.findViolations(graph));
  }

  private TypeChecker(JobGraph graph, List<String> structureViolations) {
    this.graph = graph;
    this.violations = new ArrayList<>(structureViolations);
    lineageChecker = new LineageChecker(graph);
    if (violations.isEmpty()) {
      TopologicalOrder.sortStages(graph).forEach(this::checkStage);
    }
  }

  /** Throws {@link JobRejectedException} with every violation, if there is any. */
  public static void checkGraph(JobGraph graph) {
    checkGraph(graph, List.of());
  }

  /** Like {@link #checkGraph(JobGraph)}, but accepts {@code toleratedViolations}. */
  public static void checkGraph(JobGraph graph, List<String> toleratedViolations) {
    List<String> violations = new ArrayList<>(findViolations(graph));
    violations.removeAll(toleratedViolations);
    if (!violations.isEmpty()) {
      throw new JobRejectedException(violations);
    }
  }

  /** Returns every violation. A deployed job has some if an earlier release accepted it. */
  public static List<String> findViolations(JobGraph graph) {
    List<String> violations = new ArrayList<>(new TypeChecker(graph).getViolations());
    violations.addAll(TypedSources.findViolations(graph));
    return violations;
  }

  /** Returns whether the order of a stage's records depends on timing. */
  public static boolean hasArrivalOrder(JobGraph graph, String stageName) {
    return new TypeChecker(graph).lineageChecker.hasArrivalOrder(stageName);
  }

  /** Like {@link #findViolations}, for a graph without loose ends and cycles, of any size. */
  static List<String> findTypeViolations(JobGraph graph) {
    return new TypeChecker(graph, List.of()).getViolations();
  }

  private List<String> getViolations() {
    return violations.isEmpty() ? lineageChecker.getViolations() : violations;
  }

  private void checkStage(Stage stage) {
    List<ChannelType> inputTypes =
        IntStream.range(0, stage.inputs().size())
            .mapToObj(index -> checkInput(stage, index))
            .toList();
    inputTypesByStage.put(stage.name(), inputTypes);
    lineageChecker.checkStage(stage, inputTypes);
  }

  /** Returns what the input receives, or what it requires after a violation, so none cascades. */
  private ChannelType checkInput(Stage stage, int inputIndex) {
    int violationCount = violations.size();
    ChannelType required = stage.inputs().get(inputIndex).requiredType();
    List<Channel> channels =
        graph.getChannelsInto(stage.name()).stream()
            .filter(channel -> channel.inputIndex() == inputIndex)
            .toList();
    for (Channel channel : channels) {
      checkDeclaration(channel, stage);
      checkSubtype(
          stage,
          "stage \"" + stage.name() + "\" requires",
          required,
          channel + " is",
          channel.type());
    }
    ChannelType merged = TypeRules.inferMergedType(channels.stream().map(Channel::type).toList());
    if (violations.size() == violationCount) {
      String channelList =
          channels.stream().map(Channel::toString).collect(Collectors.joining(" and "));
      checkSubtype(
          stage,
          "stage \"" + stage.name() + "\" requires",
          required,
          "the merge of " + channelList + " is",
          merged);
    }
    return violations.size() == violationCount ? merged : required;
  }

  private void checkDeclaration(Channel channel, Stage receiver) {
    Stage sender = graph.getStage(channel.fromStage());
    ChannelType outputType =
        TypeRules.inferOutputType(
            sender, requireNonNull(inputTypesByStage.get(sender.name())), channel.outputIndex());
    ChannelType routedType = TypeRules.inferRoutedType(outputType, receiver);
    String origin =
        routedType.equals(outputType)
            ? "stage \"" + sender.name() + "\" provides"
            : "partitioning by " + receiver.key().orElseThrow().name() + " leaves";
    checkSubtype(receiver, channel + " declares", channel.type(), origin, routedType);
  }

  private void checkSubtype(
      Stage receiver,
      String requiredPhrase,
      ChannelType required,
      String actualPhrase,
      ChannelType actual) {
    List<String> remedies = new ArrayList<>();
    if (!actual.element().equals(required.element())) {
      remedies.add(
          "add a map from %s to %s"
              .formatted(
                  actual.element().describeStructure(), required.element().describeStructure()));
    }
    if (!actual.ordering().satisfies(required.ordering())) {
      String alternative =
          receiver.kind() == StageKind.DEDUPLICATE
              ? "instead of deduplicate"
              : "or commitArrivalOrder to fix the order of arrival";
      remedies.add(
          "after keyBy(%s), add reorder to restore a sequence %s"
              .formatted(String.join(" or ", required.ordering().keys()), alternative));
    }
    if (!actual.delivery().satisfies(required.delivery())) {
      remedies.add(
          "keep the upstream channels exactly-once, or add "
              + (actual.ordering().keys().size() == 1 ? "deduplicate" : "reorder")
              + " to drop repeats");
    }
    if (required.isComplete() && !actual.isComplete()) {
      remedies.add("no window would ever close, so begin the flow with readEvents or completeBy");
    }
    if (!remedies.isEmpty()) {
      violations.add(
          "%s %s, but %s %s; %s"
              .formatted(
                  requiredPhrase, required, actualPhrase, actual, String.join("; ", remedies)));
    }
  }
}
