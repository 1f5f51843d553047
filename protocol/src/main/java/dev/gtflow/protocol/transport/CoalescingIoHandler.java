package dev.gtflow.protocol.transport;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Limits how often a busy loop polls its sockets, as interrupt coalescing does. Where hundreds of
 * processes share a machine, each wake-up starts with cold caches and costs far more than the
 * message that caused it. Timers, submitted actions and writes are not delayed. See
 * journal/many-processes.md.
 */
final class CoalescingIoHandler implements IoHandler {
  /** Shorter exchanges, such as a heartbeat or a handshake, are not delayed. */
  private static final int UNDELAYED_POLL_COUNT = 4;

  /** A silence of this many intervals ends an exchange. */
  private static final int IDLE_INTERVAL_COUNT = 8;

  private final IoHandler delegate;
  private final long intervalNanos;
  private volatile @Nullable Thread loopThread;
  private long lastPollNanos = System.nanoTime();
  private int recentPollCount;
  private boolean mayHaveMoreEvents;

  CoalescingIoHandler(IoHandler delegate, long intervalNanos) {
    this.delegate = delegate;
    this.intervalNanos = intervalNanos;
  }

  @Override
  public void initialize() {
    loopThread = Thread.currentThread();
    delegate.initialize();
  }

  @Override
  public int run(IoHandlerContext context) {
    if (mayHaveMoreEvents) {
      // Netty's epoll transport accepts only one connection in each poll.
      return pollSockets(new NonBlockingContext());
    }
    long nowNanos = System.nanoTime();
    long remainingNanos = lastPollNanos + intervalNanos - nowNanos;
    if (recentPollCount == UNDELAYED_POLL_COUNT && remainingNanos > 0) {
      if (context.canBlock()) {
        LockSupport.parkNanos(Math.min(remainingNanos, context.delayNanos(nowNanos)));
      }
      return 0;
    }
    int eventCount = pollSockets(context);
    long endNanos = System.nanoTime();
    boolean wasIdle = endNanos - lastPollNanos > IDLE_INTERVAL_COUNT * intervalNanos;
    recentPollCount = wasIdle ? 0 : Math.min(UNDELAYED_POLL_COUNT, recentPollCount + 1);
    lastPollNanos = endNanos;
    return eventCount;
  }

  @Override
  public void wakeup() {
    LockSupport.unpark(loopThread);
    delegate.wakeup();
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    return delegate.register(handle);
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return delegate.isCompatible(handleType);
  }

  @Override
  public void prepareToDestroy() {
    delegate.prepareToDestroy();
  }

  @Override
  public void destroy() {
    delegate.destroy();
  }

  private int pollSockets(IoHandlerContext context) {
    int count = delegate.run(context);
    mayHaveMoreEvents = count > 0;
    return count;
  }

  private static final class NonBlockingContext implements IoHandlerContext {
    @Override
    public boolean canBlock() {
      return false;
    }

    @Override
    public long delayNanos(long nowNanos) {
      return 0;
    }

    @Override
    public long deadlineNanos() {
      return -1;
    }
  }
}
