package dev.gtflow.api;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.internal.async.CallSpec;
import dev.gtflow.api.internal.eventtime.EventTimes;
import dev.gtflow.api.internal.graph.ChannelType;
import dev.gtflow.api.internal.graph.Delivery;
import dev.gtflow.api.internal.graph.Ordering;
import dev.gtflow.api.internal.graph.StageKind;
import dev.gtflow.api.internal.operator.DeduplicateOperator;
import dev.gtflow.api.internal.operator.HorizonDeduplicator;
import dev.gtflow.api.internal.operator.LookupJoinOperator;
import dev.gtflow.api.internal.operator.ReduceOperator;
import dev.gtflow.api.internal.operator.ReorderOperator;
import dev.gtflow.api.library.WindowAggregate;
import dev.gtflow.api.library.WindowOperator;
import dev.gtflow.api.library.Windows;
import dev.gtflow.api.operator.AsyncFunction;
import dev.gtflow.api.operator.AsyncOptions;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.operator.Operator;
import dev.gtflow.api.operator.Output;
import dev.gtflow.api.operator.TwoInputOperator;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** A flow with a key selector, from which stages with per-key state are built. */
public final class KeyedFlow<K, T, O extends Unordered, D extends AtLeastOnce>
    extends Flow<T, O, D> {
  private static final String DROPPED_OUTPUT = "dropped";
  private static final String HELD_OUTPUT = "held";

  private final Key<K> key;
  private final Function<? super T, K> keySelector;

  KeyedFlow(Flow<T, O, D> flow, Key<K> key, Function<? super T, K> keySelector) {
    super(flow);
    this.key = key;
    this.keySelector = keySelector;
  }

  /**
   * Adds a keyed stage.
   *
   * @param requirement what the operator needs from its input, and what its outputs then have
   */
  public StageOutputs<O, D> process(
      String name,
      Guarantee<O, D> requirement,
      Function<KeyedContext<K>, OneInputOperator<T>> operatorFactory,
      Output<?>... outputs) {
    return createKeyedStage(name, StageKind.PROCESS, toRequiredType(requirement))
        .buildOperator(List.of(outputs), operatorFactory);
  }

  /**
   * Adds a keyed stage with this flow as its first input and {@code second} as its second. Their
   * interleaving is unspecified, so ordered inputs must not descend from the same ordered flow.
   */
  public <U> StageOutputs<O, D> coProcess(
      String name,
      KeyedFlow<K, U, ? extends O, ? extends D> second,
      Guarantee<O, D> requirement,
      Function<KeyedContext<K>, TwoInputOperator<T, U>> operatorFactory,
      Output<?>... outputs) {
    return createKeyedStage(name, StageKind.PROCESS, toRequiredType(requirement))
        .addKeyedInput(second, second.toRequiredType(requirement))
        .buildOperator(List.of(outputs), operatorFactory);
  }

  /**
   * Like {@link #coProcess}, for an operator whose output is the same for every interleaving of its
   * inputs, such as a join that waits for each record's match. The inputs may share a source.
   */
  public <U> StageOutputs<O, D> coProcessCommutative(
      String name,
      KeyedFlow<K, U, ? extends O, ? extends D> second,
      Guarantee<O, D> requirement,
      Function<KeyedContext<K>, TwoInputOperator<T, U>> operatorFactory,
      Output<?>... outputs) {
    return createKeyedStage(name, StageKind.COMMUTATIVE_PROCESS, toRequiredType(requirement))
        .addKeyedInput(second, second.toRequiredType(requirement))
        .buildOperator(List.of(outputs), operatorFactory);
  }

  /**
   * Makes a flow that is ordered by this key exactly-once, by dropping each record whose identifier
   * is not above its key's highest. It stores one identifier for each key.
   */
  public KeyedFlow<K, T, O, ExactlyOnce> deduplicate(
      String name, ToLongFunction<? super T> increasingId) {
    return addStrengtheningStage(
        createDeduplicateStage(name),
        (context, emitter) ->
            new DeduplicateOperator<>(context, emitter, record -> {}, increasingId));
  }

  /**
   * Like {@link #deduplicate(String, ToLongFunction)}, and lets the job wire the dropped records.
   */
  public KeyedFlow<K, T, O, ExactlyOnce> deduplicate(
      String name,
      ToLongFunction<? super T> increasingId,
      Consumer<Flow<T, Unordered, AtLeastOnce>> wireDropped) {
    Output<T> output = new Output<>(StageBuilder.DEFAULT_OUTPUT, getCodec());
    Output<T> dropped = new Output<>(DROPPED_OUTPUT, getCodec());
    StageOutputs<O, ExactlyOnce> outputs =
        createDeduplicateStage(name)
            .buildOperator(
                List.of(output, dropped),
                context ->
                    new DeduplicateOperator<>(
                        context,
                        context.getEmitter(output),
                        context.getEmitter(dropped),
                        increasingId));
    wireDropped.accept(outputs.get(dropped).unordered().atLeastOnce());
    return outputs.get(output).keyBy(key, keySelector);
  }

  /**
   * Separates the records that a sender has transmitted again, in any order. A record is a
   * duplicate if an earlier one of its key had the same time and identifier. The identifiers may
   * exceed memory.
   *
   * @param timeMillis the record's own time, which a retransmission must keep
   * @param horizon how far before its key's newest time a record can still be judged
   */
  public <I> Deduplicated<K, T, O, D> deduplicateWithin(
      String name,
      Duration horizon,
      ToLongFunction<? super T> timeMillis,
      Codec<I> idCodec,
      Function<? super T, I> id) {
    HorizonDeduplicator.Spec<T, I> spec =
        new HorizonDeduplicator.Spec<>(
            idCodec,
            id,
            timeMillis,
            EventTimes.toMillis("horizon", horizon, 0),
            new Output<>(StageBuilder.DEFAULT_OUTPUT, getCodec()),
            new Output<>("duplicates", getCodec()),
            new Output<>("too-old", getCodec()));
    StageOutputs<O, D> outputs =
        createKeyedStage(name, StageKind.PROCESS, getPartitionedType())
            .buildOperator(
                List.of(spec.unique(), spec.duplicates(), spec.tooOld()),
                context -> new HorizonDeduplicator<>(context, spec));
    return new Deduplicated<>(
        outputs.get(spec.unique()).keyBy(key, keySelector),
        outputs.get(spec.duplicates()),
        outputs.get(spec.tooOld()));
  }

  /**
   * Makes any flow key-ordered and exactly-once, by emitting each key's records in the order of a
   * sequence without gaps. A missing number blocks its key, whose later records are stored.
   *
   * @param firstSequence each key's first number. If an upgrade changes it, a key that has emitted
   *     a non-negative number keeps its position; another key continues at its next record
   * @param maxLookahead how far a record may be ahead of the next expected one before the stage
   *     throws; this bounds the records stored for each key
   */
  public KeyedFlow<K, T, KeyOrdered, ExactlyOnce> reorder(
      String name, ToLongFunction<? super T> sequence, long firstSequence, int maxLookahead) {
    return addStrengtheningStage(
        createReorderStage(name),
        (context, emitter) ->
            new ReorderOperator<>(
                context,
                emitter,
                record -> {},
                record -> {},
                getCodec(),
                sequence,
                firstSequence,
                maxLookahead,
                /* skipsGaps= */ false));
  }

  /**
   * Like {@link #reorder(String, ToLongFunction, long, int)}, and lets the job wire a copy of each
   * record that has to wait for an earlier one, and the records dropped as repeats.
   */
  public KeyedFlow<K, T, KeyOrdered, ExactlyOnce> reorder(
      String name,
      ToLongFunction<? super T> sequence,
      long firstSequence,
      int maxLookahead,
      Consumer<Flow<T, Unordered, AtLeastOnce>> wireHeld,
      Consumer<Flow<T, Unordered, AtLeastOnce>> wireDropped) {
    return addReorderStage(
        name, sequence, firstSequence, maxLookahead, /* skipsGaps= */ false, wireHeld, wireDropped);
  }

  private KeyedFlow<K, T, KeyOrdered, ExactlyOnce> addReorderStage(
      String name,
      ToLongFunction<? super T> sequence,
      long firstSequence,
      int maxLookahead,
      boolean skipsGaps,
      Consumer<Flow<T, Unordered, AtLeastOnce>> wireHeld,
      Consumer<Flow<T, Unordered, AtLeastOnce>> wireDropped) {
    Output<T> output = new Output<>(StageBuilder.DEFAULT_OUTPUT, getCodec());
    Output<T> held = new Output<>(HELD_OUTPUT, getCodec());
    Output<T> dropped = new Output<>(DROPPED_OUTPUT, getCodec());
    StageOutputs<KeyOrdered, ExactlyOnce> outputs =
        createReorderStage(name)
            .buildOperator(
                List.of(output, held, dropped),
                context ->
                    new ReorderOperator<>(
                        context,
                        context.getEmitter(output),
                        context.getEmitter(held),
                        context.getEmitter(dropped),
                        getCodec(),
                        sequence,
                        firstSequence,
                        maxLookahead,
                        skipsGaps));
    wireHeld.accept(outputs.get(held).unordered().atLeastOnce());
    wireDropped.accept(outputs.get(dropped).unordered().atLeastOnce());
    return outputs.get(output).keyBy(key, keySelector);
  }

  /**
   * Like {@link #reorder(String, ToLongFunction, long, int)}, but gives up on a missing number once
   * a record is more than {@code maxLookahead} ahead of it. Which numbers are skipped depends on
   * the order of arrival; {@link KeyedEventFlow#sortByTime} has no such dependence.
   *
   * @param wireDropped gets the repeats, and the records that arrive after their number was skipped
   */
  public KeyedFlow<K, T, KeyOrdered, ExactlyOnce> reorderSkippingGaps(
      String name,
      ToLongFunction<? super T> sequence,
      long firstSequence,
      int maxLookahead,
      Consumer<Flow<T, Unordered, AtLeastOnce>> wireDropped) {
    return addReorderStage(
        name,
        sequence,
        firstSequence,
        maxLookahead,
        /* skipsGaps= */ true,
        held -> {},
        wireDropped);
  }

  /**
   * Makes a flow ordered by this key, by checkpointing the order in which records arrive. That
   * order never changes after a failure and extends any order that the flow had, but it differs
   * between runs.
   */
  public KeyedFlow<K, T, KeyOrdered, D> commitArrivalOrder(String name) {
    return addStrengtheningStage(
        createKeyedStage(name, StageKind.COMMIT_ORDER, getPartitionedType()),
        (context, emitter) -> (OneInputOperator<T>) emitter::emit);
  }

  /**
   * Emits each key's running value under an associative and commutative {@code reducer}, such as a
   * sum. The input may be unordered, but must be exactly-once. Only the intermediate values depend
   * on the order of arrival.
   */
  public KeyedFlow<K, T, KeyOrdered, D> reduceCommutative(String name, BinaryOperator<T> reducer) {
    return addStrengtheningStage(
        createKeyedStage(
            name, StageKind.COMMUTATIVE_AGGREGATE, getAnyOrderType(Delivery.EXACTLY_ONCE)),
        (context, emitter) -> new ReduceOperator<>(context, emitter, getCodec(), reducer, false));
  }

  /**
   * Emits each change of a key's running value under an associative, commutative and idempotent
   * {@code reducer}, such as a maximum. The input may be unordered and at-least-once.
   */
  public KeyedFlow<K, T, KeyOrdered, ExactlyOnce> reduceIdempotent(
      String name, BinaryOperator<T> reducer) {
    return addStrengtheningStage(
        createKeyedStage(
            name, StageKind.IDEMPOTENT_AGGREGATE, getAnyOrderType(Delivery.AT_LEAST_ONCE)),
        (context, emitter) -> new ReduceOperator<>(context, emitter, getCodec(), reducer, true));
  }

  /**
   * Emits a result for each window of each key. The flow must be ordered by this key, exactly-once.
   */
  public <A, R> Flow<R, O, D> aggregateWindows(
      String name, Windows<T> windows, WindowAggregate<K, T, A, R> aggregate) {
    return createKeyedStage(
            name, StageKind.PROCESS, toRequiredType(Guarantee.orderedBy(key).exactlyOnce()))
        .setWindows(windows.toSpec())
        .<K, R, O, D>buildSingleOutput(
            aggregate.resultCodec(),
            (context, emitter) -> new WindowOperator<>(context, emitter, windows, aggregate));
  }

  /**
   * Joins each record with the latest record of {@code table} that has arrived for its key. The
   * result depends on how the two flows interleave, but never changes once it is committed.
   */
  public <U, R> Flow<R, O, D> lookupJoin(
      String name,
      KeyedFlow<K, U, KeyOrdered, ExactlyOnce> table,
      Codec<R> resultCodec,
      BiFunction<? super T, Optional<U>, ? extends R> joiner) {
    return createKeyedStage(name, StageKind.PROCESS, getPartitionedType())
        .addKeyedInput(table, table.toRequiredType(Guarantee.orderedBy(key).exactlyOnce()))
        .buildSingleOutput(
            resultCodec,
            (context, emitter) ->
                new LookupJoinOperator<>(context, emitter, table.getCodec(), joiner));
  }

  /** Emits each key's results in the order of its records. Calls for one key may overlap. */
  @Override
  public <R> Flow<R, O, D> mapAsync(
      String name,
      Codec<R> resultCodec,
      AsyncOptions options,
      AsyncFunction<? super T, ? extends R> function) {
    return AsyncStages.addStage(
        name,
        this,
        getPartitionedType(),
        resultCodec,
        CallSpec.<T, R>of(getCodec(), resultCodec, options, function));
  }

  Key<K> getKey() {
    return key;
  }

  Function<? super T, K> getKeySelector() {
    return keySelector;
  }

  private StageBuilder createDeduplicateStage(String name) {
    return createKeyedStage(
        name, StageKind.DEDUPLICATE, toRequiredType(Guarantee.orderedBy(key).atLeastOnce()));
  }

  private StageBuilder createReorderStage(String name) {
    return createKeyedStage(name, StageKind.REORDER, getAnyOrderType(Delivery.AT_LEAST_ONCE));
  }

  private StageBuilder createKeyedStage(String name, StageKind kind, ChannelType requiredType) {
    return createStage(name, kind).addKeyedInput(this, requiredType);
  }

  private <P extends Unordered, E extends AtLeastOnce> KeyedFlow<K, T, P, E> addStrengtheningStage(
      StageBuilder stage, BiFunction<KeyedContext<K>, Emitter<T>, Operator> factory) {
    return stage.<K, T, P, E>buildSingleOutput(getCodec(), factory).keyBy(key, keySelector);
  }

  private ChannelType toRequiredType(Guarantee<?, ?> guarantee) {
    return guarantee.toChannelType(getCodec().getSchema());
  }

  private ChannelType getPartitionedType() {
    return getType().withOrdering(getType().ordering().partitionBy(key.name()));
  }

  /** Requires no order, but keeps an existing order by this key, because that permits fusion. */
  ChannelType getAnyOrderType(Delivery delivery) {
    Ordering keyOrder = Ordering.ofKeys(key.name());
    Ordering ordering = getType().ordering().satisfies(keyOrder) ? keyOrder : Ordering.UNORDERED;
    return new ChannelType(getCodec().getSchema(), ordering, delivery);
  }
}
