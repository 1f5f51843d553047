package dev.gtflow.examples.fleet;

import dev.gtflow.api.codec.Text;

/** The limits that JSON's types do not express. They equal those of the delimited lines. */
final class JsonFields {
  static final long MAX_18_DIGITS = 999_999_999_999_999_999L;

  private static final int MAX_IDENTIFIER_LENGTH = 32;
  private static final boolean[] IS_IDENTIFIER_BYTE = new boolean[256];

  static {
    for (int next = 0; next <= Byte.MAX_VALUE; next++) {
      IS_IDENTIFIER_BYTE[next] = Character.isLetterOrDigit(next) || next == '_' || next == '-';
    }
  }

  private JsonFields() {}

  static boolean isIdentifier(Text text) {
    boolean isValid = text.getLength() > 0 && text.getLength() <= MAX_IDENTIFIER_LENGTH;
    byte[] array = text.getArray();
    int end = text.getOffset() + text.getLength();
    for (int index = text.getOffset(); index < end; index++) {
      isValid &= IS_IDENTIFIER_BYTE[array[index] & 0xFF];
    }
    return isValid;
  }

  static boolean isUnsigned(long value, long maximum) {
    return value >= 0 && value <= maximum;
  }
}
