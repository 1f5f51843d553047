package dev.gtflow.api.internal.eventtime;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.internal.operator.StateEditHandler;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.operator.Output;
import dev.gtflow.api.operator.TwoInputOperator;
import java.util.Arrays;
import java.util.Comparator;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.Function;

/**
 * Joins each event with the version of a table's row that was valid at its time. Every task gets
 * all versions; the runtime stores them, and passes them to {@link #indexRow} again after a
 * restore.
 */
public final class BroadcastJoinOperator<K, T, U, J, R>
    implements TwoInputOperator<Event<T>, Event<U>>, StateEditHandler {
  /** How the events and the rows are matched and combined. */
  public record Join<T, U, J, R>(
      Codec<U> rowCodec,
      Codec<J> keyCodec,
      Function<? super U, J> rowKeySelector,
      Function<? super T, J> eventKeySelector,
      BiFunction<? super T, Optional<U>, ? extends R> joiner) {}

  private record VersionId(byte[] key, long timeMillis) {}

  /** A tree entry, a {@link VersionId}, its array's header and a view. */
  private static final int INDEX_ENTRY_BYTES = 128;

  private final Join<T, U, J, R> join;
  private final Codec<Event<U>> versionCodec;
  private final SortingOperator<K, T, T> events;

  /** Views of the rows that the runtime stores. Decoded rows would have an unknown size. */
  private final NavigableMap<VersionId, Text> versions =
      new TreeMap<>(
          Comparator.comparing(VersionId::key, Arrays::compare)
              .thenComparingLong(VersionId::timeMillis));

  public BroadcastJoinOperator(
      KeyedContext<K> stage, Codec<T> codec, Output<R> output, Join<T, U, J, R> join) {
    this.join = join;
    versionCodec = new EventCodec<>(join.rowCodec);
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

  @Override
  public void processSecond(Event<U> version) {
    throw new UnsupportedOperationException("the runtime passes rows to indexRow");
  }

  /**
   * Adds an encoded version, and returns the bytes by which the index grows. No key is selected
   * during this call. Of two versions with one time, the greater encoding wins.
   */
  public int indexRow(Text encoded) {
    Event<U> version = decodeVersion(encoded);
    byte[] key = join.keyCodec.encode(join.rowKeySelector.apply(version.value()));
    int previousSize = versions.size();
    versions.merge(
        new VersionId(key, version.timeMillis()),
        encoded,
        BinaryOperator.maxBy(
            Comparator.comparing(
                (Text row) -> join.rowCodec.encode(decodeVersion(row).value()),
                Arrays::compareUnsigned)));
    return (versions.size() - previousSize) * (INDEX_ENTRY_BYTES + key.length);
  }

  @Override
  public void exposeState() {
    events.exposeState();
  }

  @Override
  public void editState(byte[] key, Runnable edit) {
    events.editState(key, edit);
  }

  @Override
  public void onTimer(long timeMillis) {
    events.onTimer(timeMillis);
  }

  private Optional<U> findRow(T record, long timeMillis) {
    byte[] key = join.keyCodec.encode(join.eventKeySelector.apply(record));
    return Optional.ofNullable(versions.floorEntry(new VersionId(key, timeMillis)))
        .filter(version -> Arrays.equals(version.getKey().key, key))
        .map(version -> decodeVersion(version.getValue()).value());
  }

  private Event<U> decodeVersion(Text encoded) {
    return versionCodec.decode(encoded.getArray(), encoded.getOffset(), encoded.getLength());
  }
}
