package dev.gtflow.runtime.channel;

import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;

/**
 * A receiver's positions and credit on one link.
 *
 * @param serialNumber rises with each frame, so that a delayed one cannot restore revoked credit
 * @param committed the sender may discard everything below this sequence number
 * @param received everything below this sequence number has arrived
 * @param creditLimit the sender may send up to this sequence number; it falls on revocation
 */
@MessageType(id = 301, urgent = true)
public record AckFrame(
    LinkHeader header,
    long serialNumber,
    Kind kind,
    long committed,
    long received,
    long creditLimit)
    implements Message {

  /** What the sender must do besides adopting the positions. */
  public enum Kind {
    /** Nothing, and it is not waiting, so the frame can be held until its next tick. */
    DELAYED,
    /** Continue sending. */
    IMMEDIATE,
    /** Send again from {@code received}, and report its backlog again. */
    RESEND,
    /** Stop: the receiver holds output of an earlier epoch that the sender's log lacks. */
    RECEIVER_AHEAD,
    /** Reroute everything from {@code committed}: a split or merge has closed the receiver. */
    FINAL
  }
}
