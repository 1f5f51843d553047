package dev.gtflow.runtime.channel;

import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.wire.Bytes;

/**
 * Whole records of one link. A frame without records is a probe, which is answered at once.
 *
 * @param epochStart the end of the stream when the sender's epoch began
 * @param retainedStart the sender has discarded everything below this sequence number
 * @param sequence the sequence number of the first byte of {@code records}
 * @param backlogBytes committed bytes that follow this frame
 * @param nextRecordBytes the size of the first record of the backlog, or 0
 * @param isAckUrgent whether the receiver must acknowledge as soon as it has committed
 */
@MessageType(id = 300)
public record DataFrame(
    LinkHeader header,
    long epochStart,
    long retainedStart,
    long sequence,
    long backlogBytes,
    int nextRecordBytes,
    boolean isAckUrgent,
    Bytes records)
    implements Message {

  long getEnd() {
    return sequence + records.length();
  }

  /** Returns whether the sender loses nothing if the frame waits for the receiver's next tick. */
  public boolean isDeferrable() {
    return backlogBytes == 0 && !records.isEmpty();
  }
}
