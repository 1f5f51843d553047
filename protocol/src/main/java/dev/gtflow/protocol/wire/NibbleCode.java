package dev.gtflow.protocol.wire;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * A four-bit code for data with few distinct byte values, such as numeric text. It halves such data
 * in about an eighth of zstd's time; see journal/sink-blocks.md.
 *
 * <p>An encoding consists of a tag, the 15 byte values that have a code, one little-endian word of
 * codes for each whole group of 16 bytes, the bytes that have the escape code, and the incomplete
 * group.
 */
final class NibbleCode {
  private static final VarHandle PAIR =
      MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int ESCAPE = 15;
  private static final int ALPHABET_BYTES = ESCAPE;

  /** Differs from the first byte of a zstd frame, which is 0x28 (RFC 8878). */
  private static final byte TAG = 1;

  private static final int HEADER_BYTES = 1 + ALPHABET_BYTES;
  private static final int GROUP_BYTES = 16;
  private static final long LOW_BITS = 0x1111111111111111L;

  private final byte[] alphabet = new byte[ALPHABET_BYTES];

  /** The two codes of each pair of bytes. */
  private final byte[] pairCodes = new byte[1 << Character.SIZE];

  /** Creates the code for the most frequent byte values of {@code sample}. */
  NibbleCode(Bytes sample) {
    byte[] codes = new byte[256];
    // The count is above the low byte, which is the value.
    long[] counts = new long[codes.length];
    Arrays.setAll(counts, value -> value);
    for (int index = sample.offset(); index < sample.end(); index++) {
      counts[sample.array()[index] & 0xFF] += 1 << Byte.SIZE;
    }
    Arrays.sort(counts);
    Arrays.fill(codes, (byte) ESCAPE);
    for (int code = 0; code < ALPHABET_BYTES; code++) {
      alphabet[code] = (byte) counts[counts.length - 1 - code];
      codes[alphabet[code] & 0xFF] = (byte) code;
    }
    for (int pair = 0; pair < pairCodes.length; pair += Long.BYTES) {
      long firstCodes = (long) WireWriter.LONG.get(codes, pair & 0xFF);
      WireWriter.LONG.set(pairCodes, pair, firstCodes | codes[pair >> 8] * 0x1010101010101010L);
    }
  }

  Bytes encode(Bytes source) {
    byte[] array = source.array();
    int groupCount = source.length() / GROUP_BYTES;
    int length = HEADER_BYTES + groupCount * Long.BYTES;
    byte[] target = new byte[length + groupCount / 4 + GROUP_BYTES];
    target[0] = TAG;
    System.arraycopy(alphabet, 0, target, 1, ALPHABET_BYTES);
    encodePairs(array, source.offset(), target, groupCount * Long.BYTES);
    for (int group = 0; group < groupCount; group++) {
      int start = source.offset() + group * GROUP_BYTES;
      long word = (long) WireWriter.LONG.get(target, HEADER_BYTES + group * Long.BYTES);
      for (long escapes = findEscapes(word); escapes != 0; escapes &= escapes - 1) {
        if (length + GROUP_BYTES > target.length) {
          target = Arrays.copyOf(target, 2 * target.length);
        }
        target[length++] = array[start + (Long.numberOfTrailingZeros(escapes) >> 2)];
      }
    }
    int tailLength = source.length() % GROUP_BYTES;
    System.arraycopy(array, source.end() - tailLength, target, length, tailLength);
    return new Bytes(target, 0, length + tailLength);
  }

  static boolean isEncoding(Bytes data) {
    return !data.isEmpty() && data.array()[data.offset()] == TAG;
  }

  /** Restores exactly {@code length} bytes, or throws {@link MalformedDataException}. */
  static Bytes decode(Bytes source, int length) {
    int groupCount = length / GROUP_BYTES;
    WireReader reader = new WireReader(source);
    char[] pairs = listPairs(reader.readRaw(HEADER_BYTES));
    Bytes words = reader.readRaw(groupCount * Long.BYTES);
    byte[] target = new byte[length];
    decodePairs(pairs, words, target);
    for (int group = 0; group < groupCount; group++) {
      int start = group * GROUP_BYTES;
      long word = (long) WireWriter.LONG.get(words.array(), words.offset() + group * Long.BYTES);
      for (long escapes = findEscapes(word); escapes != 0; escapes &= escapes - 1) {
        target[start + (Long.numberOfTrailingZeros(escapes) >> 2)] = (byte) reader.readByte();
      }
    }
    int tailLength = length % GROUP_BYTES;
    if (reader.getRemaining() != tailLength) {
      throw new MalformedDataException(
          "expected " + tailLength + " bytes after the last group, got " + reader.getRemaining());
    }
    reader.readRaw(tailLength).asByteBuffer().get(target, length - tailLength, tailLength);
    return Bytes.wrap(target);
  }

  private void encodePairs(byte[] array, int offset, byte[] target, int pairCount) {
    byte[] table = pairCodes;
    // Masking with the length lets the compiler drop the bounds check.
    int mask = table.length - 1;
    for (int index = 0; index < pairCount; index++) {
      target[HEADER_BYTES + index] = table[(char) PAIR.get(array, offset + 2 * index) & mask];
    }
  }

  private static void decodePairs(char[] pairs, Bytes codes, byte[] target) {
    byte[] array = codes.array();
    int offset = codes.offset();
    int length = codes.length();
    int mask = pairs.length - 1;
    for (int index = 0; index < length; index++) {
      PAIR.set(target, 2 * index, pairs[array[offset + index] & mask]);
    }
  }

  /** Returns the lowest bit of each escape code in {@code word}. */
  private static long findEscapes(long word) {
    long halves = word & (word >>> 2);
    return halves & (halves >>> 1) & LOW_BITS;
  }

  /**
   * Returns the two bytes for each pair of codes. It reads {@code header} in place, because JDK
   * 17's optimizing compiler made the first pair zero when this read a copy; see
   * journal/bug-compiled-decoder-returns-zeros.md.
   */
  private static char[] listPairs(Bytes header) {
    char[] pairs = new char[256];
    for (int pair = 0; pair < pairs.length; pair++) {
      pairs[pair] =
          (char) (getValue(header, pair & 0xF) | getValue(header, pair >> 4) << Byte.SIZE);
    }
    return pairs;
  }

  /** The escape code gets the tag, which the escaped byte then replaces. */
  private static int getValue(Bytes header, int code) {
    return header.array()[header.offset() + (code + 1) % HEADER_BYTES] & 0xFF;
  }
}
