package dev.gtflow.api.text;

import static dev.gtflow.api.codec.TextBatch.MAX_SIZE;

import dev.gtflow.api.codec.TextBatch;
import dev.gtflow.api.codec.Words;
import java.util.Arrays;

/**
 * A cursor in every line of a batch, with one array element for each line.
 *
 * <p>Only the loading of words is scalar. Every other step, here and in the field syntaxes, is a
 * loop over arrays of longs without branches, which the JIT compiler vectorizes. It does so only
 * for loops of about a dozen operations or three multiplications, so they must not be merged; see
 * journal/field-parsing.md.
 */
final class ColumnScanner {
  /**
   * With its header, such an array fills whole cache lines, so neighbours are equally aligned. The
   * padding maps them to different cache sets.
   */
  static final int COLUMN_LENGTH = MAX_SIZE + 70;

  private static final long[] ZEROS = new long[COLUMN_LENGTH];

  final char delimiter;
  final long[] fieldStarts = new long[COLUMN_LENGTH];
  final long[] positions = new long[COLUMN_LENGTH];
  final long[] words = new long[COLUMN_LENGTH];
  final long[] endBits = new long[COLUMN_LENGTH];
  final long[] values = new long[COLUMN_LENGTH];

  /** All bits for a field that starts with a minus, and otherwise 0. */
  final long[] signs = new long[COLUMN_LENGTH];

  /** Nonzero for the lines whose field needs the scalar parser. */
  final long[] mismatches = new long[COLUMN_LENGTH];

  final long[] scratch = new long[COLUMN_LENGTH];
  private TextBatch batch = new TextBatch(new byte[0], 0, 0, 0);
  private boolean isLastField;

  /** A bound on how far a loaded word extends beyond its line. */
  private int maxOverrunBytes;

  ColumnScanner(char delimiter) {
    this.delimiter = delimiter;
  }

  TextBatch getBatch() {
    return batch;
  }

  int getLineCount() {
    return batch.getSize();
  }

  /** Positions each cursor as if a delimiter preceded its line. */
  void beginBatch(TextBatch lines) {
    batch = lines;
    maxOverrunBytes = 0;
    for (int line = 0; line < lines.getSize(); line++) {
      positions[line] = lines.getStart(line) - 1L;
    }
  }

  /** Moves each cursor over its delimiter. */
  void beginField(boolean isLast) {
    isLastField = isLast;
    maxOverrunBytes++;
    for (int line = 0; line < getLineCount(); line++) {
      fieldStarts[line] = ++positions[line];
    }
  }

  void skipCharacter() {
    for (int line = 0; line < getLineCount(); line++) {
      positions[line]++;
    }
  }

  /**
   * Loads the word at each of {@code offsets}. In the last field a delimiter replaces the byte
   * after the line. Earlier fields may run past it, and then the last cannot end there.
   */
  void loadWords(long[] offsets) {
    byte[] array = batch.getArray();
    // Between two loads, a cursor passes at most a run and its terminator.
    maxOverrunBytes += Long.BYTES;
    int wholeCount = isLastField ? 0 : getLineCount();
    while (wholeCount > 0 && batch.getEnd(wholeCount - 1) > array.length - maxOverrunBytes) {
      wholeCount--;
    }
    loadWholeWords(array, offsets, words, wholeCount);
    loadTerminatedWords(array, offsets, wholeCount);
  }

  /** Moves each cursor over the digits that start its word. */
  void skipDigits() {
    for (int line = 0; line < getLineCount(); line++) {
      endBits[line] = AsciiWords.findEndBit(AsciiWords.markNonDigits(words[line]));
    }
    skipRuns();
  }

  void skipRuns() {
    for (int line = 0; line < getLineCount(); line++) {
      positions[line] += AsciiWords.getRunLength(endBits[line]);
    }
  }

  /** Marks exactly the lines whose run is not followed by {@code terminator}. */
  void checkTerminators(char terminator) {
    long terminators = AsciiWords.repeatCharacter(terminator);
    for (int line = 0; line < getLineCount(); line++) {
      mismatches[line] = AsciiWords.compareTerminator(words[line], endBits[line], terminators);
    }
  }

  /** Also marks the lines whose cursor is not 1 to {@code maxLength} bytes after its start. */
  void checkLengths(long[] starts, long maxLength) {
    for (int line = 0; line < getLineCount(); line++) {
      long length = positions[line] - starts[line];
      mismatches[line] |= ((length - 1) | (maxLength - length)) >>> 63;
    }
  }

  /** Stores the value of each run of digits in {@code results}. */
  void convertIntegers(long[] results) {
    for (int line = 0; line < getLineCount(); line++) {
      scratch[line] = AsciiWords.getShiftRoot(endBits[line]);
    }
    for (int line = 0; line < getLineCount(); line++) {
      results[line] = AsciiWords.alignInteger(words[line], scratch[line]);
    }
    convertDigits(results);
  }

  void convertDigits(long[] column) {
    for (int line = 0; line < getLineCount(); line++) {
      column[line] = AsciiWords.convertDigits(column[line]);
    }
  }

  /** Returns the first marked line at or after {@code fromLine}, or -1. */
  int findMismatch(int fromLine) {
    int count = getLineCount();
    int distance = Arrays.mismatch(mismatches, fromLine, count, ZEROS, fromLine, count);
    return distance < 0 ? -1 : fromLine + distance;
  }

  private static void loadWholeWords(byte[] array, long[] offsets, long[] words, int count) {
    for (int line = 0; line < count; line++) {
      words[line] = Words.getWord(array, (int) offsets[line]);
    }
  }

  private void loadTerminatedWords(byte[] array, long[] offsets, int fromLine) {
    for (int line = fromLine; line < getLineCount(); line++) {
      int offset = (int) offsets[line];
      int length = Math.max(0, batch.getEnd(line) - offset);
      words[line] =
          length >= Long.BYTES
              ? Words.getWord(array, offset)
              : Words.getPartialWord(array, offset, length)
                  | ((long) delimiter << (length * Byte.SIZE));
    }
  }
}
