package dev.gtflow.bench.check;

import java.nio.charset.StandardCharsets;

/**
 * Reads the comma-separated fields of a line from left to right. An invalid field yields an
 * arbitrary value and makes {@link #isValidLine} false.
 */
final class FieldScanner {
  private static final int MAX_IDENTIFIER_LENGTH = 32;

  private final byte[] bytes;
  private final int end;
  private int position;
  private boolean isValid = true;

  FieldScanner(byte[] bytes, int offset, int length) {
    this.bytes = bytes;
    this.position = offset;
    this.end = offset + length;
  }

  /** Returns whether every field read was valid, and the last one ended the line. */
  boolean isValidLine() {
    return isValid && position == end + 1;
  }

  String readIdentifier() {
    skipSpaces();
    int start = position;
    while (isIdentifierCharacter(peekByte())) {
      position++;
    }
    int length = position - start;
    endField(length >= 1 && length <= MAX_IDENTIFIER_LENGTH);
    return isValid ? new String(bytes, start, length, StandardCharsets.ISO_8859_1) : "";
  }

  long readInteger(int maxDigitCount) {
    skipSpaces();
    long value = readDigits(maxDigitCount);
    endField(true);
    return value;
  }

  boolean readFlag() {
    long value = readInteger(1);
    isValid &= value <= 1;
    return value == 1;
  }

  long readMicrodegrees(int maxDegrees) {
    long value = readDecimal(6);
    isValid &= Math.abs(value) <= maxDegrees * 1_000_000L;
    return value;
  }

  long readTenths() {
    return readDecimal(1);
  }

  long readOptionalTenths(long defaultValue) {
    skipSpaces();
    if (peekByte() != ',') {
      return readTenths();
    }
    endField(true);
    return defaultValue;
  }

  private long readDecimal(int scaleDigitCount) {
    skipSpaces();
    boolean isNegative = skipByte('-');
    long magnitude = readDigits(4);
    if (skipByte('.')) {
      isValid &= isDigit(peekByte());
    }
    for (int index = 0; index < scaleDigitCount; index++) {
      magnitude = magnitude * 10 + (isDigit(peekByte()) ? bytes[position++] - '0' : 0);
    }
    while (isDigit(peekByte())) {
      position++;
    }
    endField(true);
    return isNegative ? -magnitude : magnitude;
  }

  private long readDigits(int maxDigitCount) {
    int index = position;
    long value = 0;
    for (; index < end && isDigit(bytes[index]); index++) {
      value = value * 10 + bytes[index] - '0';
    }
    isValid &= index > position && index - position <= maxDigitCount;
    position = index;
    return value;
  }

  private void endField(boolean isValidValue) {
    skipSpaces();
    isValid &= isValidValue && skipByte(',');
  }

  private void skipSpaces() {
    while (peekByte() == ' ') {
      position++;
    }
  }

  private boolean skipByte(char expected) {
    boolean isMatch = peekByte() == expected;
    position += isMatch ? 1 : 0;
    return isMatch;
  }

  /** The end of the line reads as a comma, so that the last field ends like the others. */
  private int peekByte() {
    return position < end ? bytes[position] : ',';
  }

  private static boolean isDigit(int character) {
    return character >= '0' && character <= '9';
  }

  private static boolean isIdentifierCharacter(int character) {
    return isDigit(character)
        || (character >= 'A' && character <= 'Z')
        || (character >= 'a' && character <= 'z')
        || character == '_'
        || character == '-';
  }
}
