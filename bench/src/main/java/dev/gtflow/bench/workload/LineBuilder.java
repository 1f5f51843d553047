package dev.gtflow.bench.workload;

import java.util.Arrays;

/** Formats one ASCII line without allocating. */
final class LineBuilder {
  private final byte[] bytes;
  private int length;

  LineBuilder(int capacity) {
    bytes = new byte[capacity];
  }

  byte[] getBytes() {
    return bytes;
  }

  int getLength() {
    return length;
  }

  void truncateTo(int newLength) {
    length = newLength;
  }

  LineBuilder appendChar(char character) {
    bytes[length++] = (byte) character;
    return this;
  }

  LineBuilder appendText(String text) {
    for (int index = 0; index < text.length(); index++) {
      appendChar(text.charAt(index));
    }
    return this;
  }

  void appendSpaces(int count) {
    Arrays.fill(bytes, length, length + count, (byte) ' ');
    length += count;
  }

  /** Appends a non-negative value of at most 18 digits, zero-padded to {@code minDigitCount}. */
  LineBuilder appendInteger(long value, int minDigitCount) {
    int digitCount = 1;
    for (long limit = 10; limit <= value; limit *= 10) {
      digitCount++;
    }
    int start = length;
    length += Math.max(digitCount, minDigitCount);
    long remainder = value;
    for (int index = length - 1; index >= start; index--) {
      bytes[index] = (byte) ('0' + remainder % 10);
      remainder /= 10;
    }
    return this;
  }

  LineBuilder appendIntegerField(long value) {
    return appendChar(',').appendInteger(value, 1);
  }

  LineBuilder appendDegreesField(int microdegrees) {
    return appendDecimalField(microdegrees, 1_000_000, 6);
  }

  LineBuilder appendTenthsField(int tenths) {
    return appendDecimalField(tenths, 10, 1);
  }

  private LineBuilder appendDecimalField(int value, int scale, int fractionDigitCount) {
    appendChar(',');
    if (value < 0) {
      appendChar('-');
    }
    int magnitude = Math.abs(value);
    return appendInteger(magnitude / scale, 1)
        .appendChar('.')
        .appendInteger(magnitude % scale, fractionDigitCount);
  }
}
