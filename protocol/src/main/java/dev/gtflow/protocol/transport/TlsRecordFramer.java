package dev.gtflow.protocol.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.NotSslRecordException;
import org.jspecify.annotations.Nullable;

/**
 * Passes only whole TLS records to the {@code SslHandler}, and keeps a copy of a partial one. That
 * handler would keep the entire read buffer, which all sockets of a loop share.
 */
final class TlsRecordFramer extends ChannelInboundHandlerAdapter {
  /** Content type, legacy version and length (RFC 8446, section 5.1). */
  private static final int HEADER_BYTES = 5;

  private static final int LENGTH_OFFSET = 3;
  private static final int MAJOR_VERSION = 3;
  private static final int MAX_CONTENT_BYTES = (1 << 14) + 2048;

  private @Nullable ByteBuf partialRecord;

  int getAllocatedBytes() {
    return partialRecord == null ? 0 : partialRecord.capacity();
  }

  boolean hasPartialRecord() {
    return partialRecord != null;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    try {
      while (input.isReadable() && context.channel().isActive()) {
        int wholeBytes = partialRecord == null ? countWholeRecordBytes(input) : 0;
        if (wholeBytes > 0) {
          context.fireChannelRead(input.readRetainedSlice(wholeBytes));
        } else {
          continuePartialRecord(context, input);
        }
      }
    } finally {
      input.release();
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    if (partialRecord != null) {
      partialRecord.release();
      partialRecord = null;
    }
  }

  private void continuePartialRecord(ChannelHandlerContext context, ByteBuf input) {
    ByteBuf record = partialRecord != null ? partialRecord : context.alloc().ioBuffer(HEADER_BYTES);
    partialRecord = record;
    int expectedBytes = getExpectedBytes(record, 0);
    record.capacity(expectedBytes);
    record.writeBytes(input, Math.min(input.readableBytes(), record.writableBytes()));
    if (record.writerIndex() == getExpectedBytes(record, 0)) {
      partialRecord = null;
      context.fireChannelRead(record);
    }
  }

  private static int countWholeRecordBytes(ByteBuf input) {
    int index = input.readerIndex();
    while (index + getExpectedBytes(input, index) <= input.writerIndex()) {
      index += getExpectedBytes(input, index);
    }
    return index - input.readerIndex();
  }

  /** Returns the size of the record at {@code index}, or of its header while that is partial. */
  private static int getExpectedBytes(ByteBuf buffer, int index) {
    if (index + HEADER_BYTES > buffer.writerIndex()) {
      return HEADER_BYTES;
    }
    int contentBytes = buffer.getUnsignedShort(index + LENGTH_OFFSET);
    if (buffer.getByte(index + 1) != MAJOR_VERSION || contentBytes > MAX_CONTENT_BYTES) {
      throw new DecoderException(
          new NotSslRecordException("not a TLS record; check that both sides agree on TLS"));
    }
    return HEADER_BYTES + contentBytes;
  }
}
