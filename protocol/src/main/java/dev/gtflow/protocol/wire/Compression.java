package dev.gtflow.protocol.wire;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;

/** Compresses record batches with zstd. */
public final class Compression {
  /** Faster levels skip entropy coding, which is most of the gain on numeric text. */
  private static final int LEVEL = 1;

  private Compression() {}

  public static Bytes compress(Bytes source) {
    byte[] target = new byte[(int) Zstd.compressBound(source.length())];
    long length =
        Zstd.compressByteArray(
            target, 0, target.length, source.array(), source.offset(), source.length(), LEVEL);
    return new Bytes(target, 0, (int) length);
  }

  /** Restores exactly {@code length} bytes, or throws {@link MalformedDataException}. */
  public static Bytes decompress(Bytes source, int length) {
    byte[] target = new byte[length];
    long actualLength;
    try {
      actualLength =
          Zstd.decompressByteArray(
              target, 0, length, source.array(), source.offset(), source.length());
    } catch (ZstdException e) {
      throw new MalformedDataException("cannot decompress " + length + " bytes: " + e.getMessage());
    }
    if (actualLength != length) {
      throw new MalformedDataException(
          "expected " + length + " decompressed bytes, got " + actualLength);
    }
    return Bytes.wrap(target);
  }
}
