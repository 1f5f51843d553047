package dev.gtflow.api.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;

/**
 * Converts between bytes and strings so that different inputs stay different. Each byte of a
 * malformed sequence becomes one of the unpaired surrogates U+DC80 to U+DCFF, as in Python's {@code
 * surrogateescape}. The JDK alone would replace them all by U+FFFD.
 */
public final class Utf8 {
  private static final int ESCAPE_BASE = 0xDC00;
  private static final char REPLACEMENT_CHARACTER = 0xFFFD;

  /** Beyond this, the JDK's vectorized search for non-ASCII bytes repays its call. */
  private static final int MAX_SCANNED_LENGTH = 64;

  private Utf8() {}

  /** Returns the index of the first unpaired surrogate from {@code fromIndex} on, or -1. */
  public static int findUnpairedSurrogate(String value, int fromIndex) {
    return CompactStrings.isLatin1(value) ? -1 : searchUnpairedSurrogate(value, fromIndex);
  }

  /**
   * Returns up to eight characters from {@code fromIndex} on as a little-endian word. It is
   * negative if any of them is not ASCII, or if the string has a character above U+00FF.
   */
  public static long packAscii(String value, int fromIndex) {
    if (!CompactStrings.isLatin1(value)) {
      return -1;
    }
    byte[] bytes = CompactStrings.getLatin1Bytes(value);
    int length = bytes.length - fromIndex;
    long word =
        length >= Long.BYTES
            ? Words.getWord(bytes, fromIndex)
            : length > 0 ? Words.getPartialWord(bytes, fromIndex, length) : 0;
    return (word & Words.HIGH_BITS) == 0 ? word : -1;
  }

  /** Returns whether no byte of a range has its high bit set. */
  public static boolean isAscii(byte[] array, int offset, int length) {
    if (length < Long.BYTES) {
      return (Words.getPartialWord(array, offset, length) & Words.HIGH_BITS) == 0;
    }
    int lastWord = offset + length - Long.BYTES;
    long bits = Words.getWord(array, offset) | Words.getWord(array, lastWord);
    for (int position = offset + Long.BYTES; position < lastWord; position += Long.BYTES) {
      bits |= Words.getWord(array, position);
    }
    return (bits & Words.HIGH_BITS) == 0;
  }

  private static int searchUnpairedSurrogate(String value, int fromIndex) {
    for (int index = fromIndex; index < value.length(); index++) {
      if (Character.isSurrogate(value.charAt(index))
          && Character.isBmpCodePoint(value.codePointAt(index))
          && Character.isBmpCodePoint(value.codePointBefore(index + 1))) {
        return index;
      }
    }
    return -1;
  }

  @SuppressWarnings(
      "deprecation") // This constructor is right for ASCII, and small enough to inline.
  static String decode(byte[] array, int offset, int length) {
    return length <= MAX_SCANNED_LENGTH && isAscii(array, offset, length)
        ? new String(array, 0, offset, length)
        : decodeAny(array, offset, length);
  }

  private static String decodeAny(byte[] array, int offset, int length) {
    String value = new String(array, offset, length, UTF_8);
    return value.indexOf(REPLACEMENT_CHARACTER) < 0
        ? value
        : decodeWithEscapes(array, offset, length);
  }

  static byte[] encode(String value) {
    return findUnpairedSurrogate(value, 0) < 0 ? value.getBytes(UTF_8) : encodeWithEscapes(value);
  }

  private static String decodeWithEscapes(byte[] array, int offset, int length) {
    CharsetDecoder decoder = UTF_8.newDecoder();
    ByteBuffer bytes = ByteBuffer.wrap(array, offset, length);
    CharBuffer characters = CharBuffer.allocate(length);
    while (decoder.decode(bytes, characters, /* endOfInput= */ true).isError()) {
      characters.put((char) (ESCAPE_BASE + Byte.toUnsignedInt(bytes.get())));
    }
    return characters.flip().toString();
  }

  private static byte[] encodeWithEscapes(String value) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    int start = 0;
    for (int index = findUnpairedSurrogate(value, 0);
        index >= 0;
        index = searchUnpairedSurrogate(value, start)) {
      int escapedByte = value.charAt(index) - ESCAPE_BASE;
      if (escapedByte < 0x80 || escapedByte > 0xFF) {
        throw new CodecException(
            "cannot encode the unpaired surrogate U+%04X at index %d of a string; was it cut within a character?"
                .formatted((int) value.charAt(index), index));
      }
      bytes.writeBytes(value.substring(start, index).getBytes(UTF_8));
      bytes.write(escapedByte);
      start = index + 1;
    }
    bytes.writeBytes(value.substring(start).getBytes(UTF_8));
    return bytes.toByteArray();
  }
}
