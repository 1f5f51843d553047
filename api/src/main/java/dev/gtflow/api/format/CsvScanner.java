package dev.gtflow.api.format;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Text;

/** A cursor over the fields of one RFC 4180 row, which may end with a line terminator. */
final class CsvScanner {
  private final byte[] array;
  private final int end;
  private final int delimiter;
  private int position;
  private int fieldCount;

  CsvScanner(Text row, int delimiter) {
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

  /** Returns the next field without its quotes. */
  Text readField() {
    fieldCount++;
    return position < end && array[position] == '"' ? readQuotedField() : readUnquotedField();
  }

  private Text readUnquotedField() {
    int start = position;
    int index = start;
    for (; index < end && array[index] != delimiter; index++) {
      byte next = array[index];
      if (next <= '"' && (next == '"' || next == '\r' || next == '\n')) {
        throw createSyntaxError(
            "contains "
                + (next == '"' ? "a quote" : "CR or LF")
                + ", but does not begin with a quote");
      }
    }
    position = index + 1;
    return Text.wrap(array, start, index - start);
  }

  private Text readQuotedField() {
    Text field = readQuotedRun();
    if (position < end && array[position] == '"') {
      Encoder content = new Encoder();
      Codecs.TEXT.writeRecord(content, field);
      while (position < end && array[position] == '"') {
        content.writeRaw(array, position, 1);
        Codecs.TEXT.writeRecord(content, readQuotedRun());
      }
      field = Text.wrap(content.getArray(), 0, content.getLength());
    }
    if (position < end && array[position] != delimiter) {
      throw createSyntaxError("continues after its closing quote");
    }
    position++;
    return field;
  }

  /** Consumes the current quote and the next one, and returns what is between them. */
  private Text readQuotedRun() {
    int start = position + 1;
    int index = start;
    while (index < end && array[index] != '"') {
      index++;
    }
    if (index == end) {
      throw createSyntaxError("has no closing quote");
    }
    position = index + 1;
    return Text.wrap(array, start, index - start);
  }

  private InvalidRecordException createSyntaxError(String problem) {
    return new InvalidRecordException("column " + fieldCount + " " + problem);
  }
}
