package dev.gtflow.storage.log;

import dev.gtflow.protocol.cluster.Segment;
import dev.gtflow.protocol.cluster.StripeGroups;

/**
 * The (n, k, w) of a segment. An entry is on at least w members, so it survives the loss of w - k.
 */
record StripeShape(int memberCount, int dataShardCount, int writeQuorum) {
  private static final int MEMBERS_PER_SPARE = 16;

  /** The share of the members beyond the tolerance that a wide checkpoint log spares. */
  private static final int SPARE_PERCENT = Integer.getInteger("gtflow.sparePercent", 60);

  static final int MAX_BULKY_COPY_COUNT = 3;

  /**
   * Returns the shape that does not wait for its slowest members, if it can spare any. A log that
   * {@code isBulky} spares none where that would put a whole copy on more than three members.
   */
  static StripeShape of(int memberCount, int tolerance, boolean isBulky) {
    if (memberCount <= tolerance) {
      throw new IllegalArgumentException(
          memberCount + " members cannot tolerate the loss of " + tolerance);
    }
    int spareCount =
        Math.min(Math.max(1, memberCount / MEMBERS_PER_SPARE), memberCount - tolerance - 1);
    boolean isCostly =
        isBulky && memberCount > MAX_BULKY_COPY_COUNT && memberCount - spareCount - tolerance == 1;
    int writeQuorum = isCostly ? memberCount : memberCount - spareCount;
    return new StripeShape(memberCount, writeQuorum - tolerance, writeQuorum);
  }

  /**
   * Returns the shape of a checkpoint log. A wide one spares up to a quarter of its members, so
   * that it continues through the loss of a tenth of the servers or of several relays. That halves
   * k; checkpoints are small, and soon trimmed. See journal/stripe-spares.md.
   */
  static StripeShape ofCheckpoints(int memberCount, int tolerance) {
    StripeShape compact = of(memberCount, tolerance, /* isBulky= */ false);
    if (memberCount < StripeGroups.BASE_MAX_WIDTH) {
      return compact;
    }
    int spareCount = Math.min(memberCount / 4, (memberCount - tolerance) * SPARE_PERCENT / 100);
    int writeQuorum = Math.min(compact.writeQuorum(), memberCount - spareCount);
    return new StripeShape(memberCount, writeQuorum - tolerance, writeQuorum);
  }

  static boolean isWide(Segment segment) {
    return segment.members().size() >= StripeGroups.BASE_MAX_WIDTH;
  }

  /**
   * Returns how many members a seal or a read does not await. Among hundreds, one is always late.
   */
  static int countStragglers(Segment segment) {
    return isWide(segment)
        ? Math.max(
            segment.members().size() / MEMBERS_PER_SPARE,
            segment.members().size() - segment.writeQuorum())
        : 0;
  }
}
