package dev.gtflow.client;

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
public final class LineSplitter {
  private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};
  private static final int MAX_RAW_LINE_BYTES =
      RecordCursor.MAX_RECORD_BYTES + BYTE_ORDER_MARK.length + 1;
  private static final int READ_BYTES = 128 << 10;
  private static final long LOW_BITS = 0x0101010101010101L;

  /** Receives a line as a slice that is valid only during the call. */
  @FunctionalInterface
  public interface LineConsumer {
    void accept(byte[] array, int offset, int length);
  }

  private final LineConsumer consumer;
  private long lineNumber = 1;

  private LineSplitter(LineConsumer consumer) {
    this.consumer = consumer;
  }

  /**
   * Splits a complete input.
   *
   * @throws IllegalArgumentException at the first line above the record limit
   */
  public static void splitLines(Bytes input, LineConsumer consumer) {
    LineSplitter splitter = new LineSplitter(consumer);
    int tailStart =
        splitter.emitTerminatedLines(input.array(), input.offset(), input.offset(), input.end());
    splitter.emitLine(input.array(), tailStart, input.end());
  }

  /**
   * Splits a stream, passing on each line as soon as it has arrived.
   *
   * @throws IllegalArgumentException at the first line above the record limit
   */
  public static void splitLines(InputStream input, LineConsumer consumer) throws IOException {
    LineSplitter splitter = new LineSplitter(consumer);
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
    splitter.emitLine(buffer, 0, length);
  }

  /** Returns the start of the unterminated rest. There is no LF before {@code searchStart}. */
  private int emitTerminatedLines(byte[] array, int start, int searchStart, int end) {
    int lineStart = start;
    for (int lineFeed = findLineFeed(array, searchStart, end);
        lineFeed < end;
        lineFeed = findLineFeed(array, lineStart, end)) {
      emitLine(
          array,
          lineStart,
          lineFeed > lineStart && array[lineFeed - 1] == '\r' ? lineFeed - 1 : lineFeed);
      lineStart = lineFeed + 1;
    }
    return lineStart;
  }

  private void emitLine(byte[] array, int lineStart, int end) {
    checkFormat(array, lineStart, end);
    int markEnd = Math.min(lineStart + BYTE_ORDER_MARK.length, end);
    boolean hasMark =
        lineNumber == 1
            && Arrays.equals(array, lineStart, markEnd, BYTE_ORDER_MARK, 0, BYTE_ORDER_MARK.length);
    int start = hasMark ? markEnd : lineStart;
    if (end - start > RecordCursor.MAX_RECORD_BYTES) {
      throw createLengthError();
    }
    if (end > start) {
      consumer.accept(array, start, end - start);
    }
    lineNumber++;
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

  /** Returns the index of the first LF, or {@code end}. It tests eight bytes at a time. */
  private static int findLineFeed(byte[] array, int start, int end) {
    int position = start;
    for (; position <= end - Long.BYTES; position += Long.BYTES) {
      long word = Words.getWord(array, position) ^ (LOW_BITS * '\n');
      long zeroBytes = (word - LOW_BITS) & ~word & (LOW_BITS << 7);
      if (zeroBytes != 0) {
        return position + Long.numberOfTrailingZeros(zeroBytes) / Byte.SIZE;
      }
    }
    while (position < end && array[position] != '\n') {
      position++;
    }
    return position;
  }
}
