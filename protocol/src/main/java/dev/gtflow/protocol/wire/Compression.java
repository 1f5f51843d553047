package dev.gtflow.protocol.wire;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;

/** Compresses record batches with zstd, or with a {@link NibbleCode} where that suffices. */
public final class Compression {
  /** Faster levels skip entropy coding, which is most of the gain on numeric text. */
  private static final int LEVEL = 1;

  private static final int SAMPLE_BYTES = 4096;

  /** How much larger than zstd's result the four-bit code's may be. */
  private static final double MAX_SIZE_RATIO = 1.3;

  private Compression() {}

  public static Bytes compress(Bytes source) {
    byte[] target = new byte[(int) Zstd.compressBound(source.length())];
    long length =
        Zstd.compressByteArray(
            target, 0, target.length, source.array(), source.offset(), source.length(), LEVEL);
    return new Bytes(target, 0, (int) length);
  }

  /**
   * Compresses a large block with the cheapest method that does well on a sample of it. The result
   * retains at most twice its length.
   */
  public static Bytes compressBlock(Bytes source) {
    Bytes sample = source.slice(0, Math.min(source.length(), SAMPLE_BYTES));
    NibbleCode code = new NibbleCode(sample);
    Bytes encodedSample = code.encode(sample);
    if (isNearlyHalved(sample, encodedSample)
        && encodedSample.length() <= MAX_SIZE_RATIO * compress(sample).length()) {
      Bytes encoded = code.encode(source);
      if (isNearlyHalved(source, encoded)) {
        return encoded.compact();
      }
    }
    return compress(source).compact();
  }

  private static boolean isNearlyHalved(Bytes source, Bytes encoded) {
    return encoded.length() <= source.length() / 3 * 2;
  }

  /** Restores exactly {@code length} bytes, or throws {@link MalformedDataException}. */
  public static Bytes decompress(Bytes source, int length) {
    if (NibbleCode.isEncoding(source)) {
      return NibbleCode.decode(source, length);
    }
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
