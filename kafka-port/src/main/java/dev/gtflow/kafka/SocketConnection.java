package dev.gtflow.kafka;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.MemoryBudget;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Divides a socket's bytes into the requests of a {@link KafkaSession}. It stops reading while the
 * session or the node has no capacity, or the client does not read its responses.
 */
final class SocketConnection extends ChannelInboundHandlerAdapter
    implements KafkaSession.Transport {
  private static final long MEMORY_RETRY_NANOS = MILLISECONDS.toNanos(50);

  /** Bounds how long a stalled client holds the memory of a request. Clients wait no longer. */
  private static final long FRAME_TIMEOUT_NANOS = SECONDS.toNanos(60);

  private static final ByteBuffer NO_FRAME = ByteBuffer.allocate(0);

  private final KafkaPort port;
  private final Channel channel;
  private final MemoryBudget frameMemory;

  /** For bytes that were read before a pause. They must not keep their own frame from starting. */
  private final MemoryBudget inputMemory;

  /** For a request that has arrived whole, and so is served at once. It stays in the CPU cache. */
  private final byte[] sharedFrame;

  private final KafkaSession session;
  private final Deque<ByteBuf> input = new ArrayDeque<>(2);
  private final ByteBuffer lengthPrefix = ByteBuffer.allocate(Integer.BYTES);

  /** Has no capacity until the length prefix is complete and its memory is acquired. */
  private ByteBuffer frame = NO_FRAME;

  private Cancellable frameTimeout = Cancellable.NONE;
  private boolean isResumptionScheduled;

  SocketConnection(
      KafkaPort port,
      Channel channel,
      String clientHost,
      MemoryBudget frameMemory,
      MemoryBudget inputMemory,
      byte[] sharedFrame) {
    this.port = port;
    this.channel = channel;
    this.frameMemory = frameMemory;
    this.inputMemory = inputMemory;
    this.sharedFrame = sharedFrame;
    session = port.openSession(this, clientHost);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf received = (ByteBuf) message;
    input.add(received);
    readRequests();
    if (!input.isEmpty()) {
      // The socket's buffer is far larger than what remains in it, and no budget covers it.
      input.removeLast();
      if (inputMemory.tryAcquireBytes(received.readableBytes())) {
        input.add(Unpooled.copiedBuffer(received));
      } else {
        session.refuseConnection("this node has no memory for more requests");
      }
      received.release();
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    resumeIfPaused(0);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    session.close();
    frameTimeout.cancel();
    frame = NO_FRAME;
    input.forEach(ByteBuf::release);
    input.clear();
    frameMemory.close();
    inputMemory.close();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof IOException) {
      session.close();
    } else {
      session.refuseConnection(cause.toString());
    }
  }

  @Override
  public void sendResponses(List<ByteBuffer> responses) {
    int byteCount = 0;
    for (ByteBuffer response : responses) {
      byteCount += Integer.BYTES + response.remaining();
    }
    ByteBuf output = channel.alloc().ioBuffer(byteCount);
    responses.forEach(response -> output.writeInt(response.remaining()).writeBytes(response));
    channel.writeAndFlush(output, channel.voidPromise());
    resumeIfPaused(0);
  }

  @Override
  public void close() {
    channel.close();
  }

  private void readRequests() {
    boolean isPaused = false;
    while (!isPaused && channel.isActive()) {
      if (frame.capacity() == 0) {
        if (!fillBuffer(lengthPrefix)) {
          break;
        }
        isPaused = !tryAllocateFrame();
      } else if (fillBuffer(frame)) {
        finishFrame();
      } else {
        if (frameTimeout.equals(Cancellable.NONE)) {
          frameTimeout =
              port.loop.schedule(
                  FRAME_TIMEOUT_NANOS, () -> session.refuseConnection("a request is incomplete"));
        }
        break;
      }
    }
    if (input.isEmpty()) {
      inputMemory.releaseBytes(inputMemory.getUsedBytes());
    }
    channel.config().setAutoRead(!isPaused);
  }

  private boolean tryAllocateFrame() {
    int byteCount = lengthPrefix.getInt(0);
    if (!session.checkRequestSize(byteCount) || !session.hasCapacity() || !channel.isWritable()) {
      return false;
    }
    ByteBuf next = input.peek();
    if (next != null && next.readableBytes() >= byteCount && byteCount <= sharedFrame.length) {
      frame = ByteBuffer.wrap(sharedFrame, 0, byteCount).slice();
      return true;
    }
    if (!frameMemory.tryAcquireBytes(byteCount)) {
      channel.config().setAutoRead(false);
      resumeIfPaused(MEMORY_RETRY_NANOS);
      return false;
    }
    frame = ByteBuffer.allocate(byteCount);
    return true;
  }

  private void finishFrame() {
    ByteBuffer request = frame.flip();
    frame = NO_FRAME;
    lengthPrefix.clear();
    frameTimeout.cancel();
    frameTimeout = Cancellable.NONE;
    session.handleRequest(request);
    frameMemory.releaseBytes(frameMemory.getUsedBytes());
  }

  /** Returns whether {@code target} is full. */
  private boolean fillBuffer(ByteBuffer target) {
    while (target.hasRemaining() && !input.isEmpty()) {
      ByteBuf source = input.element();
      int byteCount = Math.min(source.readableBytes(), target.remaining());
      source.readBytes(target.array(), target.arrayOffset() + target.position(), byteCount);
      target.position(target.position() + byteCount);
      if (!source.isReadable()) {
        input.remove().release();
      }
    }
    return !target.hasRemaining();
  }

  /** Uses a separate action, since the session may be in the middle of a request. */
  private void resumeIfPaused(long delayNanos) {
    if (!channel.config().isAutoRead() && !isResumptionScheduled) {
      isResumptionScheduled = true;
      port.loop.schedule(
          delayNanos,
          () -> {
            isResumptionScheduled = false;
            readRequests();
          });
    }
  }
}
