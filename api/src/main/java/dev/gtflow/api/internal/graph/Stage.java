package dev.gtflow.api.internal.graph;

import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.internal.window.WindowSpec;
import dev.gtflow.api.operator.DeadLetter;
import java.util.List;
import java.util.Optional;

/**
 * A named vertex of a job graph, without its code.
 *
 * @param key the key by which a keyed stage or a keyed source is partitioned
 * @param keyRule how a source's producers partition; {@link SourceKeyRule#NONE} for other stages
 * @param windows those of a built-in window stage. A graph of a format level below 4 lacks them
 */
public record Stage(
    String name,
    StageKind kind,
    Optional<KeySpec> key,
    SourceKeyRule keyRule,
    List<InputPort> inputs,
    List<OutputPort> outputs,
    List<StateSpec> states,
    @Since(4) Optional<WindowSpec> windows) {
  /** An input and the weakest channel type that it accepts. */
  public record InputPort(String name, ChannelType requiredType) {}

  /** An output and its element type. */
  public record OutputPort(String name, Schema element) {}

  /** Returns the index of an output, or -1 if the stage has none of that name. */
  public int findOutputIndex(String outputName) {
    return outputs.stream().map(OutputPort::name).toList().indexOf(outputName);
  }

  public Optional<StateSpec> findState(String stateName) {
    return states.stream().filter(state -> state.name().equals(stateName)).findAny();
  }

  /** Returns the index of the dead-letter output, or -1 if the stage declares none. */
  public int findDeadLetterIndex() {
    return findOutputIndex(DeadLetter.OUTPUT.name());
  }

  /** Returns the schema of the records that clients send to this source or read from this sink. */
  public Schema getExternalSchema() {
    return switch (kind) {
      case SOURCE -> outputs.get(0).element();
      case SINK -> getValueSchema();
      default ->
          throw new IllegalStateException("stage \"" + name + "\" is neither a source nor a sink");
    };
  }

  /** Returns the schema of a source's or sink's records, without any event time. */
  public Schema getValueSchema() {
    Schema element =
        kind == StageKind.SINK ? inputs.get(0).requiredType().element() : outputs.get(0).element();
    return isCompleteEndpoint() ? element.fields().get(1).schema() : element;
  }

  /** Returns whether this is a sink that stores marks, or a source that reads them. */
  public boolean isCompleteEndpoint() {
    return kind == StageKind.SINK
        ? inputs.get(0).requiredType().isComplete()
        : keyRule.link().filter(SinkLink::isComplete).isPresent();
  }

  /** Returns whether marks enter the job at this stage. */
  public boolean startsMarks() {
    return kind == StageKind.PROGRESS || (kind == StageKind.SOURCE && isCompleteEndpoint());
  }

  /** Returns the sink that this source reads. It must read one. */
  public SinkLink getLink() {
    return keyRule.link().orElseThrow();
  }

  boolean implementsStage(Stage deployed) {
    return states.containsAll(deployed.states)
        && deployed.equals(
            new Stage(
                name,
                kind,
                key,
                keyRule,
                inputs,
                outputs,
                deployed.states,
                deployed.windows.isEmpty() ? Optional.empty() : windows));
  }
}
