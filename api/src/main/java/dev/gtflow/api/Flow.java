package dev.gtflow.api;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.internal.async.CallSpec;
import dev.gtflow.api.internal.async.Tagged;
import dev.gtflow.api.internal.compile.ClassCopier;
import dev.gtflow.api.internal.eventtime.EventTimes;
import dev.gtflow.api.internal.eventtime.Report;
import dev.gtflow.api.internal.graph.ChannelType;
import dev.gtflow.api.internal.graph.Delivery;
import dev.gtflow.api.internal.graph.Ordering;
import dev.gtflow.api.internal.graph.StageKind;
import dev.gtflow.api.internal.graph.TypeRules;
import dev.gtflow.api.operator.AsyncFunction;
import dev.gtflow.api.operator.AsyncOptions;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.operator.Operator;
import dev.gtflow.api.operator.Output;
import dev.gtflow.api.operator.StageContext;
import java.lang.invoke.MethodHandles;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The records that a stage emits. Each method that adds a stage also adds a channel to it, and a
 * flow may feed several stages. Stage names identify checkpointed state, so keep them stable.
 *
 * @param <T> the element type
 * @param <O> {@link KeyOrdered} or {@link Unordered}
 * @param <D> {@link ExactlyOnce} or {@link AtLeastOnce}
 */
public sealed class Flow<T, O extends Unordered, D extends AtLeastOnce> permits KeyedFlow {
  private static final ClassCopier<Operator> MAPS =
      new ClassCopier<>(MethodHandles.lookup(), MapOperator.class);
  private static final ClassCopier<Operator> FILTERS =
      new ClassCopier<>(MethodHandles.lookup(), FilterOperator.class);
  private static final ClassCopier<Operator> FLAT_MAPS =
      new ClassCopier<>(MethodHandles.lookup(), FlatMapOperator.class);

  private final Pipeline pipeline;
  private final Codec<T> codec;
  private final List<Origin> origins;

  Flow(Pipeline pipeline, Codec<T> codec, List<Origin> origins) {
    this.pipeline = pipeline;
    this.codec = codec;
    this.origins = origins;
  }

  Flow(Flow<T, O, D> other) {
    this(other.pipeline, other.codec, other.origins);
  }

  /**
   * Names the channel to the next stage and declares its type, which the type checker verifies.
   * Without this call, the channel has the type that the next stage requires.
   */
  public Flow<T, O, D> declareChannel(String name, Guarantee<O, D> guarantee) {
    return mapOrigins(
        origin -> origin.declareChannel(name, guarantee.toChannelType(codec.getSchema())));
  }

  /** Gives up ordering. */
  public Flow<T, Unordered, D> unordered() {
    return mapOrigins(origin -> origin.withType(origin.type().withOrdering(Ordering.UNORDERED)));
  }

  /** Permits repeats. */
  public Flow<T, O, AtLeastOnce> atLeastOnce() {
    return mapOrigins(
        origin -> origin.withType(origin.type().withDelivery(Delivery.AT_LEAST_ONCE)));
  }

  /** Interleaves two flows. They may hold the same keys, so the result is unordered. */
  public Flow<T, Unordered, D> merge(Flow<T, ?, ? extends D> other) {
    return new Flow<>(
        pipeline, codec, Stream.concat(origins.stream(), other.origins.stream()).toList());
  }

  /** Adds a stage that applies a deterministic function to each record. */
  public <R> Flow<R, O, D> map(
      String name, Codec<R> resultCodec, Function<? super T, ? extends R> function) {
    return addTransform(name, resultCodec, MAPS, function);
  }

  /** Adds a stage that keeps the records that satisfy a deterministic predicate. */
  public Flow<T, O, D> filter(String name, Predicate<? super T> predicate) {
    return addTransform(name, codec, FILTERS, predicate);
  }

  /** Adds a stage whose deterministic function emits any number of results for each record. */
  public <R> Flow<R, O, D> flatMap(
      String name, Codec<R> resultCodec, BiConsumer<? super T, Emitter<R>> function) {
    return addTransform(name, resultCodec, FLAT_MAPS, function);
  }

