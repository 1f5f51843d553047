package dev.gtflow.api;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.internal.async.CallSpec;
import dev.gtflow.api.internal.eventtime.BroadcastJoinOperator;
import dev.gtflow.api.internal.eventtime.Event;
import dev.gtflow.api.internal.eventtime.EventCodec;
import dev.gtflow.api.internal.eventtime.EventTimes;
import dev.gtflow.api.internal.eventtime.EventWindowOperator;
import dev.gtflow.api.internal.eventtime.IntervalJoinOperator;
import dev.gtflow.api.internal.eventtime.OrderedOperators;
import dev.gtflow.api.internal.eventtime.SortingOperator;
import dev.gtflow.api.internal.graph.ChannelType;
import dev.gtflow.api.internal.graph.Delivery;
import dev.gtflow.api.internal.graph.Ordering;
import dev.gtflow.api.internal.graph.StageKind;
import dev.gtflow.api.internal.operator.LookupJoinOperator;
import dev.gtflow.api.internal.window.WindowSpec;
import dev.gtflow.api.library.EventWindows;
import dev.gtflow.api.library.WindowAggregate;
import dev.gtflow.api.operator.AsyncFunction;
import dev.gtflow.api.operator.AsyncOptions;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.operator.Operator;
import dev.gtflow.api.operator.Output;
import dev.gtflow.api.operator.TwoInputOperator;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A complete flow with a key selector. Its stages wait until a time is complete, so their results
 * depend only on the input. Each emits a key's results in the order of their event times.
 */
public final class KeyedEventFlow<K, T, O extends Unordered> extends EventFlow<T, O> {
  private final Key<K> key;
  private final Function<? super T, K> keySelector;
  private final KeyedFlow<K, Event<T>, O, ExactlyOnce> keyedEvents;

  KeyedEventFlow(EventFlow<T, O> flow, Key<K> key, Function<? super T, K> keySelector) {
    super(flow.events, flow.codec);
    this.key = key;
    this.keySelector = keySelector;
    keyedEvents = events.keyBy(key, event -> keySelector.apply(event.value()));
  }

  /**
   * Emits one result for each window that has records of a key, at the window's last millisecond.
   * Records are added as they arrive, so the aggregate must not depend on their order: sum money as
   * {@code BigDecimal} or {@code long}, or call {@link #sortByTime} first.
   */
  public <A, R> EventFlow<R, KeyOrdered> aggregateWindows(
      String name, EventWindows windows, WindowAggregate<K, T, A, R> aggregate) {
    return new EventFlow<>(
        createStage(name, StageKind.EVENT_TIME)
            .setWindows(windows.toSpec())
            .<K, Event<R>, KeyOrdered, ExactlyOnce>buildSingleOutput(
                new EventCodec<>(aggregate.resultCodec()),
                (context, emitter) ->
                    new EventWindowOperator<>(context, emitter, windows, aggregate)),
        aggregate.resultCodec());
  }

  /** Emits one result for each run of a key's records that are less than {@code gap} apart. */
  public <A, R> EventFlow<R, KeyOrdered> aggregateSessions(
      String name, Duration gap, WindowAggregate<K, T, A, R> aggregate) {
    long gapMillis = EventTimes.toMillis("gap", gap, 1);
    return buildSortingStage(
        createStage(name, StageKind.EVENT_TIME).setWindows(WindowSpec.ofSessions(gapMillis)),
        null,
        aggregate.resultCodec(),
        (context, emitter) ->
            new OrderedOperators.SessionAggregator<>(context, emitter, gapMillis, aggregate));
  }

  /** Emits each key's records by event time, and those of one millisecond by their encoding. */
  public KeyedEventFlow<K, T, KeyOrdered> sortByTime(String name) {
    return this.<T>process(name, codec, (context, emitter) -> emitter::emit)
        .keyBy(key, keySelector);
  }

  /**
   * Sorts by time, and drops a record if its key emitted its identifier at most {@code horizon}
   * before.
   */
  public <I> KeyedEventFlow<K, T, KeyOrdered> deduplicate(
      String name, Codec<I> idCodec, Function<? super T, I> idSelector, Duration horizon) {
    long horizonMillis = EventTimes.toMillis("horizon", horizon, 0);
    return this.<T>process(
            name,
            codec,
            (context, emitter) ->
                new OrderedOperators.Deduplicator<>(
                    context, emitter, idCodec, idSelector, horizonMillis))
        .keyBy(key, keySelector);
  }

  /**
   * Adds a keyed stage that runs in event time. The operator gets each key's records in the order
   * of {@link #sortByTime}, and its context's clock and timers follow their times. A timer fires
   * before the records at its deadline, and its output has the time 1 ms before that.
   */
  public <R> EventFlow<R, KeyOrdered> process(
      String name,
      Codec<R> resultCodec,
      BiFunction<KeyedContext<K>, Emitter<R>, OneInputOperator<T>> operatorFactory) {
    return buildSortingStage(
        createStage(name, StageKind.EVENT_TIME), null, resultCodec, operatorFactory);
  }

  /** Like {@link #process}, with a second input, whose records go first among those of one time. */
  public <U, R> EventFlow<R, KeyOrdered> coProcess(
      String name,
      KeyedEventFlow<K, U, ?> second,
      Codec<R> resultCodec,
      BiFunction<KeyedContext<K>, Emitter<R>, TwoInputOperator<T, U>> operatorFactory) {
    return buildSortingStage(
        createStage(name, StageKind.EVENT_TIME)
            .addKeyedInput(second.keyedEvents, second.getRequiredType()),
        second.codec,
        resultCodec,
        operatorFactory);
  }

