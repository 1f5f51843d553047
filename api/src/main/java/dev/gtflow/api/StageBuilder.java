package dev.gtflow.api;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.graph.JobRejectedException;
import dev.gtflow.api.internal.graph.Channel;
import dev.gtflow.api.internal.graph.ChannelType;
import dev.gtflow.api.internal.graph.SourceKeyRule;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.graph.StageKind;
import dev.gtflow.api.internal.graph.StateSpec;
import dev.gtflow.api.internal.plan.StageCode;
import dev.gtflow.api.internal.window.WindowSpec;
import dev.gtflow.api.operator.DeadLetter;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.Operator;
import dev.gtflow.api.operator.Output;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Assembles one stage's model, code and inbound channels, and adds them to the pipeline. */
final class StageBuilder {
  static final String DEFAULT_OUTPUT = "output";

  private final Pipeline pipeline;
  private final String name;
  private final StageKind kind;
  private final List<Flow<?, ?, ?>> inputFlows = new ArrayList<>();
  private final List<Stage.InputPort> inputPorts = new ArrayList<>();
  private final List<Function<?, ?>> keySelectors = new ArrayList<>();
  private Optional<Key<?>> key = Optional.empty();
  private SourceKeyRule keyRule = SourceKeyRule.NONE;
  private Optional<WindowSpec> windows = Optional.empty();

  StageBuilder(Pipeline pipeline, String name, StageKind kind) {
    this.pipeline = pipeline;
    this.name = name;
    this.kind = kind;
  }

  StageBuilder setKey(Key<?> stageKey) {
    key = Optional.of(stageKey);
    return this;
  }

  StageBuilder setKeyRule(SourceKeyRule rule) {
    keyRule = rule;
    return this;
  }

  StageBuilder addKeySelector(Function<?, ?> keySelector) {
    keySelectors.add(keySelector);
    return this;
  }

  StageBuilder setWindows(WindowSpec spec) {
    windows = Optional.of(spec);
    return this;
  }

  StageBuilder addInput(Flow<?, ?, ?> flow, ChannelType requiredType) {
    inputPorts.add(new Stage.InputPort(inputFlows.isEmpty() ? "first" : "second", requiredType));
    inputFlows.add(flow);
    return this;
  }

  StageBuilder addKeyedInput(KeyedFlow<?, ?, ?, ?> flow, ChannelType requiredType) {
    if (key.isPresent() && !key.get().toSpec().equals(flow.getKey().toSpec())) {
      throw new JobRejectedException(
          List.of(
              "stage \"%s\" has inputs keyed by %s and by %s; use the same Key for both"
                  .formatted(name, key.get().name(), flow.getKey().name())));
    }
    return setKey(flow.getKey()).addKeySelector(flow.getKeySelector()).addInput(flow, requiredType);
  }

  <T, O extends Unordered> Flow<T, O, ExactlyOnce> buildSource(Codec<T> codec) {
    Output<T> output = new Output<>(DEFAULT_OUTPUT, codec);
    return new StageOutputs<O, ExactlyOnce>(pipeline, addStage(List.of(output), null)).get(output);
  }

  void buildSink() {
    addStage(List.of(), null);
  }

  /** Builds a stage with one output. The caller states the output's static type. */
  <K, R, O extends Unordered, D extends AtLeastOnce> Flow<R, O, D> buildSingleOutput(
      Codec<R> codec, BiFunction<KeyedContext<K>, Emitter<R>, Operator> factory) {
    Output<R> output = new Output<>(DEFAULT_OUTPUT, codec);
    return this.<K, O, D>buildOperator(
            List.of(output), context -> factory.apply(context, context.getEmitter(output)))
        .get(output);
  }

  <K, O extends Unordered, D extends AtLeastOnce> StageOutputs<O, D> buildOperator(
      List<Output<?>> outputs, Function<? super KeyedContext<K>, ? extends Operator> factory) {
    return new StageOutputs<>(pipeline, addStage(outputs, eraseFunction(factory)));
  }

  /** Writes the dead letters of the built stage to the sink {@code NAME-dead-letters}. */
  void addDeadLetterSink() {
    DeadLetterSinks.addSink(pipeline, pipeline.buildGraph().getStage(name), DeadLetter.OUTPUT);
  }

  private Stage addStage(
      List<Output<?>> outputs, @Nullable Function<KeyedContext<Object>, Operator> factory) {
    List<Stage.OutputPort> outputPorts =
        outputs.stream()
            .map(output -> new Stage.OutputPort(output.name(), output.codec().getSchema()))
            .toList();
    List<StateSpec> states =
        factory == null ? List.of() : DeclarationContext.collectStates(name, outputPorts, factory);
    Stage stage =
        new Stage(
            name,
            kind,
            key.map(Key::toSpec),
            keyRule,
            List.copyOf(inputPorts),
            outputPorts,
            states,
            windows);
    StageCode code =
        new StageCode(
            inputFlows.stream().map(flow -> eraseCodec(flow.getCodec())).toList(),
            outputs.stream().map(output -> eraseCodec(output.codec())).toList(),
            key.map(stageKey -> eraseCodec(stageKey.codec())).orElse(null),
            keySelectors.stream().map(StageBuilder::<Object, Object>eraseFunction).toList(),
            factory);
    List<Channel> channels = new ArrayList<>();
    for (int inputIndex = 0; inputIndex < inputFlows.size(); inputIndex++) {
      for (Origin origin : inputFlows.get(inputIndex).getOrigins()) {
        channels.add(origin.connectTo(stage, inputIndex));
      }
    }
    pipeline.addStage(stage, code, channels);
    return stage;
  }

  @SuppressWarnings("unchecked") // The signatures of the fluent API have matched the types.
  static Codec<Object> eraseCodec(Codec<?> codec) {
    return (Codec<Object>) codec;
  }

  @SuppressWarnings("unchecked") // As above.
  private static <A, R> Function<A, R> eraseFunction(Function<?, ?> function) {
    return (Function<A, R>) function;
  }
}
