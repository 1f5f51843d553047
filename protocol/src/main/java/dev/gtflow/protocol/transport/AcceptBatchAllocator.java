package dev.gtflow.protocol.transport;

import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;

/**
 * Makes a listening epoll socket accept several connections in one poll. Netty's default stops
 * after one, because it takes the new descriptor for the length of a short read. A busy loop would
 * then accept a few dozen a second, and nodes would wait behind thousands of clients.
 */
final class AcceptBatchAllocator extends DefaultMaxMessagesRecvByteBufAllocator {
  AcceptBatchAllocator() {
    super(Sockets.CLIENTS_PER_PASS);
  }

  @Override
  public ExtendedHandle newHandle() {
    return new MaxMessageHandle() {
      @Override
      public int guess() {
        return 1;
      }

      @Override
      public boolean continueReading(UncheckedBooleanSupplier mayHaveMoreData) {
        return super.continueReading(UncheckedBooleanSupplier.TRUE_SUPPLIER);
      }
    };
  }
}
