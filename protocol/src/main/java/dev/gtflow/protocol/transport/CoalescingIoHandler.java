package dev.gtflow.protocol.transport;

import dev.gtflow.protocol.env.Cancellable;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.util.concurrent.TimeUnit;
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
  private static final int IDLE_INTERVAL_COUNT = 4;

  private static final long EXPECTED_INPUT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final IoHandlerContext NON_BLOCKING_CONTEXT = new NonBlockingContext();
  private static final ThreadLocal<CoalescingIoHandler> CURRENT_HANDLER = new ThreadLocal<>();

  private final IoHandler delegate;
  private final long intervalNanos;
  private volatile @Nullable Thread loopThread;
  private long lastInputNanos = System.nanoTime();
  private int recentPollCount;
  private int expectationCount;
  private boolean isReplyExpected;
  private boolean mayHaveMoreEvents;

  CoalescingIoHandler(IoHandler delegate, long intervalNanos) {
    this.delegate = delegate;
    this.intervalNanos = intervalNanos;
  }

  /** Shortens the interval of the caller's loop. Cancel the result once, on that loop. */
  static Cancellable expectInput() {
    CoalescingIoHandler handler = CURRENT_HANDLER.get();
    if (handler == null) {
      return Cancellable.NONE;
    }
    handler.expectationCount++;
    handler.isReplyExpected = true;
    return () -> handler.expectationCount--;
  }

  /** Lets the caller's loop read its next input without delay. */
  static void expectReply() {
    expectInput().cancel();
  }

  @Override
  public void initialize() {
    CURRENT_HANDLER.set(this);
    loopThread = Thread.currentThread();
    delegate.initialize();
  }

  @Override
  public int run(IoHandlerContext context) {
    if (mayHaveMoreEvents) {
      // Netty's epoll transport accepts only one connection in each poll.
      return pollSockets(NON_BLOCKING_CONTEXT);
    }
    long nowNanos = System.nanoTime();
    long gapNanos = expectationCount > 0 ? EXPECTED_INPUT_INTERVAL_NANOS : intervalNanos;
    long remainingNanos = lastInputNanos + gapNanos - nowNanos;
    if (recentPollCount == UNDELAYED_POLL_COUNT && !isReplyExpected && remainingNanos > 0) {
      if (context.canBlock()) {
        LockSupport.parkNanos(Math.min(remainingNanos, context.delayNanos(nowNanos)));
      }
      // A tick or a timeout must see the input that arrived before it.
      return context.delayNanos(System.nanoTime()) > 0 ? 0 : pollSockets(NON_BLOCKING_CONTEXT);
    }
    return pollSockets(context);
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
    boolean wasReplyExpected = isReplyExpected;
    isReplyExpected = false;
    int count = delegate.run(context);
    isReplyExpected |= wasReplyExpected && (count == 0 || mayHaveMoreEvents);
    if (count > 0 && !mayHaveMoreEvents) {
      long nowNanos = System.nanoTime();
      boolean wasIdle = nowNanos - lastInputNanos > IDLE_INTERVAL_COUNT * intervalNanos;
      recentPollCount = wasIdle ? 0 : Math.min(UNDELAYED_POLL_COUNT, recentPollCount + 1);
      lastInputNanos = nowNanos;
    }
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
