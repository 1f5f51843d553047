package dev.gtflow.api.internal.eventtime;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.internal.operator.InternalStates;
import dev.gtflow.api.internal.operator.StateEditHandler;
import dev.gtflow.api.internal.operator.VersionTable;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.operator.Output;
import dev.gtflow.api.operator.TwoInputOperator;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * Joins each event with the version of a table's row that was valid at its time. Every task gets
 * all versions.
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

  private final Join<T, U, J, R> join;
  private final SortingOperator<K, T, T> events;

  private final VersionTable<Event<U>> versions;

  public BroadcastJoinOperator(
      KeyedContext<K> stage, Codec<T> codec, Output<R> output, Join<T, U, J, R> join) {
    this.join = join;
    versions = ((InternalStates) stage).getVersionTable("table", new EventCodec<>(join.rowCodec));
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
    throw new UnsupportedOperationException("the runtime passes rows to addRow");
  }

  /** Adds a version of the second input. No key is active during this call. */
  public void addRow(Event<U> version) {
    versions.addVersion(encodeRowKey(version), version.timeMillis(), version);
  }

  public void addEncodedRow(byte[] version) {
    addRow(new EventCodec<>(join.rowCodec).decode(version, 0, version.length));
  }

  /** Removes and returns the versions whose key an upgrade has changed, or whose selector fails. */
  public List<Event<U>> removeRekeyedRows() {
    return versions.removeVersions(
        (key, version) -> {
          try {
            return !Arrays.equals(key, encodeRowKey(version));
          } catch (RuntimeException e) {
            // The selector fails again when the version is added, which reports it.
            return true;
          }
        });
  }

  @Override
  public boolean hasUnexposedState() {
    return events.hasUnexposedState();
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

  /** Of two versions with one time, the greater encoding wins. */
  private Optional<U> findRow(T record, long timeMillis) {
    byte[] key = join.keyCodec.encode(join.eventKeySelector.apply(record));
    List<Event<U>> latest = versions.findVersions(key, timeMillis);
    return latest.size() == 1
        ? Optional.of(latest.get(0).value())
        : latest.stream()
            .map(Event::value)
            .max(Comparator.comparing(join.rowCodec::encode, Arrays::compareUnsigned));
  }

  private byte[] encodeRowKey(Event<U> version) {
    return join.keyCodec.encode(join.rowKeySelector.apply(version.value()));
  }
}
