package dev.gtflow.protocol.transport;

import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.MalformedDataException;
import dev.gtflow.protocol.wire.WireReader;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/** Splits a byte stream into frames: a 4-byte length, a 4-byte CRC32C, and the content. */
final class FrameDecoder {
  static final int HEADER_BYTES = 8;

  private final byte[] header = new byte[HEADER_BYTES];
  private byte @Nullable [] content;
  private int filledBytes;
  private int expectedChecksum;

  /** Consumes input up to the end of one frame. Returns null if it needs more. */
  @Nullable Bytes decodeFrame(ByteBuf input, int maxFrameBytes) {
    if (content == null) {
      if (!fillArray(header, input)) {
        return null;
      }
      WireReader reader = new WireReader(Bytes.wrap(header));
      int length = reader.readInt();
      expectedChecksum = reader.readInt();
      if (length <= 0 || length > maxFrameBytes) {
        throw new MalformedDataException(
            "frame length "
                + length
                + " is outside 1 to "
                + maxFrameBytes
                + "; check the port, and that both sides agree on TLS");
      }
      content = new byte[length];
    }
    if (!fillArray(content, input)) {
      return null;
    }
    Bytes frame = Bytes.wrap(content);
    content = null;
    if (frame.computeChecksum() != expectedChecksum) {
      throw new MalformedDataException(
          "checksum mismatch in a frame of " + frame.length() + " bytes");
    }
    return frame;
  }

  private boolean fillArray(byte[] target, ByteBuf input) {
    int length = Math.min(target.length - filledBytes, input.readableBytes());
    input.readBytes(target, filledBytes, length);
    filledBytes += length;
    if (filledBytes < target.length) {
      return false;
    }
    filledBytes = 0;
    return true;
  }
}
