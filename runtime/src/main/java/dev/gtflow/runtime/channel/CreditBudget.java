package dev.gtflow.runtime.channel;

import dev.gtflow.protocol.env.EventLoop;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/**
 * The bytes that a channel's senders may have in flight or queued at one receiver, beyond their
 * reserved credit. Senders with a backlog are served in turn, so a replay by any number of them
 * needs a fixed amount of memory.
 */
final class CreditBudget {
  /** How long a grant may stay unused while other senders wait. */
  static final long GRANT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final BufferLimit limit;
  private final Collection<LinkReceiver> links;
  private final Set<LinkReceiver> waitingLinks = new LinkedHashSet<>();
  private final DeadlineTimer revocationTimer;
  private final LongConsumer usageListener;
  private long usedBytes;
  private long queuedBytes;

  CreditBudget(
      BufferLimit limit,
      EventLoop loop,
      Collection<LinkReceiver> links,
      LongConsumer usageListener) {
    this.usageListener = usageListener;
    this.limit = limit;
    this.links = links;
    revocationTimer = new DeadlineTimer(loop, this::revokeUnusedGrants);
  }

  long getAvailableBytes() {
    return Math.max(0, limit.getLimitBytes() - usedBytes);
  }

  void addUsage(long deltaBytes) {
    usedBytes += deltaBytes;
    usageListener.accept(usedBytes);
  }

  void addQueuedBytes(long deltaBytes) {
    queuedBytes += deltaBytes;
    limit.setUsedBytes(queuedBytes);
  }

  /** Returns whether the node lacks the memory even for the senders' reserved credit. */
  boolean isOverdrawn() {
    return limit.isOverdrawn();
  }

  void enqueue(LinkReceiver link) {
    waitingLinks.add(link);
  }

  /** Grants credit in arrival order. A large record is not overtaken, so it cannot starve. */
  void grantCredit() {
    while (!waitingLinks.isEmpty()) {
      LinkReceiver link = waitingLinks.iterator().next();
      long capacityBytes = limit.getLimitBytes();
      long fairShare =
          Math.max(ChannelDescriptor.FRAME_BYTES, capacityBytes / (waitingLinks.size() + 3));
      long grantBytes = link.getRequestedCredit(Math.min(fairShare, capacityBytes));
      // A record that is larger than the whole budget is admitted alone.
      if (grantBytes > getAvailableBytes() && usedBytes > 0) {
        revocationTimer.scheduleAfter(GRANT_TIMEOUT_NANOS / 2);
        return;
      }
      waitingLinks.remove(link);
      link.grantCredit(grantBytes);
    }
  }

  private void revokeUnusedGrants() {
    if (!waitingLinks.isEmpty()) {
      links.forEach(LinkReceiver::revokeUnusedGrant);
      grantCredit();
    }
  }
}
