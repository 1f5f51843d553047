package dev.gtflow.simulator;

import dev.gtflow.protocol.net.Peer;

/** Observes frames inside the sender's action, so that a fault can follow a protocol step. */
@FunctionalInterface
public interface FrameListener {
  /** Runs before the frame is transmitted; a partition that it starts drops the frame. */
  void onSend(Peer source, long byteCount);
}
