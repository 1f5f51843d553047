package dev.gtflow.protocol.rpc;

import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Route;
import dev.gtflow.protocol.wire.Bytes;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;

/** Sends frames through other nodes, which combine them with those of other senders. */
public interface FrameRouter {
  /** Forwards no frame. */
  FrameRouter NONE = (target, parts, route) -> false;

  /** Returns false if the caller must send the frame, the concatenation of {@code parts}. */
  boolean tryForwardFrame(Peer target, List<Bytes> parts, Route route);

  /**
   * Forwards to each of {@code targets} the concatenation of {@code prefix} and its suffix, and
   * returns the indexes of those that it has taken. The caller must send the other frames.
   *
   * @param suffixes returns the suffix for an index; it is valid until the next call
   * @param isUrgent false lets relays hold the frames for longer, to deliver more of them together
   */
  default BitSet forwardMulticast(
      List<Peer> targets,
      Bytes prefix,
      IntFunction<Bytes> suffixes,
      Route route,
      boolean isUrgent) {
    return new BitSet();
  }

  /**
   * Returns whether a frame of {@code byteCount} bytes needs no connection to {@code target} on any
   * route but {@link Route#DIRECT}.
   */
  default boolean isRelayed(Peer target, long byteCount) {
    return false;
  }

  /** Returns the bytes that wait at this node for the first relay towards {@code target}. */
  default long getQueuedBytes(Peer target) {
    return 0;
  }

  /**
   * Returns how long a failed relay may delay a frame, or 0 if {@link #isRelayed} is false for all
   * targets. A shorter silence says nothing about a frame's target.
   */
  default long getRerouteNanos() {
    return 0;
  }
}
