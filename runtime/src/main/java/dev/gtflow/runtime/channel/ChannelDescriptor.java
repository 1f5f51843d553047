package dev.gtflow.runtime.channel;

/**
 * What both ends know about a channel.
 *
 * @param id identifies the channel in frames
 * @param name identifies the channel in metrics and stall causes
 */
public record ChannelDescriptor(
    int id,
    String name,
    int senderCount,
    int receiverGroupId,
    int receiverCount,
    boolean isOrdered,
    boolean isExactlyOnce,
    int totalReservedCreditBytes) {

  /** The size at which records are split into frames. One larger record is a frame by itself. */
  static final int FRAME_BYTES = 256 << 10;

  /**
   * Returns the bytes that each sender may always have unprocessed at a receiver. Lighter traffic
   * needs no handshake and no credit message.
   */
  int getReservedCredit() {
    return Math.min(FRAME_BYTES, totalReservedCreditBytes / senderCount);
  }
}
