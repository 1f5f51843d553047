package dev.gtflow.simulation.jobs;

import dev.gtflow.api.operator.KeyedTimer;
import dev.gtflow.api.state.ListState;
import dev.gtflow.api.state.MapState;
import dev.gtflow.api.state.OrderedMapState;
import dev.gtflow.api.state.RowState;
import dev.gtflow.api.state.ValueState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The reference model of each kind of state, for one key. */
final class ReferenceStates {
  private ReferenceStates() {}

  static final class Row<F extends Enum<F>> implements RowState<F> {
    private final Map<F, Long> values = new HashMap<>();

    @Override
    public long get(F field) {
      return values.getOrDefault(field, 0L);
    }

    @Override
    public void set(F field, long value) {
      values.put(field, value);
    }

    @Override
    public void clear() {
      values.clear();
    }
  }

  static final class Value<T> implements ValueState<T> {
    private @Nullable T value;

    @Override
    public @Nullable T get() {
      return value;
    }

    @Override
    public void set(T newValue) {
      value = newValue;
    }

    @Override
    public void clear() {
      value = null;
    }
  }

  static final class Entries<M, V> implements MapState<M, V> {
    private final Map<M, V> entries = new HashMap<>();

    @Override
    public boolean isEmpty() {
      return entries.isEmpty();
    }

    @Override
    public @Nullable V get(M mapKey) {
      return entries.get(mapKey);
    }

    @Override
    public void put(M mapKey, V value) {
      entries.put(mapKey, value);
    }

    @Override
    public void remove(M mapKey) {
      entries.remove(mapKey);
    }

    @Override
    public void forEach(BiConsumer<? super M, ? super V> action) {
      entries.forEach(action);
    }

    @Override
    public void clear() {
      entries.clear();
    }
  }

  static final class OrderedEntries<M, V> implements OrderedMapState<M, V> {
    private final NavigableMap<Long, Map<M, V>> entriesByPosition = new TreeMap<>();

    @Override
    public boolean isEmpty() {
      return entriesByPosition.isEmpty();
    }

    @Override
    public @Nullable V get(long position, M id) {
      return entriesByPosition.getOrDefault(position, Map.of()).get(id);
    }

    @Override
    public void put(long position, M id, V value) {
      entriesByPosition.computeIfAbsent(position, unused -> new HashMap<>()).put(id, value);
    }

    @Override
    public void remove(long position, M id) {
      Map<M, V> entries = entriesByPosition.get(position);
      if (entries != null && entries.remove(id) != null && entries.isEmpty()) {
        entriesByPosition.remove(position);
      }
    }

    @Override
    public void removeRange(long firstPosition, long lastPosition) {
      selectRange(firstPosition, lastPosition).clear();
    }

    @Override
    public @Nullable Entry<M, V> findFirst(long firstPosition) {
      var first = entriesByPosition.ceilingEntry(firstPosition);
      if (first == null) {
        return null;
      }
      Map.Entry<M, V> entry = first.getValue().entrySet().iterator().next();
      return new Entry<>(first.getKey(), entry.getKey(), entry.getValue());
    }

    @Override
    public void forEachInRange(
        long firstPosition, long lastPosition, Consumer<? super Entry<M, V>> action) {
      selectRange(firstPosition, lastPosition)
          .forEach(
              (position, entries) ->
                  entries.forEach((id, value) -> action.accept(new Entry<>(position, id, value))));
    }

    @Override
    public void clear() {
      entriesByPosition.clear();
    }

    private Map<Long, Map<M, V>> selectRange(long firstPosition, long lastPosition) {
      return firstPosition > lastPosition
          ? new TreeMap<>()
          : entriesByPosition.subMap(firstPosition, true, lastPosition, true);
    }
  }

  static final class Elements<T> implements ListState<T> {
    private final Deque<T> elements = new ArrayDeque<>(0);

    @Override
    public boolean isEmpty() {
      return elements.isEmpty();
    }

    @Override
    public long size() {
      return elements.size();
    }

    @Override
    public void add(T element) {
      elements.add(element);
    }

    @Override
    public @Nullable T peekFirst() {
      return elements.peekFirst();
    }

    @Override
    public void removeFirst() {
      elements.removeFirst();
    }

    @Override
    public void forEach(Consumer<? super T> action) {
      elements.forEach(action);
    }

    @Override
    public void clear() {
      elements.clear();
    }
  }

  static final class Timer implements KeyedTimer {
    private OptionalLong deadlineMillis = OptionalLong.empty();

    @Override
    public void set(long timeMillis) {
      deadlineMillis = OptionalLong.of(timeMillis);
    }

    @Override
    public void cancel() {
      deadlineMillis = OptionalLong.empty();
    }

    @Override
    public boolean isSet() {
      return deadlineMillis.isPresent();
    }

    @Override
    public long getTimeMillis() {
      return deadlineMillis.orElseThrow();
    }
  }
}
