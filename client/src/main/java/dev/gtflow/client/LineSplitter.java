package dev.gtflow.client;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.codec.Words;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.RecordCursor;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;

/**
 * Divides one input into records. Lines end at LF, and one CR before it is removed. Empty lines and
 * a leading byte order mark are dropped; an unterminated last line is a record. An input in another
 * format throws {@link UnsupportedInputException} before its first record.
 */
final class LineSplitter {
  private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};
  private static final int MAX_RAW_LINE_BYTES =
      RecordCursor.MAX_RECORD_BYTES + BYTE_ORDER_MARK.length + 1;
  private static final int READ_BYTES = 128 << 10;

  /** Receives every line, also an empty one, as a view that is valid only during the call. */
  @FunctionalInterface
  interface LineVisitor {
    void visitLine(Text line, boolean hasCarriageReturn, long lineNumber);

    default void visitEnd() {}
  }

  private final LineVisitor visitor;
  private long lineNumber = 1;

  private LineSplitter(LineVisitor visitor) {
    this.visitor = visitor;
  }

  /**
   * Splits a complete input.
   *
   * @throws IllegalArgumentException at the first line above the record limit
   */
  static void visitBytes(Bytes input, LineVisitor visitor) {
    LineSplitter splitter = new LineSplitter(visitor);
    int tailStart =
        splitter.emitTerminatedLines(input.array(), input.offset(), input.offset(), input.end());
    splitter.emitLine(input.array(), tailStart, input.end(), /* hasCarriageReturn= */ false);
    visitor.visitEnd();
  }

  /**
   * Splits a stream, passing on each line as soon as it has arrived.
   *
   * @throws IllegalArgumentException at the first line above the record limit
   * @throws UnterminatedLineException if {@code requiresLineEnd}, and the last line has none
   */
  static void visitStream(InputStream input, boolean requiresLineEnd, LineVisitor visitor)
      throws IOException {
    LineSplitter splitter = new LineSplitter(visitor);
    byte[] buffer = new byte[MAX_RAW_LINE_BYTES + READ_BYTES];
    int length = 0;
    for (int readCount; (readCount = input.read(buffer, length, READ_BYTES)) >= 0; ) {
      int tailStart = splitter.emitTerminatedLines(buffer, 0, length, length + readCount);
      length += readCount - tailStart;
      if (length > MAX_RAW_LINE_BYTES) {
        splitter.checkFormat(buffer, tailStart, tailStart + length);
        throw splitter.createLengthError();
      }
      if (tailStart > 0) {
        System.arraycopy(buffer, tailStart, buffer, 0, length);
      }
    }
    if (requiresLineEnd && length > splitter.findContentStart(buffer, 0, length)) {
      splitter.checkFormat(buffer, 0, length);
      throw new UnterminatedLineException(splitter.lineNumber);
    }
    splitter.emitLine(buffer, 0, length, /* hasCarriageReturn= */ false);
    visitor.visitEnd();
  }

  /** Returns the start of the unterminated rest. There is no LF before {@code searchStart}. */
  private int emitTerminatedLines(byte[] array, int start, int searchStart, int end) {
    int lineStart = start;
    for (int lineFeed = Words.findByte(array, searchStart, end, '\n');
        lineFeed < end;
        lineFeed = Words.findByte(array, lineStart, end, '\n')) {
      boolean hasCarriageReturn = lineFeed > lineStart && array[lineFeed - 1] == '\r';
      emitLine(array, lineStart, hasCarriageReturn ? lineFeed - 1 : lineFeed, hasCarriageReturn);
      lineStart = lineFeed + 1;
    }
    return lineStart;
  }

  private void emitLine(byte[] array, int lineStart, int end, boolean hasCarriageReturn) {
    checkFormat(array, lineStart, end);
    int start = findContentStart(array, lineStart, end);
    if (end - start > RecordCursor.MAX_RECORD_BYTES) {
      throw createLengthError();
    }
    visitor.visitLine(Text.wrap(array, start, end - start), hasCarriageReturn, lineNumber++);
  }

  /** Returns the index after the input's byte order mark, or else {@code lineStart}. */
  private int findContentStart(byte[] array, int lineStart, int end) {
    int markEnd = Math.min(lineStart + BYTE_ORDER_MARK.length, end);
    boolean hasMark =
        lineNumber == 1
            && Arrays.equals(array, lineStart, markEnd, BYTE_ORDER_MARK, 0, BYTE_ORDER_MARK.length);
    return hasMark ? markEnd : lineStart;
  }

  private void checkFormat(byte[] array, int lineStart, int end) {
    if (lineNumber == 1) {
      UnsupportedInputException.checkFirstLine(array, lineStart, end);
    }
  }

  private IllegalArgumentException createLengthError() {
    return new IllegalArgumentException(
        "line "
            + lineNumber
            + " is longer than the limit of "
            + RecordCursor.MAX_RECORD_BYTES
            + " bytes");
  }
}
