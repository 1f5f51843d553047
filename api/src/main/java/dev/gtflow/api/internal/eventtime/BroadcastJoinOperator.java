package dev.gtflow.api.internal.eventtime;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.operator.Output;
import dev.gtflow.api.operator.TwoInputOperator;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.Function;

/**
 * Joins each event with the version of a table's row that was valid at its time. Every task gets
 * all versions; the runtime stores them, and passes them to {@link #processSecond} again after a
 * restore.
 */
public final class BroadcastJoinOperator<K, T, U, J, R>
    implements TwoInputOperator<Event<T>, Event<U>> {
  /** How the events and the rows are matched and combined. */
  public record Join<T, U, J, R>(
      Codec<U> rowCodec,
      Codec<J> keyCodec,
      Function<? super U, J> rowKeySelector,
      Function<? super T, J> eventKeySelector,
      BiFunction<? super T, Optional<U>, ? extends R> joiner) {}

  private final Join<T, U, J, R> join;
  private final SortingOperator<K, T, T> events;
  private final Map<Text, NavigableMap<Long, U>> versionsByKey = new HashMap<>();

  public BroadcastJoinOperator(
      KeyedContext<K> stage, Codec<T> codec, Output<R> output, Join<T, U, J, R> join) {
    this.join = join;
    events =
        new SortingOperator<>(
            stage,
            codec,
            null,
            context -> {
              Emitter<R> emitter = context.getEmitter(output);
              return (OneInputOperator<T>)
                  record ->
                      emitter.emit(
                          join.joiner.apply(
                              record, findRow(record, context.getCurrentTimeMillis())));
            });
  }

  @Override
  public void processFirst(Event<T> event) {
    events.process(event);
  }

  /**
   * No key is selected during this call. Of two versions with one time, the greater encoding wins.
   */
  @Override
  public void processSecond(Event<U> version) {
    versionsByKey
        .computeIfAbsent(
            encodeKey(join.rowKeySelector.apply(version.value())), key -> new TreeMap<>())
        .merge(
            version.timeMillis(),
            version.value(),
            BinaryOperator.maxBy(
                Comparator.comparing(join.rowCodec::encode, Arrays::compareUnsigned)));
  }

  @Override
  public void onTimer(long timeMillis) {
    events.onTimer(timeMillis);
  }

  private Optional<U> findRow(T record, long timeMillis) {
    return Optional.ofNullable(versionsByKey.get(encodeKey(join.eventKeySelector.apply(record))))
        .map(versions -> versions.floorEntry(timeMillis))
        .map(version -> join.rowCodec.copy(version.getValue()));
  }

  private Text encodeKey(J key) {
    byte[] bytes = join.keyCodec.encode(key);
    return Text.wrap(bytes, 0, bytes.length);
  }
}
