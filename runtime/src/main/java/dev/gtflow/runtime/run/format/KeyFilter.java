package dev.gtflow.runtime.run.format;

import java.util.zip.CRC32C;

/**
 * A blocked Bloom filter of keys and subkeys, with about 1% false positives. A probe touches one
 * cache line. The hash functions are part of the stored format.
 */
public final class KeyFilter {
  static final int BITS_PER_KEY = 10;

  private static final int BLOCK_WORD_COUNT = 8;
  private static final int BLOCK_BITS = BLOCK_WORD_COUNT * Long.SIZE;
  private static final int PROBE_COUNT = 6;
  private static final int PROBE_BITS = 9;
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private KeyFilter() {}

  /** The keys of one filter have similar routing hashes, so a second hash supplies most bits. */
  public static long computeFingerprint(long routingHash, byte[] key, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(key, offset, length);
    return mixBits(mixBits(routingHash << Integer.SIZE | checksum.getValue()));
  }

  static long computeFingerprint(long keyFingerprint, Position position) {
    CRC32C checksum = new CRC32C();
    checksum.update(position.bytes, 0, position.length);
    return mixBits(mixBits(keyFingerprint + checksum.getValue() + 1));
  }

  static long[] buildWords(long[] fingerprints, int keyCount) {
    long[] words =
        new long[(keyCount * BITS_PER_KEY + BLOCK_BITS - 1) / BLOCK_BITS * BLOCK_WORD_COUNT];
    for (int i = 0; i < keyCount; i++) {
      int start = findBlockStart(words, fingerprints[i]);
      long bits = mixBits(fingerprints[i]);
      for (int probe = 0; probe < PROBE_COUNT; probe++, bits >>>= PROBE_BITS) {
        words[start + (int) (bits & (BLOCK_BITS - 1)) / Long.SIZE] |= 1L << bits;
      }
    }
    return words;
  }

  static boolean mayContain(long[] words, long fingerprint) {
    int start = findBlockStart(words, fingerprint);
    long bits = mixBits(fingerprint);
    for (int probe = 0; probe < PROBE_COUNT; probe++, bits >>>= PROBE_BITS) {
      if ((words[start + (int) (bits & (BLOCK_BITS - 1)) / Long.SIZE] & (1L << bits)) == 0) {
        return false;
      }
    }
    return true;
  }

  static long mixBits(long value) {
    long product = (value ^ (value >>> 32)) * MULTIPLIER;
    return product ^ (product >>> 29);
  }

  private static int findBlockStart(long[] words, long fingerprint) {
    long blockCount = words.length / BLOCK_WORD_COUNT;
    return (int) (((fingerprint >>> Integer.SIZE) * blockCount) >>> Integer.SIZE)
        * BLOCK_WORD_COUNT;
  }
}
