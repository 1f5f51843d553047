package dev.gtflow.runtime.source;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.protocol.env.MemoryBudget;

/**
 * Divides a source's queue among its producers by demand. Every producer is offered an equal share.
 * The few that need more divide the free space among themselves, since the others leave theirs
 * unused. Windows are advisory; the hard bound is that a full queue refuses batches.
 */
final class SourceWindows {
  private static final int MIN_SHARE_COUNT = 2;
  private static final int MAX_EQUAL_SHARE_COUNT = 128;

  /** Demand of this size is a backlog however few producers there are. */
  private static final int MAX_LIVE_DEMAND_BYTES = 256 << 10;

  /**
   * Demand below this fraction of the largest recent one is no backlog, so that a fast producer
   * that is current does not take turns with those that are minutes behind.
   */
  private static final int LARGEST_DEMAND_DIVISOR = 4;

  private static final long LARGEST_DEMAND_NANOS = SECONDS.toNanos(2);

  /**
   * Windows stay small for this long after the first batch. A replay fills any window, and a
   * garbage collection that copies the queue pauses every task of the node.
   */
  private static final long REPLAY_NANOS = SECONDS.toNanos(3);

  private final SourceSettings settings;
  private final MemoryBudget memory;
  private final SenderCounter senders = new SenderCounter();
  private final SenderCounter bulkSenders = new SenderCounter();
  private long replayEndNanos = Long.MAX_VALUE;
  private int queueBytes;
  private long largestDemandBytes;
  private long largestDemandEndNanos;

  /** Creates the windows of a queue whose bytes are counted in {@code memory}. */
  SourceWindows(SourceSettings settings, MemoryBudget memory) {
    this.settings = settings;
    this.memory = memory;
  }

  void recordDemand(ProducerEntry sender, long demandBytes, long nowNanos) {
    replayEndNanos = Math.min(replayEndNanos, nowNanos + REPLAY_NANOS);
    queueBytes =
        nowNanos < replayEndNanos
            ? Math.min(settings.queueBytes(), SourceSettings.DEFAULT.queueBytes())
            : settings.queueBytes();
    sender.countedPeriod = senders.countSender(sender.countedPeriod, nowNanos);
    if (demandBytes >= largestDemandBytes || nowNanos >= largestDemandEndNanos) {
      largestDemandBytes = demandBytes;
      largestDemandEndNanos = nowNanos + LARGEST_DEMAND_NANOS;
    }
    sender.isBulk =
        demandBytes >= largestDemandBytes / LARGEST_DEMAND_DIVISOR
            && demandBytes >= Math.min(MAX_LIVE_DEMAND_BYTES, queueBytes / countEqualShares() / 2);
    bulkSenders.advancePeriod(nowNanos);
    if (sender.isBulk) {
      sender.bulkPeriod = bulkSenders.countSender(sender.bulkPeriod, nowNanos);
    }
  }

  int getSenderCount() {
    return senders.getCount();
  }

  /** Each producer may exceed its window by one batch, and backlogs are refused first. */
  boolean hasRoomFor(ProducerEntry sender) {
    long usedBytes = memory.getUsedBytes();
    long memoryBytes = usedBytes + memory.getAvailableBytes();
    return usedBytes == 0
        || usedBytes
            < (sender.isBulk
                ? Math.min(2L * queueBytes, memoryBytes / 4 * 3)
                : Math.min(3L * queueBytes, memoryBytes));
  }

  /** Divides only the free space, because a refused batch has cost a full transfer. */
  int computeWindowBytes(ProducerEntry sender) {
    long capacityBytes =
        Math.min(queueBytes, (memory.getUsedBytes() + memory.getAvailableBytes()) / 2);
    int freeBytes = (int) Math.max(0, capacityBytes - memory.getUsedBytes());
    if (bulkSenders.isRecent(sender.bulkPeriod)) {
      return freeBytes / Math.max(bulkSenders.getCount(), MIN_SHARE_COUNT);
    }
    // Its batches pass those of backlogs, so their bytes do not close its window.
    return (int) Math.max(freeBytes, capacityBytes / 4) / countEqualShares();
  }

  private int countEqualShares() {
    return Math.min(Math.max(senders.getCount(), MIN_SHARE_COUNT), MAX_EQUAL_SHARE_COUNT);
  }
}
