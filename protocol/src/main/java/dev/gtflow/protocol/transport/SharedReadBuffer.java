package dev.gtflow.protocol.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.util.concurrent.FastThreadLocal;
import java.nio.ByteBuffer;

/**
 * Gives every read of one loop's sockets the same buffer, which spares each read a pool allocation.
 * The handlers of those sockets must not keep the buffer after {@code channelRead}.
 */
final class SharedReadBuffer extends DefaultMaxMessagesRecvByteBufAllocator {
  private static final FastThreadLocal<ByteBuf> BUFFER =
      new FastThreadLocal<>() {
        @Override
        protected ByteBuf initialValue() {
          return Unpooled.unreleasableBuffer(
              Unpooled.wrappedBuffer(ByteBuffer.allocateDirect(Sockets.TRANSFER_BYTES)));
        }
      };

  @Override
  public ExtendedHandle newHandle() {
    return new MaxMessageHandle() {
      @Override
      public ByteBuf allocate(ByteBufAllocator allocator) {
        return BUFFER.get().clear();
      }

      @Override
      public int guess() {
        return Sockets.TRANSFER_BYTES;
      }
    };
  }
}
