package dev.gtflow.kafka;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import dev.gtflow.protocol.wire.Bytes;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.GZIPInputStream;
import org.apache.kafka.common.compress.Lz4BlockInputStream;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.xerial.snappy.Snappy;
import org.xerial.snappy.SnappyCodec;

/**
 * Expands batches into one reused buffer. Kafka's own streams for zstd and Snappy allocate whatever
 * size the input declares, so these use the block functions.
 */
final class Decompressor {
  private static final int INITIAL_BYTES = 64 << 10;
  private static final int GZIP_INPUT_BYTES = 8 << 10;

  /** Holds one buffer for each of LZ4's four block sizes, up to 4 MiB. */
  private final BufferSupplier lz4Buffers = BufferSupplier.create();

  private byte[] buffer = {};

  /**
   * Returns a view that is valid until the next call.
   *
   * @throws RecordTooLargeException if the result would exceed {@code maxBytes}
   */
  Bytes decompress(CompressionType type, Bytes input, int maxBytes) throws IOException {
    int length =
        switch (type) {
          case NONE -> input.length();
          case GZIP ->
              readStream(
                  new GZIPInputStream(
                      new ByteArrayInputStream(input.array(), input.offset(), input.length()),
                      GZIP_INPUT_BYTES),
                  maxBytes);
          case LZ4 ->
              readStream(
                  new Lz4BlockInputStream(input.asByteBuffer().slice(), lz4Buffers, false),
                  maxBytes);
          case SNAPPY -> readSnappy(input, maxBytes);
          case ZSTD -> readZstd(input, maxBytes);
        };
    checkLength(length, maxBytes);
    return type == CompressionType.NONE ? input : new Bytes(buffer, 0, length);
  }

  private int readStream(InputStream stream, int maxBytes) throws IOException {
    try (stream) {
      int length = 0;
      do {
        growBuffer(length + 1L, maxBytes + 1);
        length += stream.readNBytes(buffer, length, buffer.length - length);
      } while (length == buffer.length && length <= maxBytes);
      return length;
    }
  }

  /** The Java client frames its blocks, and librdkafka sends a single one without a frame. */
  private int readSnappy(Bytes input, int maxBytes) throws IOException {
    int headerBytes = SnappyCodec.headerSize();
    if (input.length() < headerBytes
        || !SnappyCodec.hasMagicHeaderPrefix(input.slice(0, headerBytes).toArray())) {
      return readSnappyBlock(input, 0, maxBytes);
    }
    int length = 0;
    ByteBuffer blocks = input.asByteBuffer().slice().position(headerBytes);
    while (blocks.hasRemaining()) {
      int blockBytes = blocks.getInt();
      length += readSnappyBlock(input.slice(blocks.position(), blockBytes), length, maxBytes);
      blocks.position(blocks.position() + blockBytes);
    }
    return length;
  }

  private int readSnappyBlock(Bytes block, int offset, int maxBytes) throws IOException {
    int length = Snappy.uncompressedLength(block.array(), block.offset(), block.length());
    growBuffer(offset + Integer.toUnsignedLong(length), maxBytes);
    return Snappy.uncompress(block.array(), block.offset(), block.length(), buffer, offset);
  }

  /** The Java client's frames do not state their size. */
  private int readZstd(Bytes input, int maxBytes) throws IOException {
    growBuffer(1, maxBytes);
    while (true) {
      try {
        return (int)
            Zstd.decompressByteArray(
                buffer, 0, buffer.length, input.array(), input.offset(), input.length());
      } catch (ZstdException e) {
        if (e.getErrorCode() != Zstd.errDstSizeTooSmall()) {
          throw new IOException(e.getMessage(), e);
        }
        growBuffer(buffer.length + 1L, maxBytes);
      }
    }
  }

  private void growBuffer(long minBytes, int maxBytes) {
    checkLength(minBytes, maxBytes);
    if (minBytes > buffer.length) {
      long length = Math.max(minBytes, Math.max(INITIAL_BYTES, 2L * buffer.length));
      buffer = Arrays.copyOf(buffer, (int) Math.min(length, maxBytes));
    }
  }

  private static void checkLength(long length, int maxBytes) {
    if (length > maxBytes) {
      throw BatchDecoder.createSizeError();
    }
  }
}
