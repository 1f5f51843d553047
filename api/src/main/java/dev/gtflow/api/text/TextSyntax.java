package dev.gtflow.api.text;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.codec.TextBatch;

/** Any bytes. The value is their range in the array: the offset above the length. */
record TextSyntax() implements FieldSyntax {
  static long packRange(long offset, long length) {
    return (offset << Integer.SIZE) | length;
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
  public void parseColumn(ColumnScanner scanner) {
    TextBatch batch = scanner.getBatch();
    for (int line = 0; line < batch.getSize(); line++) {
      int start = (int) scanner.positions[line];
      if (start <= batch.getEnd(line)) {
        int end = findFieldEnd(batch.getArray(), start, batch.getEnd(line), scanner.delimiter);
        scanner.values[line] = parseScalar(trimSpaces(batch.getArray(), start, end));
        scanner.positions[line] = end;
      }
    }
  }
}
