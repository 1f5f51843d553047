package dev.gtflow.server.http;

import dev.gtflow.protocol.env.MemoryBudget;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/** Precedes a connection's decoder, and accounts for the buffers that a long request line grows. */
final class HeadMemory extends ChannelInboundHandlerAdapter {
  /**
   * The decoder holds the input and a copy of the line, which it keeps until the connection ends.
   */
  private static final int COPY_COUNT = 2;

  private final MemoryBudget memory;
  private final Runnable onRefusal;
  private long undecodedBytes;
  private long heldBytes;

  HeadMemory(MemoryBudget memory, Runnable onRefusal) {
    this.memory = memory;
    this.onRefusal = onRefusal;
  }

  /** Returns the handler that must follow the decoder. */
  ChannelHandler createDecodeListener() {
    return new ChannelInboundHandlerAdapter() {
      @Override
      public void channelRead(ChannelHandlerContext context, Object message) {
        undecodedBytes = 0;
        context.fireChannelRead(message);
      }
    };
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    undecodedBytes += ((ByteBuf) message).readableBytes();
    context.fireChannelRead(message);
    long addedBytes = COPY_COUNT * undecodedBytes - heldBytes;
    if (addedBytes <= 0) {
      return;
    }
    if (memory.tryAcquireBytes(addedBytes)) {
      heldBytes += addedBytes;
    } else {
      onRefusal.run();
      context.close();
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    memory.releaseBytes(heldBytes);
  }
}
