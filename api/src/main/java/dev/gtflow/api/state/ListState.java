package dev.gtflow.api.state;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A first-in, first-out list for each key. Checkpoints hold its changes, not the whole list, and a
 * long list may exceed memory.
 */
public interface ListState<T> extends KeyedState {
  boolean isEmpty();

  long size();

  void add(T element);

  /** Returns the oldest element, or null if the list is empty. */
  @Nullable T peekFirst();

  /** Removes the oldest element, which must exist. */
  void removeFirst();

  /** Visits the elements from oldest to newest. {@code action} must not modify the list. */
  void forEach(Consumer<? super T> action);
}
