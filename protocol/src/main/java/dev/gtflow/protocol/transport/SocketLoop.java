package dev.gtflow.protocol.transport;

import dev.gtflow.protocol.env.EventLoop;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoopGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** A loop that reads and writes sockets: the main loop, or an I/O loop that works for it. */
final class SocketLoop {
  /** Beyond this much unhandled input, an I/O loop stops, as a busy main loop itself would. */
  private static final int MAX_PENDING_BYTES = 4 << 20;

  private static final int MAX_BATCH_BYTES = MAX_PENDING_BYTES / 4;

  /** Bounds the number of pending actions, behind which the main loop's timers wait. */
  private static final int ACTION_OVERHEAD_BYTES = 2 << 10;

  private final EventLoopGroup group;
  private final EventLoop loop;
  private final EventLoop mainLoop;
  private final ClientReadThrottle clientThrottle;
  private final Semaphore freeBytes = new Semaphore(MAX_PENDING_BYTES);
  private volatile @Nullable Thread thread;
  private List<Runnable> batch = new ArrayList<>();
  private int batchBytes;

  /** {@code loop} must wrap {@code group}, which has one thread. */
  SocketLoop(EventLoopGroup group, EventLoop loop, EventLoop mainLoop) {
    this.group = group;
    this.loop = loop;
    this.mainLoop = mainLoop;
    clientThrottle = new ClientReadThrottle(loop);
    loop.execute(() -> thread = Thread.currentThread());
  }

  boolean isMainLoop() {
    return loop == mainLoop;
  }

  /** Returns null until the loop has started. */
  @Nullable Thread getThread() {
    return thread;
  }

  ClientReadThrottle getClientThrottle() {
    return clientThrottle;
  }

  void execute(Runnable action) {
    loop.execute(action);
  }

  /** Called on the main loop, which runs {@code action} at once if it is this loop. */
  void runFromMainLoop(Runnable action) {
    if (isMainLoop()) {
      action.run();
    } else {
      loop.execute(action);
    }
  }

  /**
   * Called on this loop. The actions of one pass keep their order and share a wake-up.
   *
   * @param byteCount the memory that {@code action} retains
   */
  void runOnMainLoop(Runnable action, int byteCount) {
    if (isMainLoop()) {
      action.run();
      return;
    }
    if (batch.isEmpty()) {
      loop.execute(this::submitBatch);
    }
    batch.add(action);
    batchBytes += byteCount + ACTION_OVERHEAD_BYTES;
    if (batchBytes >= MAX_BATCH_BYTES) {
      submitBatch();
    }
  }

  /** Called on this loop. It may block, which is safe since the main loop never waits for it. */
  void submitBatch() {
    if (batch.isEmpty()) {
      return;
    }
    List<Runnable> actions = batch;
    int byteCount = Math.min(batchBytes, MAX_PENDING_BYTES);
    batch = new ArrayList<>();
    batchBytes = 0;
    freeBytes.acquireUninterruptibly(byteCount);
    mainLoop.execute(
        () -> {
          actions.forEach(Runnable::run);
          freeBytes.release(byteCount);
        });
  }

  ChannelFuture registerChannel(Channel channel) {
    return group.register(channel);
  }

  /** Ends an I/O loop and its sockets, after the main loop has ended. */
  void close() {
    freeBytes.release(Integer.MAX_VALUE - MAX_PENDING_BYTES);
    loop.close();
  }
}
