package dev.gtflow.protocol.net;

/** Why messages to a peer may have been lost. */
public enum DisconnectCause {
  /** The peer closed or reset an established connection, as a killed process does. */
  CLOSED,
  /** Nothing listens at the peer's address, or a process that is not accepted as that peer. */
  REFUSED,
  /** Connecting or sending timed out, or there is no route. */
  UNREACHABLE,
  /** The send queue reached its bound. */
  OVERFLOW,
  /** The token, the certificate or the protocol version was not accepted. Retrying cannot help. */
  REJECTED,
  /** The peer runs an earlier release, whose wire version this one does not speak. */
  OUTDATED,
  /** The peer sent an invalid frame. */
  MALFORMED;

  /** Returns whether the handshake failed for a reason that only an operator can remove. */
  public boolean isRejection() {
    return this == REJECTED || this == OUTDATED;
  }
}