  /**
   * Adds a stage that calls a service for each record, with many calls in flight. Each record has
   * one result, but its call may be repeated. An ordered flow needs {@link #keyBy} first, or {@link
   * #unordered}. Without a key, the stage {@code NAME-hash} distributes the records by content.
   */
  public <R> Flow<R, O, D> mapAsync(
      String name,
      Codec<R> resultCodec,
      AsyncOptions options,
      AsyncFunction<? super T, ? extends R> function) {
    AsyncStages.checkUnordered(name, this);
    var hashed =
        map(
                AsyncStages.createHashStageName(name),
                AsyncStages.createHashedCodec(codec),
                record -> AsyncStages.addHash(codec, record))
            .keyBy(AsyncStages.createHashKey(name), Tagged::tag);
    return AsyncStages.addStage(
        name,
        hashed,
        hashed.getType(),
        resultCodec,
        CallSpec.<T, R>of(codec, resultCodec, options, function).<Integer>forTagged());
  }

  /**
   * Adds a stateless stage with any number of outputs. Its code may be nondeterministic. With
   * {@code DeadLetter.OUTPUT} among the outputs, an exception does not suspend the task.
   */
  public StageOutputs<O, D> process(
      String name,
      Function<StageContext, OneInputOperator<T>> operatorFactory,
      Output<?>... outputs) {
    return createStage(name, StageKind.PROCESS)
        .addInput(this, getType())
        .buildOperator(List.of(outputs), operatorFactory);
  }

  /**
   * Partitions by {@code key} for the next keyed stage. If the flow is ordered by another key, only
   * records that agree on both keys stay in order.
   */
  public <K> KeyedFlow<K, T, O, D> keyBy(Key<K> key, Function<? super T, K> keySelector) {
    return new KeyedFlow<>(this, key, keySelector);
  }

  /**
   * Makes the flow complete by event time. It must be exactly-once and ordered by {@code
   * producerKey}. For JSON lines, {@link Pipeline#readEvents} does this too.
   *
   * @param markSelector returns the time that a record states as its producer's mark, if it is one.
   *     Such a record is not passed on. {@link Instant#MAX} ends a producer
   * @param wireLate gets the records that are before their producer's mark, or have an undeclared
   *     one
   */
  public EventFlow<T, Unordered> completeBy(
      String name,
      Key<String> producerKey,
      Function<? super T, String> producerSelector,
      Function<? super T, Optional<Instant>> markSelector,
      Completeness<T> completeness,
      Consumer<Flow<T, KeyOrdered, ExactlyOnce>> wireLate) {
    Flow<Report<T>, O, D> reports =
        map(
            DeadLetterSinks.shortenName(name) + "-reports",
            Report.createCodec(codec),
            record -> {
              Optional<Instant> mark = markSelector.apply(record);
              return new Report<>(
                  producerSelector.apply(record),
                  mark.isPresent() ? Optional.empty() : Optional.of(record),
                  mark.map(EventTimes::toMarkMillis).orElse(0L));
            });
    return completeness.addStage(name, reports, producerKey, codec, wireLate);
  }

  /** Adds a sink, whose readers are promised {@code guarantee}. */
  public void writeTo(String sinkName, Guarantee<? super O, ? super D> guarantee) {
    createStage(sinkName, StageKind.SINK)
        .addInput(this, guarantee.toChannelType(codec.getSchema()))
        .buildSink();
  }

  StageBuilder createStage(String name, StageKind kind) {
    return new StageBuilder(pipeline, name, kind);
  }

  Codec<T> getCodec() {
    return codec;
  }

  List<Origin> getOrigins() {
    return origins;
  }

  ChannelType getType() {
    return TypeRules.inferMergedType(origins.stream().map(Origin::type).toList());
  }

  private <R> Flow<R, O, D> addTransform(
      String name, Codec<R> resultCodec, ClassCopier<Operator> operators, Object function) {
    return createStage(name, StageKind.TRANSFORM)
        .addInput(this, getType())
        .buildSingleOutput(
            resultCodec,
            (context, emitter) -> operators.createInstance(function, 0, function, emitter));
  }

  private <P extends Unordered, E extends AtLeastOnce> Flow<T, P, E> mapOrigins(
      UnaryOperator<Origin> function) {
    return new Flow<>(pipeline, codec, origins.stream().map(function).toList());
  }
}
