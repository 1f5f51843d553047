package dev.gtflow.api.state;

import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A map of immutable values for each key. Map keys are equal if their encodings are. */
public interface MapState<M, V> extends KeyedState {
  boolean isEmpty();

  @Nullable V get(M mapKey);

  void put(M mapKey, V value);

  /** Like {@link #put}, it does not look the entry up in stored state. */
  void remove(M mapKey);

  /** Visits the entries in unspecified order. {@code action} must not modify the map. */
  void forEach(BiConsumer<? super M, ? super V> action);
}
