package dev.gtflow.api;

import dev.gtflow.api.internal.graph.ChannelType;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.graph.TypeRules;
import dev.gtflow.api.operator.Output;
import java.util.List;

/** The outputs of a stage, which all have the same ordering and delivery. */
public final class StageOutputs<O extends Unordered, D extends AtLeastOnce> {
  private final Pipeline pipeline;
  private final Stage stage;

  StageOutputs(Pipeline pipeline, Stage stage) {
    this.pipeline = pipeline;
    this.stage = stage;
  }

  public <T> Flow<T, O, D> get(Output<T> output) {
    int outputIndex = stage.findOutputIndex(output.name());
    if (outputIndex < 0) {
      throw new IllegalArgumentException(
          "stage \"%s\" has no output \"%s\"; add it to the arguments of process"
              .formatted(stage.name(), output.name()));
    }
    List<ChannelType> inputTypes =
        stage.inputs().stream().map(Stage.InputPort::requiredType).toList();
    ChannelType type =
        TypeRules.inferOutputType(stage, inputTypes, output.codec().getSchema())
            .withCompleteness(
                TypeRules.inferOutputType(stage, inputTypes, outputIndex).isComplete());
    return new Flow<>(
        pipeline,
        output.codec(),
        List.of(new Origin(stage.name(), outputIndex, output.name(), type, null)));
  }
}
