package dev.gtflow.storage.log;

import dev.gtflow.storage.coding.ReedSolomon;

/**
 * The (n, k, w) of a segment. An entry is on at least w members, so it survives the loss of w - k.
 */
record StripeShape(int memberCount, int dataShardCount, int writeQuorum) {
  private static final int MEMBERS_PER_SPARE = 16;

  /** Returns T: the largest minority of the machines, up to {@code maxTolerance}. */
  static int computeTolerance(int machineCount, int maxTolerance) {
    return Math.min((machineCount - 1) / 2, maxTolerance);
  }

  static int computeMaxMemberCount(int tolerance) {
    return Math.min(2 * tolerance + 1, ReedSolomon.MAX_SHARD_COUNT);
  }

  /** Returns the shape that does not wait for its slowest members, if it can spare any. */
  static StripeShape of(int memberCount, int tolerance) {
    if (memberCount <= tolerance) {
      throw new IllegalArgumentException(
          memberCount + " members cannot tolerate the loss of " + tolerance);
    }
    int spareCount =
        Math.min(Math.max(1, memberCount / MEMBERS_PER_SPARE), memberCount - tolerance - 1);
    int writeQuorum = memberCount - spareCount;
    return new StripeShape(memberCount, writeQuorum - tolerance, writeQuorum);
  }
}
