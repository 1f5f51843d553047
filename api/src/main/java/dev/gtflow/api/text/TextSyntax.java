package dev.gtflow.api.text;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.codec.TextBatch;

/** Any bytes. The value is their range in the array: the offset above the length. */
record TextSyntax() implements FieldSyntax {
  static long packRange(long offset, long length) {
    return (offset << Integer.SIZE) | length;
  }

  static int findFieldStart(byte[] array, int lineStart, int fieldEnd, char delimiter) {
    int start = fieldEnd;
    while (start > lineStart && array[start - 1] != delimiter) {
      start--;
    }
    return start;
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
      int end = (int) scanner.fieldEnds[line];
      int start = findFieldStart(batch.getArray(), batch.getStart(line), end, scanner.delimiter);
      if (end >= batch.getStart(line)) {
        scanner.values[line] = parseScalar(trimSpaces(batch.getArray(), start, end));
      }
      scanner.positions[line] = start - 1L;
      scanner.mismatches[line] = 0;
    }
  }
}
