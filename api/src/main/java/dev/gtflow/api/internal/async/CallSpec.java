package dev.gtflow.api.internal.async;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Encodings;
import dev.gtflow.api.internal.eventtime.Event;
import dev.gtflow.api.operator.AsyncFunction;
import dev.gtflow.api.operator.AsyncOptions;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * What a {@code mapAsync} stage does for each record.
 *
 * @param <I> the stage's input, which may wrap the job's record
 * @param <R> the result of a call
 * @param <U> the stage's output
 * @param timeSelector returns the event time, or {@link Long#MAX_VALUE} in a flow without marks
 * @param formatter gives the text of a dead letter
 */
public record CallSpec<I, R, U>(
    AsyncOptions options,
    AsyncFunction<? super I, ? extends R> function,
    Codec<R> resultCodec,
    BiFunction<I, R, U> outputFactory,
    ToLongFunction<I> timeSelector,
    Function<I, String> formatter) {
  public static <T, R> CallSpec<T, R, R> of(
      Codec<T> codec,
      Codec<R> resultCodec,
      AsyncOptions options,
      AsyncFunction<? super T, ? extends R> function) {
    return new CallSpec<>(
        options,
        function,
        resultCodec,
        (record, result) -> result,
        record -> Long.MAX_VALUE,
        record -> Encodings.formatValue(codec, record));
  }

  /** Returns the same call for the value of an event, whose time the result keeps. */
  public CallSpec<Event<I>, R, Event<U>> forEvents() {
    return new CallSpec<Event<I>, R, Event<U>>(
        options,
        (event, key) -> function.startCall(event.value(), key),
        resultCodec,
        (event, result) ->
            new Event<>(event.timeMillis(), outputFactory.apply(event.value(), result)),
        Event::timeMillis,
        event -> formatter.apply(event.value()));
  }

  /** Returns the same call for a record with a tag, which the result does not keep. */
  public <G> CallSpec<Tagged<G, I>, R, U> forTagged() {
    return new CallSpec<Tagged<G, I>, R, U>(
        options,
        (tagged, key) -> function.startCall(tagged.record(), key),
        resultCodec,
        (tagged, result) -> outputFactory.apply(tagged.record(), result),
        tagged -> timeSelector.applyAsLong(tagged.record()),
        tagged -> formatter.apply(tagged.record()));
  }
}
