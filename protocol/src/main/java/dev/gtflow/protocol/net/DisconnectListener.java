package dev.gtflow.protocol.net;

/** Learns, on the main loop, that a connection ended or could not be established. */
@FunctionalInterface
public interface DisconnectListener {
  void onDisconnect(Peer peer, DisconnectCause cause, String detail);
}
