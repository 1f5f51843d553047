package dev.gtflow.client;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.codec.Words;
import dev.gtflow.protocol.wire.RecordCursor;

/**
 * Joins the lines of a CSV row whose quoted fields contain line breaks.
 *
 * <p>A quote that is never properly closed must not hide the rows after it. The lines that it would
 * have joined are then passed on singly, so that only the malformed ones become dead letters.
 */
final class CsvRowJoiner implements LineSplitter.LineVisitor {
  private static final Text LF = Text.of("\n");
  private static final Text CRLF = Text.of("\r\n");

  /** The state of the quotes at the end of a line. */
  private enum Quoting {
    CLOSED,
    OPEN,
    MALFORMED
  }

  private final int delimiter;
  private final RecordSplitter.RecordConsumer consumer;

  /** The lines of an incomplete row, with their terminators. */
  private final Encoder pendingLines = new Encoder();

  private long firstLineNumber;

  CsvRowJoiner(int delimiter, RecordSplitter.RecordConsumer consumer) {
    this.delimiter = delimiter;
    this.consumer = consumer;
  }

  @Override
  public void visitLine(Text line, boolean hasCarriageReturn, long lineNumber) {
    boolean isContinuation = pendingLines.getLength() > 0;
    Quoting quoting = scanQuotes(line, isContinuation);
    if (isContinuation && quoting == Quoting.MALFORMED) {
      visitEnd();
      visitLine(line, hasCarriageReturn, lineNumber);
    } else if (quoting == Quoting.OPEN) {
      firstLineNumber = isContinuation ? firstLineNumber : lineNumber;
      appendText(line);
      appendText(hasCarriageReturn ? CRLF : LF);
    } else if (isContinuation) {
      appendText(line);
      consumer.acceptRecord(
          Text.wrap(pendingLines.getArray(), 0, pendingLines.getLength()), firstLineNumber);
      pendingLines.reset();
    } else if (line.getLength() > 0) {
      consumer.acceptRecord(line, lineNumber);
    }
  }

  @Override
  public void visitEnd() {
    byte[] array = pendingLines.getArray();
    int start = 0;
    for (int index = 0; index < pendingLines.getLength(); index++) {
      if (array[index] == '\n') {
        int end = array[index - 1] == '\r' ? index - 1 : index;
        if (end > start) {
          consumer.acceptRecord(Text.wrap(array, start, end - start), firstLineNumber);
        }
        firstLineNumber++;
        start = index + 1;
      }
    }
    pendingLines.reset();
  }

  private void appendText(Text text) {
    Codecs.TEXT.writeRecord(pendingLines, text);
    if (pendingLines.getLength() > RecordCursor.MAX_RECORD_BYTES) {
      throw new IllegalArgumentException(
          "line %d opens a quote that does not close within the row limit of %d bytes"
              .formatted(firstLineNumber, RecordCursor.MAX_RECORD_BYTES));
    }
  }

  private Quoting scanQuotes(Text line, boolean startsInQuotes) {
    byte[] array = line.getArray();
    int start = line.getOffset();
    int end = start + line.getLength();
    boolean isInQuotes = startsInQuotes;
    for (int index = Words.findByte(array, start, end, '"');
        index < end;
        index = Words.findByte(array, index + 1, end, '"')) {
      // A doubled quote counts as closing the field and opening it again.
      int step = isInQuotes ? 1 : -1;
      int neighbor = index + step;
      while (neighbor >= start && neighbor < end && array[neighbor] == ' ' && delimiter != ' ') {
        neighbor += step;
      }
      if (neighbor >= start
          && neighbor < end
          && array[neighbor] != delimiter
          && array[neighbor] != '"') {
        return Quoting.MALFORMED;
      }
      isInQuotes = !isInQuotes;
    }
    return isInQuotes ? Quoting.OPEN : Quoting.CLOSED;
  }
}
