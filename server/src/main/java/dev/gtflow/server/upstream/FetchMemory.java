package dev.gtflow.server.upstream;

import dev.gtflow.protocol.env.MemoryBudget;

/** Divides a part of a node's buffer budget among its {@link RangeFollower}s. Main loop only. */
final class FetchMemory {
  /** A follower has one share for its prefetched chunks, and one for its task's queue. */
  private static final int BUDGET_DIVISOR = 8;

  private static final int MAX_SHARE_BYTES = 8 << 20;

  private final long limitBytes;
  private int followerCount;

  FetchMemory(MemoryBudget budget) {
    limitBytes = budget.getLimitBytes() / BUDGET_DIVISOR;
  }

  void addFollower() {
    followerCount++;
  }

  void removeFollower() {
    followerCount--;
  }

  /** One block of each partition that is being fetched may exceed the result. */
  int computeShareBytes() {
    return (int) Math.max(1, Math.min(MAX_SHARE_BYTES, limitBytes / Math.max(1, followerCount)));
  }
}