  /** Joins each record with its key's last record of {@code versions} at or before its time. */
  public <U, R> EventFlow<R, KeyOrdered> joinAsOf(
      String name,
      KeyedEventFlow<K, U, ?> versions,
      Codec<R> resultCodec,
      BiFunction<? super T, Optional<U>, ? extends R> joiner) {
    return coProcess(
        name,
        versions,
        resultCodec,
        (context, emitter) -> new LookupJoinOperator<>(context, emitter, versions.codec, joiner));
  }

  /**
   * Like {@link #joinAsOf}, for a small table with a key of its own. Every task keeps all versions
   * of all its rows, so the records stay partitioned by their key.
   */
  public <J, U, R> EventFlow<R, KeyOrdered> joinBroadcast(
      String name,
      KeyedEventFlow<J, U, ?> table,
      Function<? super T, J> tableKeySelector,
      Codec<R> resultCodec,
      BiFunction<? super T, Optional<U>, ? extends R> joiner) {
    var join =
        new BroadcastJoinOperator.Join<T, U, J, R>(
            table.codec, table.key.codec(), table.keySelector, tableKeySelector, joiner);
    StageBuilder stage =
        createStage(name, StageKind.BROADCAST_JOIN)
            .addInput(table.events, table.getRequiredType().withOrdering(Ordering.UNORDERED));
    return buildStage(
        stage,
        resultCodec,
        (context, output) -> new BroadcastJoinOperator<>(context, codec, output, join));
  }

  /**
   * Joins each record with each of its key's {@code right} records from {@code before} earlier to
   * {@code after} later, both inclusive. A result has the time of this flow's record, and is
   * emitted once that record's interval is complete.
   */
  public <U, R> EventFlow<R, KeyOrdered> joinInterval(
      String name,
      KeyedEventFlow<K, U, ?> right,
      Duration before,
      Duration after,
      Codec<R> resultCodec,
      BiFunction<? super T, ? super U, ? extends R> joiner) {
    return buildIntervalJoin(
        name,
        right,
        before,
        after,
        /* emitsUnmatched= */ false,
        resultCodec,
        (record, match) -> joiner.apply(record, match.orElseThrow()));
  }

  /** Like {@link #joinInterval}, with one result for each record that has no match. */
  public <U, R> EventFlow<R, KeyOrdered> leftJoinInterval(
      String name,
      KeyedEventFlow<K, U, ?> right,
      Duration before,
      Duration after,
      Codec<R> resultCodec,
      BiFunction<? super T, Optional<U>, ? extends R> joiner) {
    return buildIntervalJoin(
        name, right, before, after, /* emitsUnmatched= */ true, resultCodec, joiner);
  }

  /** Calls on arrival, and emits each key's results in the order of arrival, not of time. */
  @Override
  public <R> EventFlow<R, O> mapAsync(
      String name,
      Codec<R> resultCodec,
      AsyncOptions options,
      AsyncFunction<? super T, ? extends R> function) {
    return addAsyncStage(name, CallSpec.<T, R>of(codec, resultCodec, options, function));
  }

  <R> EventFlow<R, O> addAsyncStage(String name, CallSpec<T, R, R> spec) {
    return new EventFlow<>(
        AsyncStages.<Event<T>, Event<R>, O, ExactlyOnce>addStage(
            name,
            keyedEvents,
            getRequiredType(),
            new EventCodec<>(spec.resultCodec()),
            spec.forEvents()),
        spec.resultCodec());
  }

  private <U, R> EventFlow<R, KeyOrdered> buildIntervalJoin(
      String name,
      KeyedEventFlow<K, U, ?> right,
      Duration before,
      Duration after,
      boolean emitsUnmatched,
      Codec<R> resultCodec,
      BiFunction<? super T, Optional<U>, ? extends R> joiner) {
    long beforeMillis = EventTimes.toMillis("before", before, 0);
    long afterMillis = EventTimes.toMillis("after", after, 0);
    var join =
        new IntervalJoinOperator.Join<T, U, R>(
            codec, right.codec, beforeMillis, afterMillis, emitsUnmatched, joiner);
    return buildSortingStage(
        createStage(name, StageKind.EVENT_TIME)
            .addKeyedInput(right.keyedEvents, right.getRequiredType())
            .setWindows(WindowSpec.ofInterval(beforeMillis, afterMillis)),
        right.codec,
        resultCodec,
        (context, emitter) -> new IntervalJoinOperator<>(context, emitter, join));
  }

  private <U, R> EventFlow<R, KeyOrdered> buildSortingStage(
      StageBuilder stage,
      @Nullable Codec<U> secondCodec,
      Codec<R> resultCodec,
      BiFunction<KeyedContext<K>, Emitter<R>, ? extends Operator> factory) {
    return buildStage(
        stage,
        resultCodec,
        (stageContext, output) ->
            new SortingOperator<K, T, U>(
                stageContext,
                codec,
                secondCodec,
                context -> factory.apply(context, context.getEmitter(output))));
  }

  private <R> EventFlow<R, KeyOrdered> buildStage(
      StageBuilder stage,
      Codec<R> resultCodec,
      BiFunction<KeyedContext<K>, Output<R>, Operator> factory) {
    Output<R> output = new Output<>(StageBuilder.DEFAULT_OUTPUT, resultCodec);
    return new EventFlow<>(
        stage.<K, Event<R>, KeyOrdered, ExactlyOnce>buildSingleOutput(
            new EventCodec<>(resultCodec), (context, emitter) -> factory.apply(context, output)),
        resultCodec);
  }

  private StageBuilder createStage(String name, StageKind kind) {
    return events.createStage(name, kind).addKeyedInput(keyedEvents, getRequiredType());
  }

  private ChannelType getRequiredType() {
    return keyedEvents.getAnyOrderType(Delivery.EXACTLY_ONCE).withCompleteness(true);
  }
}
