package dev.gtflow.runtime.chain;

import dev.gtflow.api.codec.Text;
import dev.gtflow.runtime.state.InternalColumns;
import dev.gtflow.runtime.state.KeyedStore;
import dev.gtflow.runtime.state.SharedColumn;
import java.util.HashMap;
import java.util.Map;

/** Completes {@link KeySenders} in a sender that has records of several origins. */
final class KeyOrigins {
  private static final int ENTRY_OVERHEAD_BYTES = 96;

  private final InternalColumns columns;
  private final int originCount;
  private final boolean isCheckpointed;

  /** By key, its origin in the low half of the value, and {@link #originCount} in the high half. */
  private final SharedColumn entries;

  /** Also has the keys from before the cluster was finalized, which no checkpoint holds. */
  private final Map<Text, Integer> originsByKey = new HashMap<>();

  private boolean isLoaded;

  KeyOrigins(KeyedStore store, String channelName, int originCount, boolean isCheckpointed) {
    this.isCheckpointed = isCheckpointed;
    this.originCount = originCount;
    columns = store.getInternalColumns();
    entries = columns.createSharedEntries("#origins/" + channelName);
  }

  /** Returns false if {@code key} has come from another origin. No key may be active. */
  boolean tryAcceptKey(byte[] key, int origin) {
    loadEntries();
    Text name = Text.wrap(key, 0, key.length);
    Integer previous = originsByKey.putIfAbsent(name, origin);
    if (previous == null) {
      entries.addIndexBytes(ENTRY_OVERHEAD_BYTES + key.length);
    } else if (previous != origin) {
      return false;
    }
    if (isCheckpointed && columns.isWritable()) {
      entries.setEntry(name, ((long) originCount << Integer.SIZE) | origin);
    }
    return true;
  }

  private void loadEntries() {
    if (!isLoaded) {
      isLoaded = true;
      entries
          .copyEntries()
          .forEach(
              (name, value) -> {
                if (value >> Integer.SIZE == originCount) {
                  originsByKey.put(name, value.intValue());
                } else {
                  entries.discardEntry(name);
                }
              });
    }
  }
}
