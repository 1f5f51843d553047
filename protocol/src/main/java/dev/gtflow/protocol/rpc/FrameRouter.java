package dev.gtflow.protocol.rpc;

import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.wire.Bytes;
import java.util.List;

/** Sends frames through another node, which combines them with those of other senders. */
public interface FrameRouter {
  /** Forwards no frame. */
  FrameRouter NONE = (target, parts, isReply) -> false;

  /** Returns false if the caller must send the frame, the concatenation of {@code parts}. */
  boolean tryForwardFrame(Peer target, List<Bytes> parts, boolean isReply);
}
