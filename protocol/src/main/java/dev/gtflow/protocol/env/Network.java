package dev.gtflow.protocol.env;

import dev.gtflow.protocol.identity.PeerFilter;
import dev.gtflow.protocol.identity.ProbeResult;
import dev.gtflow.protocol.net.DisconnectListener;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Principal;
import dev.gtflow.protocol.wire.Bytes;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Best-effort delivery of frames between authenticated processes, connecting on demand. Main loop
 * only; no callback runs inside a call to this interface.
 */
public interface Network {
  /** The largest frame, in bytes. */
  int MAX_FRAME_BYTES = 16 << 20;

  /** The result of {@link #getLastReceiveNanos} for an unconnected peer; safe to subtract. */
  long NEVER = Long.MIN_VALUE / 2;

  /** The first byte of a frame that the network sends for itself. No other frame starts with it. */
  int IDENTITY_FRAME_TYPE = 2;

  /** Like {@link #IDENTITY_FRAME_TYPE}, for the frames that test an open connection. */
  int KEEPALIVE_FRAME_TYPE = 3;

  /** Consumes inbound frames. */
  interface Receiver extends DisconnectListener {
    /** Handles one frame, and returns false if it is malformed, which ends the connection. */
    boolean onFrame(Peer sender, Principal principal, Bytes frame);
  }

  Peer getLocalPeer();

  void setReceiver(Receiver receiver);

  PeerFilter getPeerFilter();

  /**
   * Finds out which process answers a new connection to {@code address}, without affecting an open
   * one. The future fails with a {@link RequestException} if none does.
   */
  CompletableFuture<ProbeResult> probeAddress(Peer address);

  /** Ends the connection to {@code peer}, or the attempt at one. The next frame opens a new one. */
  void closeConnection(Peer peer, String reason);

  /** Queues one frame, the concatenation of {@code parts}. */
  void send(Peer peer, List<Bytes> parts, boolean isUrgent);

  /**
   * Even if the process polls its sockets, reads the next input at once, and further input promptly
   * until the result is cancelled. Cancel it only once.
   */
  default Cancellable expectInput() {
    return Cancellable.NONE;
  }

  /** Returns when any bytes last arrived from {@code peer}, or {@link #NEVER}. */
  long getLastReceiveNanos(Peer peer);

  /** Returns the peers that have a connection, or are getting one. */
  List<Peer> listPeers();

  /** Returns the bytes queued for {@code peer} that its socket has not yet accepted. */
  long getQueuedBytes(Peer peer);

  /**
   * Returns whether the connection to {@code peer} delivers bytes, but more slowly than they are
   * sent. A late reply then shows no failure, and a repeated request only adds to the delay.
   */
  default boolean isCongested(Peer peer) {
    return false;
  }

  /** Returns when the connection to {@code peer} was established, or {@link #NEVER}. */
  long getConnectNanos(Peer peer);

  /** Returns the bytes sent to all peers so far, before encryption. */
  long getSentByteCount();

  long getReceivedByteCount();

  /** Returns the socket writes so far. The frames of one pass of the loop to one peer share one. */
  long getWriteCount();

  long getReadCount();

  /** Frees the socket to {@code peer}, if there is one. The next frame opens a new one. */
  default void closeConnection(Peer peer) {}
}
