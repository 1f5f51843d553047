package dev.gtflow.api.text;

import dev.gtflow.api.codec.Text;

/** One kind of field, with a scalar parser that defines it and a faster one for its usual form. */
interface FieldSyntax {
  /** The result of {@link #parseScalar} for an invalid field. */
  long INVALID = Long.MIN_VALUE;

  /** The position after a field that {@link #parseWords} does not cover. */
  int NO_MATCH = -1;

  /** How far {@link #parseWords} may read beyond both its position and the line's end. */
  int MAX_OVERRUN_BYTES = 1 + 2 * Long.BYTES;

  static boolean isMatch(int position) {
    return position >= 0;
  }

  /** Returns the value of a field without surrounding spaces, or {@link #INVALID}. */
  long parseScalar(Text field);

  /**
   * Parses the field at {@code position} eight bytes at a time, stores its value, and returns the
   * next field's position or {@link #NO_MATCH}.
   */
  int parseWords(Slot slot, int position, byte[] array, int lineEnd, long[] values);

  /**
   * A field's index in its format. Only the last field checks for the line's end: if an earlier one
   * overran it, the last cannot end there.
   */
  record Slot(int index, char delimiter, boolean isLast) {
    /** Limits the length of a run of characters at {@code position} to the line. */
    int clampLength(int length, int position, int lineEnd) {
      return isLast ? Math.min(length, lineEnd - position) : length;
    }

    boolean isFieldEnd(int position, byte[] array, int lineEnd) {
      return isLast ? position == lineEnd : array[position] == delimiter;
    }

    /** Stores {@code value} and returns the next position, if the field ends at {@code end}. */
    int finishField(long value, int end, byte[] array, int lineEnd, long[] values) {
      values[index] = value;
      return isFieldEnd(end, array, lineEnd) ? end + 1 : NO_MATCH;
    }
  }
}
