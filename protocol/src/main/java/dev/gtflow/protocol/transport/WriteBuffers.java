package dev.gtflow.protocol.transport;

import io.netty.buffer.ByteBuf;
import io.netty.util.concurrent.FastThreadLocal;

/**
 * Reuses one buffer for all writes of a loop that their sockets accept at once. The pool would free
 * and zero a whole chunk for many of them.
 */
final class WriteBuffers {
  private static final FastThreadLocal<ByteBuf> RETAINED_BUFFER =
      new FastThreadLocal<>() {
        @Override
        protected ByteBuf initialValue() {
          return Sockets.ALLOCATOR.directBuffer(Sockets.TRANSFER_BYTES);
        }

        @Override
        protected void onRemoval(ByteBuf buffer) {
          buffer.release();
        }
      };

  private WriteBuffers() {}

  /** Returns an empty buffer for {@code length} bytes, which the caller or its socket releases. */
  static ByteBuf acquireBuffer(int length) {
    ByteBuf retained = RETAINED_BUFFER.get();
    return retained.refCnt() == 1
        ? retained.clear().retain()
        : Sockets.ALLOCATOR.directBuffer(length);
  }
}
