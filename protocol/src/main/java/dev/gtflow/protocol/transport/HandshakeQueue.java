package dev.gtflow.protocol.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Runs the steps of one loop's TLS handshakes in order and in time slices. A hundred simultaneous
 * handshakes would otherwise delay heartbeats for longer than the failure timeout.
 */
final class HandshakeQueue {
  private static final long SLICE_NANOS = MILLISECONDS.toNanos(10);
  private static final int MAX_QUEUED_BYTES_PER_SOCKET = 16 << 10;

  private final Queue<Runnable> steps = new ArrayDeque<>();
  private boolean isSliceScheduled;

  /** Returns a handler that queues a socket's input until {@code handshake} is done. */
  ChannelHandler createGate(Future<?> handshake) {
    return new Gate(handshake);
  }

  private void scheduleSlice(EventExecutor loop) {
    if (!isSliceScheduled && !steps.isEmpty()) {
      isSliceScheduled = true;
      // Unlike a submitted action, a timer lets the loop poll its sockets first.
      loop.schedule(() -> runSlice(loop), 0, NANOSECONDS);
    }
  }

  private void runSlice(EventExecutor loop) {
    long startNanos = System.nanoTime();
    do {
      steps.remove().run();
    } while (!steps.isEmpty() && System.nanoTime() - startNanos < SLICE_NANOS);
    isSliceScheduled = false;
    scheduleSlice(loop);
  }

  private final class Gate extends ChannelInboundHandlerAdapter {
    private final Future<?> handshake;
    private @Nullable ByteBuf queuedInput;

    Gate(Future<?> handshake) {
      this.handshake = handshake;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      if (queuedInput == null) {
        queuedInput = Unpooled.buffer();
        steps.add(() -> forwardInput(context));
        scheduleSlice(context.executor());
      }
      // Copied, because all sockets of a loop share the read buffer.
      ByteBuf input = (ByteBuf) message;
      queuedInput.writeBytes(input);
      input.release();
      if (queuedInput.readableBytes() > MAX_QUEUED_BYTES_PER_SOCKET) {
        forwardInput(context);
      }
    }

    /** The last input may be an alert that explains the closing. */
    @Override
    public void channelInactive(ChannelHandlerContext context) {
      forwardInput(context);
      context.fireChannelInactive();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
      forwardInput(context);
      context.fireExceptionCaught(failure);
    }

    private void forwardInput(ChannelHandlerContext context) {
      ByteBuf input = queuedInput;
      if (input != null) {
        queuedInput = null;
        context.fireChannelRead(input).fireChannelReadComplete();
        if (handshake.isDone() && !context.isRemoved()) {
          context.pipeline().remove(this);
        }
      }
    }
  }
}
