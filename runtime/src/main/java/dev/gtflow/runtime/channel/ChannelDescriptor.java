package dev.gtflow.runtime.channel;

import dev.gtflow.api.internal.plan.Routing;

/**
 * What both ends know about a channel.
 *
 * @param id identifies the channel in frames
 * @param name identifies the channel in metrics and stall causes
 * @param senderCount as of this epoch's start, so the two ends may differ
 * @param initialReceiverCount before any split or merge
 */
public record ChannelDescriptor(
    int id,
    String name,
    int senderGroupId,
    int senderCount,
    int receiverGroupId,
    int initialReceiverCount,
    Routing routing,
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
    return getReservedCredit(senderCount);
  }

  int getReservedCredit(int presentSenderCount) {
    return Math.min(FRAME_BYTES, totalReservedCreditBytes / presentSenderCount);
  }
}
