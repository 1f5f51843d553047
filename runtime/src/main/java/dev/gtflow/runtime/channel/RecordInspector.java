package dev.gtflow.runtime.channel;

import dev.gtflow.protocol.wire.Bytes;

/** Tells a sender what it must know to reroute an encoded record of one channel. */
public interface RecordInspector {
  boolean isMark(Bytes record);

  /** Returns the routing hash of a keyed channel's record, or 0 if its receiver will reject it. */
  int computeRoutingHash(Bytes record);
}
