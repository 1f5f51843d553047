package dev.gtflow.runtime.chain;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.state.ValueState;
import dev.gtflow.runtime.state.InternalColumns;
import dev.gtflow.runtime.state.KeyedStore;
import dev.gtflow.runtime.state.TransientValues;

/** Completes {@link KeySenders} in a sender that has records of several origins. */
final class KeyOrigins {
  private final InternalColumns columns;
  private final int originCount;
  private final boolean isCheckpointed;

  /** A key's origin in the low half, and {@link #originCount} in the high half. */
  private final ValueState<Long> durableOrigin;

  /** The same, while this task cannot checkpoint them. */
  private final TransientValues transientOrigins;

  KeyOrigins(KeyedStore store, String channelName, int originCount, boolean isCheckpointed) {
    this.isCheckpointed = isCheckpointed;
    this.originCount = originCount;
    columns = store.getInternalColumns();
    durableOrigin = columns.createValue("#origins/" + channelName, Codecs.LONG);
    transientOrigins =
        isCheckpointed
            ? columns.createTransientValues(this::persistOrigin)
            : new TransientValues(store);
  }

  /** Returns false if {@code key} has come from another origin. No key may be active. */
  boolean tryAcceptKey(byte[] key, int origin) {
    Text name = Text.wrap(key, 0, key.length);
    boolean isDurable = isCheckpointed && columns.isWritable();
    Long stored = null;
    if (isDurable) {
      columns.selectTaskLocalKey(key);
      stored = durableOrigin.get();
    }
    byte[] encoded = transientOrigins.findValue(name);
    Long previous = encoded == null ? stored : Codecs.LONG.decode(encoded, 0, encoded.length);
    long current = ((long) originCount << Integer.SIZE) | origin;
    if (previous != null && previous >> Integer.SIZE == originCount && previous != current) {
      return false;
    }
    if (!isDurable) {
      transientOrigins.putValue(name, Codecs.LONG.encode(current));
    } else if (stored == null || stored != current) {
      transientOrigins.removeValue(name);
      durableOrigin.set(current);
    }
    return true;
  }

  private void persistOrigin(byte[] key, byte[] encoded) {
    columns.selectTaskLocalKey(key);
    durableOrigin.set(Codecs.LONG.decode(encoded, 0, encoded.length));
  }
}
