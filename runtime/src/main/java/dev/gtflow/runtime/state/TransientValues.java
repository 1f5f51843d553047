package dev.gtflow.runtime.state;

import dev.gtflow.api.codec.Text;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Values by key that no checkpoint holds. No run holds them either, so the least recently written
 * are evicted when declared state needs the memory.
 */
public final class TransientValues {
  private static final int ENTRY_OVERHEAD_BYTES = 120;

  /** This fraction of the state limit is never evicted. */
  private static final int RESERVED_DIVISOR = 256;

  private final KeyedStore store;
  private final Map<Text, byte[]> valuesByKey = new LinkedHashMap<>();
  private long usedBytes;

  public TransientValues(KeyedStore store) {
    this.store = store;
  }

  public byte @Nullable [] findValue(Text key) {
    return valuesByKey.get(key);
  }

  public void putValue(Text key, byte[] value) {
    removeValue(key);
    while (usedBytes > store.getNodeMemory().getLimitBytes() / RESERVED_DIVISOR
        && store.account.isNodeUnderPressure()) {
      removeValue(valuesByKey.keySet().iterator().next());
    }
    valuesByKey.put(key.copy(), value);
    addBytes(ENTRY_OVERHEAD_BYTES + key.getLength() + value.length);
  }

  private void removeValue(Text key) {
    byte[] value = valuesByKey.remove(key);
    if (value != null) {
      addBytes(-(ENTRY_OVERHEAD_BYTES + key.getLength() + value.length));
    }
  }

  private void addBytes(int byteCount) {
    usedBytes += byteCount;
    store.account.addBytes(byteCount);
  }
}
