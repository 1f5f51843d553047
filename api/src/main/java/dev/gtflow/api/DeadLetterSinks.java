package dev.gtflow.api;

import dev.gtflow.api.internal.graph.Delivery;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.graph.StageKind;
import dev.gtflow.api.operator.DeadLetter;
import dev.gtflow.api.operator.Output;

/**
 * Adds the dead-letter sinks that parameters request, so that an operator can get a task past a
 * record on which it fails, without a new jar and without discarding the record.
 */
final class DeadLetterSinks {
  /** An upgrade cannot remove a sink, so a disabled one stays, behind an output without records. */
  private static final Output<DeadLetter> DISABLED_OUTPUT =
      new Output<>("disabled-dead-letters", DeadLetter.OUTPUT.codec());

  /** The suffix {@code -dead-letters} takes 13 of a sink name's 64 characters. */
  private static final int MAX_STAGE_NAME_LENGTH = 51;

  private DeadLetterSinks() {}

  static void addRequestedSinks(Pipeline pipeline, JobParameters parameters) {
    for (String name : parameters.getNames()) {
      if (name.startsWith(DeadLetter.PARAMETER_PREFIX)) {
        Stage stage =
            pipeline.buildGraph().getStage(name.substring(DeadLetter.PARAMETER_PREFIX.length()));
        if (stage.kind() == StageKind.SINK || stage.findDeadLetterIndex() >= 0) {
          throw new IllegalArgumentException(
              "parameter \"%s\" names a sink, or a stage that has a dead-letter output already"
                  .formatted(name));
        }
        addSink(
            pipeline,
            stage,
            parameters.getBoolean(name, false) ? DeadLetter.OUTPUT : DISABLED_OUTPUT);
      }
    }
  }

  /** Ends a long name with its hash, which distinguishes names that share a prefix. */
  static String shortenName(String stageName) {
    if (stageName.length() <= MAX_STAGE_NAME_LENGTH) {
      return stageName;
    }
    String hashSuffix = "-%08x".formatted(stageName.hashCode());
    return stageName.substring(0, MAX_STAGE_NAME_LENGTH - hashSuffix.length()) + hashSuffix;
  }

  static void addSink(Pipeline pipeline, Stage stage, Output<DeadLetter> output) {
    boolean isExactlyOnce =
        stage.inputs().stream()
            .allMatch(input -> input.requiredType().delivery() == Delivery.EXACTLY_ONCE);
    new StageOutputs<Unordered, ExactlyOnce>(pipeline, pipeline.addOutput(stage, output))
        .get(output)
        .writeTo(
            shortenName(stage.name()) + "-" + DeadLetter.OUTPUT.name(),
            isExactlyOnce
                ? Guarantee.unordered().exactlyOnce()
                : Guarantee.unordered().atLeastOnce());
  }
}
