package dev.gtflow.protocol.transport;

import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.MalformedDataException;
import dev.gtflow.protocol.wire.WireReader;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Splits a byte stream into frames: a 4-byte length, a 4-byte CRC32C, and the content. */
final class FrameDecoder {
  static final int HEADER_BYTES = 8;

  /** A frame that is not preallocated is collected in chunks of this size, and then copied. */
  static final int CHUNK_BYTES = 8 << 10;

  private final IntSupplier preallocationBytes;
  private final byte[] header = new byte[HEADER_BYTES];
  private final ArrayList<Bytes> fullChunks = new ArrayList<>(0);

  /** The array that is being filled: the header, or a chunk of the content. */
  private byte[] target = header;

  private int filledBytes;
  private int frameBytes;
  private int allocatedBytes;
  private int expectedChecksum;
  private boolean hasChecksums = true;

  /** A frame of at most {@code preallocationBytes} is allocated before its content arrives. */
  FrameDecoder(IntSupplier preallocationBytes) {
    this.preallocationBytes = preallocationBytes;
  }

  /** Ignores the checksum field of later frames. */
  void disableChecksums() {
    hasChecksums = false;
  }

  /** Returns the memory that the partial frame holds. */
  int getAllocatedBytes() {
    return allocatedBytes;
  }

  /** Consumes input up to the end of one frame. Returns null if it needs more. */
  @Nullable Bytes decodeFrame(ByteBuf input, int maxFrameBytes) {
    while (fillTarget(input)) {
      if (allocatedBytes == 0) {
        parseHeader(maxFrameBytes);
        boolean isPreallocated =
            frameBytes <= input.readableBytes() || frameBytes <= preallocationBytes.getAsInt();
        allocateChunk(isPreallocated ? frameBytes : CHUNK_BYTES);
      } else if (allocatedBytes < frameBytes) {
        fullChunks.add(Bytes.wrap(target));
        allocateChunk(CHUNK_BYTES);
      } else {
        return finishFrame();
      }
    }
    return null;
  }

  void dropPartialFrame() {
    fullChunks.clear();
    fullChunks.trimToSize();
    target = header;
    filledBytes = 0;
    allocatedBytes = 0;
  }

  private void parseHeader(int maxFrameBytes) {
    WireReader reader = new WireReader(Bytes.wrap(header));
    frameBytes = reader.readFixedInt();
    expectedChecksum = reader.readFixedInt();
    if (frameBytes <= 0 || frameBytes > maxFrameBytes) {
      throw new MalformedDataException(
          "frame length "
              + frameBytes
              + " is outside 1 to "
              + maxFrameBytes
              + "; check the port, and that both sides agree on TLS");
    }
  }

  private void allocateChunk(int maxBytes) {
    target = new byte[Math.min(maxBytes, frameBytes - allocatedBytes)];
    allocatedBytes += target.length;
  }

  private Bytes finishFrame() {
    Bytes frame = Bytes.wrap(target);
    if (!fullChunks.isEmpty()) {
      fullChunks.add(frame);
      frame = Bytes.concatenate(fullChunks);
    }
    dropPartialFrame();
    if (hasChecksums && frame.computeChecksum() != expectedChecksum) {
      throw new MalformedDataException(
          "checksum mismatch in a frame of " + frame.length() + " bytes");
    }
    return frame;
  }

  private boolean fillTarget(ByteBuf input) {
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
