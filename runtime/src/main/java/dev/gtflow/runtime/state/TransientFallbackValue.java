package dev.gtflow.runtime.state;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.state.ValueState;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An internal value that stays in memory, and ends with the epoch, until it may be checkpointed.
 */
final class TransientFallbackValue<T> implements ValueState<T> {
  private static final int ENTRY_OVERHEAD_BYTES = 112;

  private final KeyedStore store;
  private final ValueState<T> durable;
  private final Codec<T> codec;
  private final Map<Text, byte[]> transientValues = new HashMap<>();

  TransientFallbackValue(KeyedStore store, ValueState<T> durable, Codec<T> codec) {
    this.store = store;
    this.durable = durable;
    this.codec = codec;
  }

  @Override
  public @Nullable T get() {
    byte[] encoded = transientValues.isEmpty() ? null : transientValues.get(store.getCurrentKey());
    return encoded == null ? durable.get() : codec.decode(encoded, 0, encoded.length);
  }

  @Override
  public void set(T value) {
    removeTransientValue();
    if (store.getInternalColumns().isWritable()) {
      durable.set(value);
    } else {
      byte[] key = store.copyCurrentKey();
      byte[] encoded = codec.encode(value);
      transientValues.put(Text.wrap(key, 0, key.length), encoded);
      store.account.addBytes((long) ENTRY_OVERHEAD_BYTES + key.length + encoded.length);
    }
  }

  @Override
  public void clear() {
    removeTransientValue();
    durable.clear();
  }

  private void removeTransientValue() {
    byte[] encoded =
        transientValues.isEmpty() ? null : transientValues.remove(store.getCurrentKey());
    if (encoded != null) {
      store.account.addBytes(
          -((long) ENTRY_OVERHEAD_BYTES + store.getCurrentKey().getLength() + encoded.length));
    }
  }
}
