package dev.gtflow.api;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.internal.async.CallSpec;
import dev.gtflow.api.internal.async.Tagged;
import dev.gtflow.api.internal.eventtime.Event;
import dev.gtflow.api.internal.eventtime.EventCodec;
import dev.gtflow.api.internal.graph.ChannelType;
import dev.gtflow.api.internal.graph.StageKind;
import dev.gtflow.api.operator.AsyncFunction;
import dev.gtflow.api.operator.AsyncOptions;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.OneInputOperator;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * An exactly-once flow that is complete by event time: its channels also carry the time before
 * which all records have arrived. Each record keeps its event time through stateless stages.
 *
 * @param <O> {@link KeyOrdered} or {@link Unordered}
 */
public sealed class EventFlow<T, O extends Unordered> permits KeyedEventFlow {
  final Flow<Event<T>, O, ExactlyOnce> events;
  final Codec<T> codec;

  EventFlow(Flow<Event<T>, O, ExactlyOnce> events, Codec<T> codec) {
    this.events = events;
    this.codec = codec;
  }

  /** Adds a stage that applies a deterministic function to each record. */
  public <R> EventFlow<R, O> map(
      String name, Codec<R> resultCodec, Function<? super T, ? extends R> function) {
    return new EventFlow<>(
        events.map(
            name,
            new EventCodec<>(resultCodec),
            event -> new Event<R>(event.timeMillis(), function.apply(event.value()))),
        resultCodec);
  }

  /** Adds a stage that keeps the records that satisfy a deterministic predicate. */
  public EventFlow<T, O> filter(String name, Predicate<? super T> predicate) {
    return new EventFlow<>(events.filter(name, event -> predicate.test(event.value())), codec);
  }

  /** Adds a stage whose deterministic function emits any number of results for each record. */
  public <R> EventFlow<R, O> flatMap(
      String name, Codec<R> resultCodec, BiConsumer<? super T, Emitter<R>> function) {
    return new EventFlow<>(
        events.flatMap(
            name,
            new EventCodec<>(resultCodec),
            (event, emitter) ->
                function.accept(
                    event.value(),
                    result -> emitter.emit(new Event<>(event.timeMillis(), result)))),
        resultCodec);
  }

  /**
   * Like {@link Flow#mapAsync}. A result keeps its record's time, and marks wait for the pending
   * calls before them.
   */
  public <R> EventFlow<R, O> mapAsync(
      String name,
      Codec<R> resultCodec,
      AsyncOptions options,
      AsyncFunction<? super T, ? extends R> function) {
    AsyncStages.checkUnordered(name, events);
    return map(
            AsyncStages.createHashStageName(name),
            AsyncStages.createHashedCodec(codec),
            record -> AsyncStages.addHash(codec, record))
        .keyBy(AsyncStages.createHashKey(name), Tagged::tag)
        .addAsyncStage(
            name, CallSpec.<T, R>of(codec, resultCodec, options, function).<Integer>forTagged());
  }

  /** Gives up ordering. */
  public EventFlow<T, Unordered> unordered() {
    return new EventFlow<>(events.unordered(), codec);
  }

  /** Interleaves two flows. The result is complete as far as both are. */
  public EventFlow<T, Unordered> merge(EventFlow<T, ?> other) {
    return new EventFlow<>(events.merge(other.events), codec);
  }

  /** Partitions by {@code key} for the next stage. */
  public <K> KeyedEventFlow<K, T, O> keyBy(Key<K> key, Function<? super T, K> keySelector) {
    return new KeyedEventFlow<>(this, key, keySelector);
  }

  /** Adds a stage that removes the event times, so that no later channel pays for completeness. */
  public Flow<T, O, ExactlyOnce> toFlow(String name) {
    return events
        .createStage(name, StageKind.TRANSFORM)
        .addInput(events, events.getType().withCompleteness(false))
        .buildSingleOutput(
            codec,
            (context, emitter) ->
                (OneInputOperator<Event<T>>) event -> emitter.emit(event.value()));
  }

  /** Adds a sink, behind the stage {@code NAME-records}. */
  public void writeTo(String sinkName, Guarantee<? super O, ? super ExactlyOnce> guarantee) {
    toFlow(DeadLetterSinks.shortenName(sinkName) + "-records").writeTo(sinkName, guarantee);
  }

  /**
   * Adds a sink that also stores the event times and marks, for {@link Pipeline#readSinkEvents}.
   * Other readers get only the records. Marks hold for ranges of keys, so the flow must be ordered,
   * as every result of an event-time operator is.
   */
  public void writeEventsTo(String sinkName, Key<?> key) {
    ChannelType type =
        Guarantee.orderedBy(key).exactlyOnce().toChannelType(events.getCodec().getSchema());
    events
        .createStage(sinkName, StageKind.SINK)
        .addInput(events, type.withCompleteness(true))
        .buildSink();
  }
}
