package dev.gtflow.protocol.overlay;

import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.wire.Bytes;

/**
 * The frames that one node passes to a neighbor in one write.
 *
 * @param historyId of the sender's metadata. A frame's ends exchange no handshake, so every hop
 *     must be of one history
 * @param sequence {@link #NO_SEQUENCE} if the bundle is only a receipt
 * @param receipt the last sequence number of the receiver whose frames the sender has passed on. It
 *     shows that the link works, and not that any frame has reached its target
 * @param receiptAgeMicros how long ago the bundle {@code receipt} arrived
 * @param isReceiptUrgent whether the sender needs the receipt within {@link
 *     ReceiptTimeouts#URGENT_DELAY_NANOS}
 * @param isReadyToRelay whether the sender has opened the connections of a relay
 * @param frames a series of {@link RoutedFrame}s
 */
@MessageType(id = 192)
record Bundle(
    long senderStartId,
    long receiverStartId,
    long historyId,
    long sequence,
    long receipt,
    long receiptAgeMicros,
    boolean isReceiptUrgent,
    boolean isReadyToRelay,
    Bytes frames)
    implements Message {
  static final long NO_SEQUENCE = 0;
}
