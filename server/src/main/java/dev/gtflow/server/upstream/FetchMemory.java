package dev.gtflow.server.upstream;

import dev.gtflow.protocol.env.MemoryBudget;

/** Divides a part of a node's buffer budget among its {@link RangeFollower}s. Main loop only. */
final class FetchMemory {
  /** Prefetched chunks, those that wait for tasks, and decoded ones each get this part. */
  private static final int BUDGET_DIVISOR = 8;

  private static final int MAX_CACHE_BYTES = 64 << 20;
  private static final int MAX_SHARE_BYTES = 8 << 20;

  private final long limitBytes;
  private final DecodedChunks cache;
  private int followerCount;

  FetchMemory(MemoryBudget budget) {
    limitBytes = budget.getLimitBytes() / BUDGET_DIVISOR;
    cache = new DecodedChunks(Math.min(MAX_CACHE_BYTES, limitBytes));
  }

  /** Any thread may call this. */
  DecodedChunks getCache() {
    return cache;
  }

  int getFollowerCount() {
    return followerCount;
  }

  void addFollower() {
    followerCount++;
  }

  void removeFollower() {
    if (--followerCount == 0) {
      cache.clear();
    }
  }

  /** One block of each partition that is being fetched may exceed the result. */
  int computeShareBytes() {
    return (int) Math.max(1, Math.min(MAX_SHARE_BYTES, limitBytes / Math.max(1, followerCount)));
  }
}
