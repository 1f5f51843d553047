package dev.gtflow.api.state;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A map of immutable values for each key, ordered by a {@code long} position such as a time. An
 * entry is identified by its position and its id. Ids are equal if their encodings are, and the
 * entries of one position have an unspecified order.
 *
 * <p>{@link #put} and {@link #removeRange} never read stored state, and neither does a lookup
 * beyond the lowest and the highest position.
 */
public interface OrderedMapState<M, V> extends KeyedState {
  /** One entry of the map. */
  record Entry<M, V>(long position, M id, V value) {}

  boolean isEmpty();

  @Nullable V get(long position, M id);

  void put(long position, M id, V value);

  void remove(long position, M id);

  /** Removes the entries from {@code firstPosition} to {@code lastPosition}, both inclusive. */
  void removeRange(long firstPosition, long lastPosition);

  /** Removes the entries below {@code position}. It is cheap enough to call for every record. */
  default void removeBefore(long position) {
    if (position > Long.MIN_VALUE) {
      removeRange(Long.MIN_VALUE, position - 1);
    }
  }

  /** Returns the first entry at or above {@code firstPosition}, or null if there is none. */
  @Nullable Entry<M, V> findFirst(long firstPosition);

  /**
   * Visits the entries from {@code firstPosition} to {@code lastPosition}, both inclusive, in
   * order. {@code action} must not modify the map.
   */
  void forEachInRange(long firstPosition, long lastPosition, Consumer<? super Entry<M, V>> action);
}
