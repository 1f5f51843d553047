package dev.gtflow.runtime.chain;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.state.ValueState;
import dev.gtflow.runtime.state.InternalColumns;
import dev.gtflow.runtime.state.KeyedStore;
import dev.gtflow.runtime.state.TransientValues;
import org.jspecify.annotations.Nullable;

/** Completes {@link KeySenders} in a sender that has records of several origins. */
final class KeyOrigins {
  /** The {@code originCount} of origins that are routing hashes. */
  static final int HASHES = -1;

  private final InternalColumns columns;
  private final int originCount;
  private final boolean isCheckpointed;

  /** A key's origin in the low half, and {@link #originCount} in the high half. */
  private final ValueState<Long> durableOrigin;

  /** The same, in a task without checkpoints. */
  private final TransientValues transientOrigins;

  KeyOrigins(KeyedStore store, String channelName, int originCount, boolean isCheckpointed) {
    this.isCheckpointed = isCheckpointed;
    this.originCount = originCount;
    columns = store.getInternalColumns();
    durableOrigin = columns.createValue("#origins/" + channelName, Codecs.LONG);
    transientOrigins = new TransientValues(store);
  }

  /** Returns false if {@code key} has come from another origin. No key may be active. */
  boolean tryAcceptKey(byte[] key, int origin) {
    long current = ((long) originCount << Integer.SIZE) | Integer.toUnsignedLong(origin);
    Long previous = findOrigin(key);
    if (previous != null && previous >> Integer.SIZE == originCount) {
      return previous == current;
    }
    if (isCheckpointed) {
      durableOrigin.set(current);
    } else {
      transientOrigins.putValue(Text.wrap(key, 0, key.length), Codecs.LONG.encode(current));
    }
    return true;
  }

  private @Nullable Long findOrigin(byte[] key) {
    if (isCheckpointed) {
      columns.selectTaskLocalKey(key);
      return durableOrigin.get();
    }
    byte[] encoded = transientOrigins.findValue(Text.wrap(key, 0, key.length));
    return encoded == null ? null : Codecs.LONG.decode(encoded, 0, encoded.length);
  }
}
