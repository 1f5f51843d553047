package dev.gtflow.runtime.state;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.state.ListState;
import dev.gtflow.api.state.MapState;
import dev.gtflow.api.state.OrderedMapState;
import dev.gtflow.api.state.ValueState;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Any kind of state of the selected key, as a sequence of entries.
 *
 * @param codecs one for each part of an entry: two for a map, and three for an ordered map
 * @param scanner passes every entry to its argument
 * @param adder adds an entry, or replaces the only one
 */
public record StateAccessor(
    List<Codec<Object>> codecs,
    Consumer<Consumer<List<Object>>> scanner,
    Consumer<List<Object>> adder,
    Runnable clearer) {

  @SuppressWarnings("unchecked") // Every value comes from the state's codec.
  static <T> StateAccessor ofValue(ValueState<T> state, Codec<T> codec) {
    return new StateAccessor(
        List.of((Codec<Object>) codec),
        visitor ->
            Optional.ofNullable(state.get()).ifPresent(value -> visitor.accept(List.of(value))),
        entry -> state.set((T) entry.get(0)),
        state::clear);
  }

  @SuppressWarnings("unchecked") // Every element comes from the state's codec.
  static <T> StateAccessor ofList(ListState<T> state, Codec<T> codec) {
    return new StateAccessor(
        List.of((Codec<Object>) codec),
        visitor -> state.forEach(element -> visitor.accept(List.of(element))),
        entry -> state.add((T) entry.get(0)),
        state::clear);
  }

  @SuppressWarnings("unchecked") // Every key and value comes from the state's codecs.
  static <M, V> StateAccessor ofMap(MapState<M, V> state, Codec<M> keyCodec, Codec<V> valueCodec) {
    return new StateAccessor(
        List.of((Codec<Object>) keyCodec, (Codec<Object>) valueCodec),
        visitor -> state.forEach((key, value) -> visitor.accept(List.of(key, value))),
        entry -> {
          if (state.get((M) entry.get(0)) != null) {
            throw new IllegalArgumentException(
                "two entries of a map state would have the key " + entry.get(0));
          }
          state.put((M) entry.get(0), (V) entry.get(1));
        },
        state::clear);
  }

  @SuppressWarnings("unchecked") // Every part of an entry comes from its codec.
  static <M, V> StateAccessor ofOrderedMap(
      OrderedMapState<M, V> state, Codec<M> idCodec, Codec<V> valueCodec) {
    Codec<?> positionCodec = Codecs.LONG;
    return new StateAccessor(
        List.of((Codec<Object>) positionCodec, (Codec<Object>) idCodec, (Codec<Object>) valueCodec),
        visitor ->
            state.forEachInRange(
                Long.MIN_VALUE,
                Long.MAX_VALUE,
                entry -> visitor.accept(List.of(entry.position(), entry.id(), entry.value()))),
        entry -> {
          if (state.get((Long) entry.get(0), (M) entry.get(1)) != null) {
            throw new IllegalArgumentException(
                "two entries of an ordered map state would have position %s and id %s"
                    .formatted(entry.get(0), entry.get(1)));
          }
          state.put((Long) entry.get(0), (M) entry.get(1), (V) entry.get(2));
        },
        state::clear);
  }

  /** The entry is the list of all fields, unless they are all 0. */
  @SuppressWarnings("unchecked") // The list comes from the codec.
  static StateAccessor ofRow(RowColumn<?> row, KeyedStore store) {
    Codec<?> codec = Codecs.ofList(Codecs.LONG);
    return new StateAccessor(
        List.of((Codec<Object>) codec),
        visitor -> {
          if (!row.isEmpty(store.currentSlot)) {
            visitor.accept(
                List.of(
                    row.getWordIndexes()
                        .mapToObj(word -> store.rows[store.currentRow + word])
                        .toList()));
          }
        },
        entry -> {
          Iterator<Long> fields = ((List<Long>) entry.get(0)).iterator();
          row.getWordIndexes().forEach(word -> store.rows[store.currentRow + word] = fields.next());
        },
        row::clear);
  }

  /** Serves timers and counts. */
  @SuppressWarnings("unchecked") // The number comes from the codec.
  static StateAccessor ofNumber(
      BooleanSupplier isSet, LongSupplier getter, LongConsumer setter, Runnable clearer) {
    Codec<?> codec = Codecs.LONG;
    return new StateAccessor(
        List.of((Codec<Object>) codec),
        visitor -> {
          if (isSet.getAsBoolean()) {
            visitor.accept(List.of(getter.getAsLong()));
          }
        },
        entry -> setter.accept((Long) entry.get(0)),
        clearer);
  }
}
