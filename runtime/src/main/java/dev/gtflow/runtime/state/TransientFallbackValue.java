package dev.gtflow.runtime.state;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.state.ValueState;
import org.jspecify.annotations.Nullable;

/** An internal value that is one of the {@link TransientValues} until it may be checkpointed. */
final class TransientFallbackValue<T> implements ValueState<T> {
  private final KeyedStore store;
  private final ValueState<T> durable;
  private final Codec<T> codec;
  private final TransientValues transientValues;

  TransientFallbackValue(KeyedStore store, ValueState<T> durable, Codec<T> codec) {
    this.store = store;
    this.durable = durable;
    this.codec = codec;
    transientValues =
        store
            .getInternalColumns()
            .createTransientValues(
                (key, value) -> {
                  store.selectKey(key, 0, key.length);
                  durable.set(codec.decode(value, 0, value.length));
                });
  }

  @Override
  public @Nullable T get() {
    byte[] encoded =
        transientValues.isEmpty() ? null : transientValues.findValue(store.getCurrentKey());
    return encoded == null ? durable.get() : codec.decode(encoded, 0, encoded.length);
  }

  @Override
  public void set(T value) {
    removeTransientValue();
    if (store.getInternalColumns().isWritable()) {
      durable.set(value);
    } else {
      transientValues.putValue(store.getCurrentKey(), codec.encode(value));
    }
  }

  @Override
  public void clear() {
    removeTransientValue();
    durable.clear();
  }

  private void removeTransientValue() {
    if (!transientValues.isEmpty()) {
      transientValues.removeValue(store.getCurrentKey());
    }
  }
}
