package dev.gtflow.protocol.transport;

import dev.gtflow.protocol.env.EventLoop;
import io.netty.channel.Channel;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/**
 * Keeps the loop's passes short when thousands of clients are readable, so that heartbeats and
 * replication do not wait behind them. While a pass is long, each client is suspended after its
 * read, and every pass resumes a few in arrival order. See journal/many-producers.md.
 */
final class ClientReadThrottle {
  private static final long MAX_PASS_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

  private final EventLoop loop;
  private final Deque<Channel> suspendedChannels = new ArrayDeque<>();
  private int readCount;
  private boolean isResumptionScheduled;
  private long scheduledNanos;

  ClientReadThrottle(EventLoop loop) {
    this.loop = loop;
  }

  void recordRead(Channel channel) {
    if (!isResumptionScheduled) {
      // The timer's delay samples the length of a pass.
      if (++readCount % Sockets.CLIENTS_PER_PASS == 0) {
        scheduleResumption();
      }
    } else if (channel.config().isAutoRead()
        && (!suspendedChannels.isEmpty() || loop.nowNanos() - scheduledNanos > MAX_PASS_NANOS)) {
      channel.config().setAutoRead(false);
      suspendedChannels.add(channel);
    }
  }

  private void scheduleResumption() {
    isResumptionScheduled = true;
    scheduledNanos = loop.nowNanos();
    loop.schedule(0, this::resumeChannels);
  }

  private void resumeChannels() {
    isResumptionScheduled = false;
    for (int count = 0; count < Sockets.CLIENTS_PER_PASS && !suspendedChannels.isEmpty(); count++) {
      suspendedChannels.remove().config().setAutoRead(true);
    }
    if (!suspendedChannels.isEmpty()) {
      scheduleResumption();
    }
  }
}
