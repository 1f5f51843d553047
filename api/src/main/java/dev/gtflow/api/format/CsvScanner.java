package dev.gtflow.api.format;

import static dev.gtflow.api.codec.Words.LOW_BITS;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.codec.Words;

/** A cursor over the fields of one RFC 4180 row, which may end with a line terminator. */
final class CsvScanner {
  private final byte[] array;
  private final int end;
  private final int delimiter;
  private final boolean isPadded;
  private int position;
  private int fieldCount;
  private int fieldStart;
  private int fieldEnd;
  private boolean hasEscapes;

  /** If {@code isPadded}, spaces around a field and outside its quotes are not part of it. */
  CsvScanner(Text row, int delimiter, boolean isPadded) {
    this.isPadded = isPadded && delimiter != ' ';
    this.delimiter = delimiter;
    array = row.getArray();
    position = row.getOffset();
    int length = row.getLength();
    if (length > 0 && row.getByte(length - 1) == '\n') {
      length -= length > 1 && row.getByte(length - 2) == '\r' ? 2 : 1;
    }
    end = position + length;
  }

  boolean hasField() {
    return position <= end;
  }

  void advanceField() {
    fieldCount++;
    hasEscapes = false;
    skipPadding();
    if (position < end && array[position] == '"') {
      fieldStart = position + 1;
      fieldEnd = findClosingQuote();
      position = fieldEnd + 1;
      skipPadding();
      if (position < end && array[position] != delimiter) {
        throw createSyntaxError("continues after its closing quote");
      }
      position++;
    } else {
      fieldStart = position;
      fieldEnd = findDelimiter();
      position = fieldEnd + 1;
      while (isPadded && fieldEnd > fieldStart && array[fieldEnd - 1] == ' ') {
        fieldEnd--;
      }
    }
  }

  /** Returns the array index of the current field, after its opening quote. */
  int getFieldStart() {
    return fieldStart;
  }

  int getFieldEnd() {
    return fieldEnd;
  }

  boolean hasEscapes() {
    return hasEscapes;
  }

  /** Returns the current field without its quotes and escapes. */
  Text getField() {
    if (!hasEscapes) {
      return Text.wrap(array, fieldStart, fieldEnd - fieldStart);
    }
    byte[] content = new byte[fieldEnd - fieldStart];
    int length = 0;
    for (int index = fieldStart; index < fieldEnd; index += array[index] == '"' ? 2 : 1) {
      content[length++] = array[index];
    }
    return Text.wrap(content, 0, length);
  }

  private void skipPadding() {
    while (isPadded && position < end && array[position] == ' ') {
      position++;
    }
  }

  private int findDelimiter() {
    int index = skipOrdinaryBytes(fieldStart);
    for (; index < end && array[index] != delimiter; index = skipOrdinaryBytes(index + 1)) {
      byte next = array[index];
      if (next == '"' || next == '\r' || next == '\n') {
        throw createSyntaxError(
            "contains "
                + (next == '"' ? "a quote" : "CR or LF")
                + ", but does not begin with a quote");
      }
    }
    return Math.min(index, end);
  }

  /** Stops at or before the next delimiter, or byte up to a quote, unless that is past the end. */
  private int skipOrdinaryBytes(int start) {
    int index = start;
    for (; index < end && index <= array.length - Long.BYTES; index += Long.BYTES) {
      long word = Words.getWord(array, index);
      long marks =
          (((word ^ (delimiter * LOW_BITS)) - LOW_BITS) | (word - ('"' + 1) * LOW_BITS))
              & ~word
              & Words.HIGH_BITS;
      if (marks != 0) {
        return index + (Long.numberOfTrailingZeros(marks) >>> 3);
      }
    }
    return index;
  }

  private int findClosingQuote() {
    int index = Words.findByte(array, fieldStart, end, '"');
    while (index + 1 < end && array[index + 1] == '"') {
      hasEscapes = true;
      index = Words.findByte(array, index + 2, end, '"');
    }
    if (index == end) {
      throw createSyntaxError("has no closing quote");
    }
    return index;
  }

  private InvalidRecordException createSyntaxError(String problem) {
    return new InvalidRecordException("column " + fieldCount + " " + problem);
  }
}
