package dev.gtflow.api.text;

import dev.gtflow.api.codec.Text;

/** Any bytes. The value is their range in the array: the offset above the length. */
record TextSyntax() implements FieldSyntax {
  static long packRange(int offset, int length) {
    return ((long) offset << Integer.SIZE) | length;
  }

  static int findFieldEnd(byte[] array, int position, int lineEnd, char delimiter) {
    int end = position;
    while (end < lineEnd && array[end] != delimiter) {
      end++;
    }
    return end;
  }

  static Text trimSpaces(byte[] array, int fieldStart, int fieldEnd) {
    int start = fieldStart;
    int end = fieldEnd;
    while (start < end && array[start] == ' ') {
      start++;
    }
    while (start < end && array[end - 1] == ' ') {
      end--;
    }
    return Text.wrap(array, start, end - start);
  }

  @Override
  public long parseScalar(Text field) {
    return packRange(field.getOffset(), field.getLength());
  }

  @Override
  public int parseWords(Slot slot, int position, byte[] array, int lineEnd, long[] values) {

    int end = findFieldEnd(array, position, lineEnd, slot.delimiter());
    return slot.finishField(
        parseScalar(trimSpaces(array, position, end)), end, array, lineEnd, values);
  }
}
