package dev.gtflow.api.state;

import org.jspecify.annotations.Nullable;

/** One immutable value for each key. */
public interface ValueState<T> extends KeyedState {
  @Nullable T get();

  default T getOrDefault(T defaultValue) {
    T value = get();
    return value == null ? defaultValue : value;
  }

  void set(T value);
}
