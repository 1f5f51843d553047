package dev.gtflow.protocol.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import java.nio.ByteBuffer;

/**
 * Gives every read of one loop's sockets the same buffer, which spares each read a pool allocation.
 * The handlers of those sockets must not keep the buffer after {@code channelRead}.
 */
final class SharedReadBuffer extends DefaultMaxMessagesRecvByteBufAllocator {
  private final ByteBuf buffer;

  SharedReadBuffer(int capacity) {
    buffer =
        Unpooled.unreleasableBuffer(Unpooled.wrappedBuffer(ByteBuffer.allocateDirect(capacity)));
  }

  @Override
  public ExtendedHandle newHandle() {
    return new MaxMessageHandle() {
      @Override
      public ByteBuf allocate(ByteBufAllocator allocator) {
        return buffer.clear();
      }

      @Override
      public int guess() {
        return buffer.capacity();
      }
    };
  }
}
